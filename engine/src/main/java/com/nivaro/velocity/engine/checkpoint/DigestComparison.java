package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which replica has diverged. Replicas exchange their last {@link StateDigest} sample. One that differs from a
 * voter, and that no voter confirms, is quarantined: it replicates and votes, but serves nothing. If two voters agree
 * against it, it also needs a checkpoint from them. See {@code journal/halts.md}.
 */
public final class DigestComparison {
    private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A correct replica can hear the diverged one first. It waits this long for the third. */
    private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final String OUTVOTED_MESSAGE =
            "the replica is quarantined: its state differs from that of both others, and is copied from them";
    private static final String DISPUTED_MESSAGE =
            "the replica is quarantined: its state differs from another's, and no third replica has confirmed either";

    private record Sample(long offset, long value) {}

    private record Vote(Sample sample, boolean isCopy) {}

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final StateDigest digest;
    private final Map<Integer, Vote> votesByNodeId = new HashMap<>();
    private Sample ownSample = new Sample(0, 0);
    private long mismatchCount;
    private long nextSendNanos;
    private long quarantineNanos;
    private boolean hasMismatch;
    private boolean isOutvoted;

    /** Whether the state was fetched, and both peers have yet to agree with it. A copy cannot confirm its source. */
    private boolean isCopy;

    DigestComparison(ShardContext context, int partition, RaftReplica raft, StateDigest digest, boolean isCopy) {
        this.isCopy = isCopy;
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.digest = digest;
    }

    public void receiveSample(int fromNodeId, ByteReader body, long nowNanos) {
        votesByNodeId.put(fromNodeId, new Vote(new Sample(body.readVarLong(), body.readLong()), body.readBoolean()));
        compareSamples(nowNanos);
    }

    public boolean isOutvoted() {
        return isOutvoted;
    }

    @Nullable
    String findQuarantineReason(long nowNanos) {
        if (!hasMismatch || nowNanos < quarantineNanos) {
            return null;
        }
        return isOutvoted ? OUTVOTED_MESSAGE : DISPUTED_MESSAGE;
    }

    /** Needs no deadline, because a replica is polled at every heartbeat. */
    void poll(long nowNanos) {
        if (digest.getSampleOffset() != ownSample.offset()) {
            ownSample = new Sample(digest.getSampleOffset(), digest.getSampleValue());
            nextSendNanos = nowNanos;
            if (digest.getMismatchCount() > mismatchCount) {
                // The log keeps this evidence, so it also takes effect after a restart, before any peer is heard.
                mismatchCount = digest.getMismatchCount();
                recordMismatch(nowNanos);
            }
            compareSamples(nowNanos);
        }
        if (ownSample.offset() > 0 && nowNanos >= nextSendNanos) {
            nextSendNanos = nowNanos + SEND_INTERVAL_NANOS;
            sendSample();
        }
    }

    private void sendSample() {
        for (NodeAddress node : context.getLayout().getHolders(partition)) {
            if (node.id() != context.config().nodeId() && context.messenger().isWritable(node.id())) {
                context.messenger()
                        .beginMessage(PeerMessageType.DIGEST_SAMPLE, node.id(), partition)
                        .writeVarLong(ownSample.offset())
                        .writeLong(ownSample.value())
                        .writeBoolean(isCopy);
                context.messenger().endMessage();
            }
        }
    }

    /** The digest covers the whole history, so agreement at one offset settles all earlier ones. */
    private void compareSamples(long nowNanos) {
        votesByNodeId.keySet().retainAll(raft.getVoterIds());
        List<Vote> votes = votesByNodeId.values().stream()
                .filter(vote -> vote.sample().offset() == ownSample.offset())
                .toList();
        List<Sample> independentSamples =
                votes.stream().filter(vote -> !vote.isCopy()).map(Vote::sample).toList();
        boolean isContradicted = votes.stream().anyMatch(vote -> !vote.sample().equals(ownSample));
        if ((!isContradicted && votes.size() >= 2) || (!isCopy && independentSamples.contains(ownSample))) {
            isCopy = false;
            hasMismatch = false;
            isOutvoted = false;
        } else if (isContradicted) {
            isOutvoted |= Set.copyOf(independentSamples).size() < independentSamples.size()
                    && !independentSamples.contains(ownSample);
            recordMismatch(isOutvoted ? nowNanos : nowNanos + CONFIRMATION_TIMEOUT_NANOS);
        }
    }

    private void recordMismatch(long startNanos) {
        if (!hasMismatch) {
            context.host().getObserver().addDigestMismatch(partition);
        }
        quarantineNanos = hasMismatch ? Math.min(quarantineNanos, startNanos) : startNanos;
        hasMismatch = true;
    }
}
