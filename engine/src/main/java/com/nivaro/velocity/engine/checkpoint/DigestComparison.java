package com.nivaro.velocity.engine.checkpoint;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.state.ReplicaFlag;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.RaftReplica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which replica has diverged. Replicas exchange their last {@link StateDigest} sample. One that differs from a
 * voter, and that no voter confirms, is quarantined: it replicates and votes, but serves nothing. If two voters agree
 * against it, it also needs a checkpoint from them, as does one that finds its own windows damaged. See {@code journal/design/halts.md}.
 */
public final class DigestComparison {
    private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A correct replica can hear the diverged one first. It waits this long for the third. */
    private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MIN_VERIFICATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** More replicas are each smaller, so a shard verifies all its pages in the same time however many it has. */
    private static final long VERIFICATION_NANOS_PER_REPLICA = TimeUnit.MILLISECONDS.toNanos(2);

    /** A replica with damaged windows waits at most this long for a sample that shows whether its records are right. */
    private static final long RECORD_COMPARISON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

    private static final String OUTVOTED_MESSAGE =
            "the replica is quarantined: its state differs from that of both others, and is copied from them";
    private static final String DISPUTED_MESSAGE =
            "the replica is quarantined: its state differs from another's, and no third replica has confirmed either";

    private static final String DAMAGED_MESSAGE =
            "the replica is quarantined: a window total in its memory is damaged, and the state is copied from a peer";

    private record Sample(long offset, long value) {}

    /** {@code recordHash} is null from a node that has yet to learn of feature level 2. */
    private record Vote(
            Sample sample,
            boolean isCopy,
            boolean isQuarantined,
            @Nullable Long recordHash) {}

    private final ShardContext context;
    private final int partition;
    private final RaftReplica raft;
    private final PartitionState state;
    private final StateDigest digest;
    private final Map<Integer, Vote> votesByNodeId = new HashMap<>();
    private Sample ownSample = new Sample(0, 0);
    private long mismatchCount;
    private long nextSendNanos;
    private long quarantineNanos;
    private boolean hasMismatch;
    private boolean isOutvoted;

    /** See {@link ReplicaFlag#COPIED}. */
    private boolean isCopy;

    /** Whether agreement on {@link #ownSample} confirms a copy.  */
    private boolean isSampleComplete;

    private long sampleCount;
    private long nextVerificationNanos;

    /** The offset at which damaged windows were found, or -1. */
    private long damageOffset = -1;

    private long damageNanos;

    /** Whether an independent peer has the same records as this replica in the interval of {@link #ownSample}. */
    private boolean isIntervalConfirmed = true;

    /** Whether that was not so in an earlier interval, since the last agreement of the digests. */
    private boolean hasUnconfirmedInterval;

    /** Whether the replica was out of quarantine, and so could send deltas, at any time since {@link #ownSample}. */
    private boolean hasServed;

    private boolean isContradicted;
    private boolean hasRecordComparisonTimedOut;

    // The epoch and the sample's offset when this replica last sent probes.
    private long probedEpoch;
    private long probedOffset;

    DigestComparison(
            ShardContext context,
            int partition,
            RaftReplica raft,
            PartitionState state,
            Set<ReplicaFlag> flags,
            long nowNanos) {
        this.context = context;
        this.partition = partition;
        this.raft = raft;
        this.state = state;
        digest = state.getDigest();
        digest.setOwnNodeId(context.config().nodeId());
        isCopy = flags.contains(ReplicaFlag.COPIED);
        isOutvoted = flags.contains(ReplicaFlag.OUTVOTED);
        hasMismatch = isOutvoted || flags.contains(ReplicaFlag.DISPUTED);
        quarantineNanos = nowNanos;
        nextVerificationNanos = nowNanos;
        digest.setWritesProbes(true);
        digest.setHasAbsentPeer(true);
    }

