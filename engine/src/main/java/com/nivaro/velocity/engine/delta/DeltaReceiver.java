package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.DeltaBatchHeader;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;

/** Logs the deltas that reach an owner, in order per source. */
public final class DeltaReceiver {
    private final PartitionState state;
    private final CommandLog log;
    private final SourceProofRounds rounds;

    /** By source: the last delta that is applied or in an entry of this epoch. */
    private final long[] loggedSequences;

    /** By source: the logged sequence number in the last subscription. */
    private final long[] reportedSequences;

    public DeltaReceiver(int partitionCount, SourceProofRounds rounds, PartitionState state, CommandLog log) {
        this.state = state;
        this.log = log;
        loggedSequences = new long[partitionCount];
        Arrays.setAll(loggedSequences, state::getDeliveredSequence);
        reportedSequences = loggedSequences.clone();
        this.rounds = rounds;
        rounds.requestRound();
    }

    /** Returns the sequence number after which a subscription to {@code source} continues. */
    long reportLoggedSequence(int source) {
        reportedSequences[source] = loggedSequences[source];
        return loggedSequences[source];
    }

    /** Logs what is new in {@code batch}. One that follows a gap or has a newer schema is dropped, and sent again. */
    public void receiveBatch(ByteReader batch, long nowNanos) {
        DeltaBatchHeader header =
                DeltaBatchHeader.read(new ByteReader(batch.getArray(), batch.getOffset(), batch.getRemaining()));
        int source = header.source();
        if (source >= loggedSequences.length) {
            throw new MalformedDataException("source partition=%s does not exist".formatted(source));
        }
        if (header.previousSequence() > loggedSequences[source]
                || header.schemaVersion() > state.getSchema().getRevision()) {
            rounds.requestRound();
        } else if (log.isSteppingTime()) {
            // The step waits until the log is idle, so this batch must be sent again too.
            rounds.requestRound();
        } else if (header.lastSequence() > loggedSequences[source]) {
            log.addInternalCommand(entry -> state.writeDeliverCommand(batch, entry), nowNanos);
            loggedSequences[source] = header.lastSequence();
            if (loggedSequences[source] - reportedSequences[source] > DeltaSender.MAX_UNLOGGED_DELTAS / 2) {
                rounds.requestRound();
            }
        }
    }

    /**
     * Gives up the deltas that {@code source} has trimmed but that are not logged here. A source trims only what this
     * partition has committed, so there are none unless an operator has accepted the loss of committed entries.
     */
    public void skipLostDeltas(int source, long trimmedSequence, long nowNanos) {
        if (trimmedSequence > loggedSequences[source]) {
            log.addInternalCommand(entry -> state.writeSkipCommand(source, trimmedSequence, entry), nowNanos);
            loggedSequences[source] = trimmedSequence;
        }
    }
}
