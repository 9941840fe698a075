package com.nivaro.velocity.raft.context;

import com.nivaro.velocity.raft.quorum.Member;
import com.nivaro.velocity.raft.quorum.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Selects where a checkpoint is copied from. A learner prefers the replica of its own zone, then a follower, so that a
 * move loads neither the links between zones nor the owner.
 */
public final class CheckpointSources {
    /** An interrupted copy resumes, and a source needs a moment for its checkpoint, so each is tried for a while. */
    private static final int FAILURES_PER_SOURCE = 10;

    /** A fetch that fails after this long has probably timed out, as when the disk of a responsive source hangs. */
    private static final long SLOW_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ReplicaContext context;
    private int failureCount;
    private long fetchStartNanos;

    CheckpointSources(ReplicaContext context) {
        this.context = context;
    }

    /** Starts a fetch, unless one is running, because {@code peerId} lacks the entries up to {@code missingIndex}. */
    public void startFetch(int peerId, long missingIndex) {
        if (context.checkpoints.canStartFetch(context.activeNanos) && context.discardGuard.tryAllowDiscard()) {
            fetchStartNanos = context.activeNanos;
            context.checkpoints.startFetch(
                    context.getOwnMask() == 0 ? selectLearnerSource(peerId) : peerId, missingIndex);
        }
    }

    public void recordFailure() {
        boolean isSlow = context.activeNanos - fetchStartNanos >= SLOW_FAILURE_NANOS;
        failureCount += isSlow ? FAILURES_PER_SOURCE - failureCount % FAILURES_PER_SOURCE : 1;
    }

    private int selectLearnerSource(int peerId) {
        Membership membership = context.getMembership();
        List<String> ownZones = membership.targetVoters().stream()
                .filter(member -> member.nodeId() == context.nodeId)
                .map(Member::zone)
                .toList();
        Stream<Integer> reachableIds = membership.voters().stream()
                .filter(voter -> voter.nodeId() != context.nodeId && context.isResponsive(voter.nodeId()))
                .sorted(Comparator.comparing((Member voter) -> !ownZones.contains(voter.zone()))
                        .thenComparing(voter -> voter.nodeId() == context.getOwnerNodeId()))
                .map(Member::nodeId);
        List<Integer> sourceIds =
                Stream.concat(reachableIds, Stream.of(peerId)).distinct().toList();
        return sourceIds.get(failureCount / FAILURES_PER_SOURCE % sourceIds.size());
    }
}