    public void receiveSample(int fromNodeId, ByteReader body, long nowNanos) {
        votesByNodeId.put(
                fromNodeId,
                new Vote(
                        new Sample(body.readVarLong(), body.readLong()),
                        body.readBoolean(),
                        body.readBoolean(),
                        body.hasRemaining() ? body.readLong() : null));
        compareSamples(nowNanos);
    }

    public void receiveProbes(int fromNodeId, ByteReader body) {
        if (raft.isOwner() && raft.getVoterIds().contains(fromNodeId)) {
            digest.addPeerProbes(fromNodeId, body.readBytes(body.getRemaining()));
        }
    }

    /** Returns whether a digest command has been applied since the last poll. */
    public boolean hasNewSample() {
        return digest.getSampleOffset() != ownSample.offset();
    }

    /** Returns whether the state is known to be wrong, and should be replaced now. */
    public boolean isOutvoted() {
        return isOutvoted;
    }

    /**
     * Returns whether this replica is quarantined, and no peer has confirmed the records from which it sent deltas. Both
     * sides of a dispute say so, because a restart can end it without showing which was wrong. A copy leaves that to its source.
     */
    boolean hasSuspectDeltas(long nowNanos) {
        return findQuarantineReason(nowNanos) != null
                && !areRecordsConfirmed()
                && ((isContradicted && (isOutvoted || !isCopy)) || hasRecordComparisonTimedOut);
    }

    /** Keeps the peers' last samples, which show whether the source of a copy is quarantined. */
    void adoptVotes(DigestComparison previous) {
        votesByNodeId.putAll(previous.votesByNodeId);
    }

    /** Adds what a restart must not forget. */
    void addFlags(Set<ReplicaFlag> flags) {
        if (isCopy) {
            flags.add(ReplicaFlag.COPIED);
        }
        if (hasMismatch) {
            flags.add(isOutvoted ? ReplicaFlag.OUTVOTED : ReplicaFlag.DISPUTED);
        }
    }

    @Nullable
    String findQuarantineReason(long nowNanos) {
        if (damageOffset >= 0) {
            return DAMAGED_MESSAGE;
        }
        if (!hasMismatch || nowNanos < quarantineNanos) {
            return null;
        }
        return isOutvoted ? OUTVOTED_MESSAGE : DISPUTED_MESSAGE;
    }

    /** Needs no deadline, because a replica is polled at every heartbeat. */
    void poll(long nowNanos) {
        hasServed |= findQuarantineReason(nowNanos) == null;
        if (hasNewSample()) {
            digest.setHasAbsentPeer(hasAbsentPeer());
            ownSample = new Sample(digest.getSampleOffset(), digest.getSampleValue());
            isSampleComplete = digest.hasSampledAllWindows(listOtherVoterIds());
            nextSendNanos = nowNanos;
            hasUnconfirmedInterval |= !isIntervalConfirmed || (hasServed && digest.getSampleCount() > sampleCount + 1);
            // The sample of a restored checkpoint is from before this process sent any delta.
            isIntervalConfirmed = !hasServed || digest.getSampleCount() == 0;
            hasServed = findQuarantineReason(nowNanos) == null;
            sampleCount = digest.getSampleCount();
            if (digest.getMismatchCount() > mismatchCount) {
                // The log keeps this evidence, so it also takes effect after a restart, before any peer is heard.
                mismatchCount = digest.getMismatchCount();
                recordMismatch(nowNanos);
            }
            compareSamples(nowNanos);
        }
        if (nowNanos >= nextVerificationNanos) {
            nextVerificationNanos = nowNanos
                    + Math.max(
                            MIN_VERIFICATION_INTERVAL_NANOS,
                            context.pollSchedule().getReplicaCount() * VERIFICATION_NANOS_PER_REPLICA);
            verifyWindows(nowNanos);
            if (!raft.isOwner()) {
                digest.clearPeerProbes();
                sendProbes();
            }
        }
        if (ownSample.offset() > 0 && nowNanos >= nextSendNanos) {
            nextSendNanos = nowNanos + SEND_INTERVAL_NANOS;
            sendSample(nowNanos);
        }
    }

