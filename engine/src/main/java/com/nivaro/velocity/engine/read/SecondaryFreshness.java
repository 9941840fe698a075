package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.delta.SourceProof;
import com.nivaro.velocity.engine.delta.SourceProofRounds;
import com.nivaro.velocity.processor.PartitionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The freshness of secondary keys, which every partition feeds. A source's proof names the last delta that it had
 * produced for this partition at some instant; the proof holds here once that delta is applied. For one key it
 * holds once the deltas of that key are applied, which for most keys is at once ({@code journal/secondary-keys.md}).
 */
final class SecondaryFreshness implements Freshness {
    /** Covers the rounds that start while a delta is delivered, so that a read does not wait for a later one. */
    private static final int MAX_WAITING_PROOFS = 32;

    private static final long NO_PROOF = Long.MAX_VALUE;

    private final SourceProofRounds rounds;
    private final PartitionState state;
    private final int ownPartition;
    private final List<ArrayDeque<SourceProof>> waitingProofs = new ArrayList<>();

    /** By source: the delta that its first waiting proof needs. Most sources have none, and their queues stay unread. */
    private final long[] awaitedSequences;

    private final long[] confirmedRounds;
    private final long[] confirmedOffsets;
    private long confirmedRound = Instants.NEVER;
    private long confirmedAtOffset = -1;
    private int blockingSource;

    SecondaryFreshness(SourceProofRounds rounds, PartitionState state, int ownPartition, int partitionCount) {
        this.ownPartition = ownPartition;
        this.rounds = rounds;
        this.state = state;
        for (int source = 0; source < partitionCount; source++) {
            waitingProofs.add(new ArrayDeque<>(0));
        }
        awaitedSequences = new long[partitionCount];
        Arrays.fill(awaitedSequences, NO_PROOF);
        confirmedRounds = new long[partitionCount];
        Arrays.fill(confirmedRounds, Instants.NEVER);
        confirmedOffsets = new long[partitionCount];
    }

    void addProof(int source, SourceProof proof) {
        confirmSource(source);
        confirmedAtOffset = -1;
        if (awaitedSequences[source] == NO_PROOF && proof.lastSequence() <= state.getDeliveredSequence(source)) {
            confirmProof(source, proof);
            return;
        }
        ArrayDeque<SourceProof> proofs = waitingProofs.get(source);
        // A later proof replaces one of the same delta. After accepted data loss, an earlier proof can also name deltas
        // that will never arrive.
        while (!proofs.isEmpty()
                && proofs.getLast().round() < proof.round()
                && proofs.getLast().lastSequence() >= proof.lastSequence()) {
            proofs.removeLast();
        }
        if (proofs.size() == MAX_WAITING_PROOFS) {
            // The oldest proofs stay, so that a replica that always lags still confirms some.
            proofs.removeLast();
        }
        proofs.add(proof);
        awaitedSequences[source] = proofs.getFirst().lastSequence();
    }

    @Override
    public long requestRound() {
        return rounds.requestRound();
    }

    @Override
    public boolean isConfirmed(long round, char keyFingerprint) {
        // The source that blocked the previous read is the most likely to block this one.
        for (int step = 0; step < confirmedRounds.length; step++) {
            if (!isConfirmedBySource(blockingSource, round, keyFingerprint)) {
                return false;
            }
            blockingSource = (blockingSource + 1) % confirmedRounds.length;
        }
        return true;
    }

    @Override
    public long getFreshInstantNanos() {
        return getConfirmedRound();
    }

    @Override
    public boolean reflectsPosition(int partition, long offset) {
        // An answer for a secondary key names a position in this log, which the outbox numbers do not order.
        if (partition == ownPartition && state.getOffset() < offset) {
            return false;
        }
        confirmSource(partition);
        return Math.max(confirmedOffsets[partition], state.getDeliveredOffset(partition)) >= offset;
    }

    /** Like {@link #getFreshInstantNanos}, for the deltas of one source. */
    long getSourceFreshInstantNanos(int source) {
        confirmSource(source);
        return confirmedRounds[source];
    }

    private long getConfirmedRound() {
        if (confirmedAtOffset != state.getOffset()) {
            confirmedAtOffset = state.getOffset();
            confirmedRound = Long.MAX_VALUE;
            for (int source = 0; source < confirmedRounds.length; source++) {
                confirmSource(source);
                confirmedRound = Math.min(confirmedRound, confirmedRounds[source]);
            }
        }
        return confirmedRound;
    }

    boolean isConfirmedBySource(int source, long round, char keyFingerprint) {
        if (confirmedRounds[source] >= round) {
            return true;
        }
        for (SourceProof proof : waitingProofs.get(source)) {
            if (proof.round() >= round) {
                return proof.findRequiredSequence(keyFingerprint) <= state.getDeliveredSequence(source);
            }
        }
        return false;
    }

    private void confirmSource(int source) {
        while (awaitedSequences[source] != NO_PROOF && awaitedSequences[source] <= state.getDeliveredSequence(source)) {
            ArrayDeque<SourceProof> proofs = waitingProofs.get(source);
            confirmProof(source, proofs.removeFirst());
            awaitedSequences[source] =
                    proofs.isEmpty() ? NO_PROOF : proofs.getFirst().lastSequence();
        }
    }

    private void confirmProof(int source, SourceProof proof) {
        confirmedRounds[source] = Math.max(confirmedRounds[source], proof.round());
        confirmedOffsets[source] = Math.max(confirmedOffsets[source], proof.sourceOffset());
    }
}