    /** Sends one batch per digest command. A copy and its source can both lack a key that only this replica has. */
    private void sendProbes() {
        int ownerNodeId = raft.getOwnerNodeId();
        if ((probedEpoch != raft.getEpoch() || probedOffset != ownSample.offset())
                && !hasMismatch
                && ownerNodeId != NodeAddress.NO_NODE
                && context.messenger().isWritable(ownerNodeId)
                && votesByNodeId.values().stream().anyMatch(Vote::isCopy)) {
            probedEpoch = raft.getEpoch();
            probedOffset = ownSample.offset();
            context.messenger()
                    .beginMessage(PeerMessageType.DIGEST_PROBES, ownerNodeId, partition)
                    .writeBytes(digest.encodeProbes());
            context.messenger().endMessage();
        }
    }

    /** Returns whether a voter has not reported {@link #ownSample} or a later one. That holds after a start. */
    private boolean hasAbsentPeer() {
        return listOtherVoterIds().stream()
                .map(votesByNodeId::get)
                .anyMatch(vote -> vote == null || vote.sample().offset() < ownSample.offset());
    }

    private List<Integer> listOtherVoterIds() {
        return raft.getVoterIds().stream()
                .filter(nodeId -> nodeId != context.config().nodeId())
                .toList();
    }

    private void verifyWindows(long nowNanos) {
        if (damageOffset < 0 && !digest.verifyNextWindowPages()) {
            damageOffset = state.getOffset();
            damageNanos = nowNanos;
            recordMismatch(nowNanos);
        }
        if (damageOffset >= 0 && !isOutvoted) {
            hasRecordComparisonTimedOut = nowNanos - damageNanos > RECORD_COMPARISON_TIMEOUT_NANOS;
            isOutvoted = areRecordsConfirmed() || hasRecordComparisonTimedOut;
        }
    }

    private boolean areRecordsConfirmed() {
        return isIntervalConfirmed && !hasUnconfirmedInterval && ownSample.offset() >= damageOffset;
    }

    private void sendSample(long nowNanos) {
        for (NodeAddress node : context.getLayout().getHolders(partition)) {
            if (node.id() != context.config().nodeId() && context.messenger().isWritable(node.id())) {
                context.messenger()
                        .beginMessage(PeerMessageType.DIGEST_SAMPLE, node.id(), partition)
                        .writeVarLong(ownSample.offset())
                        .writeLong(ownSample.value())
                        .writeBoolean(isCopy)
                        .writeBoolean(findQuarantineReason(nowNanos) != null)
                        .writeLong(digest.getSampleRecordHash());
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
        isContradicted = votes.stream().anyMatch(vote -> !vote.sample().equals(ownSample));
        isIntervalConfirmed |= votes.stream()
                .anyMatch(vote -> !vote.isCopy() && Objects.equals(vote.recordHash(), digest.getSampleRecordHash()));
        // During a move there are three other voters, of which two can be a source and its copy.
        int otherVoterCount = listOtherVoterIds().size();
        boolean hasEnoughVotes = independentSamples.size() >= 2 || votes.size() >= Math.max(2, otherVoterCount);
        if ((!isContradicted && hasEnoughVotes) || (!isCopy && independentSamples.contains(ownSample))) {
            isCopy &= !isSampleComplete;
            isIntervalConfirmed = true;
            hasUnconfirmedInterval = false;
            // No sample need cover the damaged total.
            hasMismatch &= damageOffset >= 0;
            isOutvoted &= damageOffset >= 0;
        } else if (isContradicted) {
            isOutvoted |= Set.copyOf(independentSamples).size() < independentSamples.size()
                    && !independentSamples.contains(ownSample);
            recordMismatch(isOutvoted ? nowNanos : nowNanos + CONFIRMATION_TIMEOUT_NANOS);
        } else if (isCopy && votes.stream().anyMatch(Vote::isQuarantined)) {
            // The replica that contradicts the source may be down.
            recordMismatch(nowNanos);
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
