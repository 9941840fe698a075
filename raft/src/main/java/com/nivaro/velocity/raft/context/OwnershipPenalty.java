package com.nivaro.velocity.raft.context;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How badly a replica's node would serve as the owner; 0 is best. A node that cannot reach a voter probably cannot reach
 * the clients of that zone either, and one that is short of disk or memory refuses all writes.
 */
public final class OwnershipPenalty {
    /** An owner that stalls for this share of the time hands over. */
    public static final int MAX_OWNER_STALL_PERCENT = 25;

    /** Lower, so that ownership does not move back and forth while all machines are busy. */
    private static final int MAX_CANDIDATE_STALL_PERCENT = 12;

    private static final int STALLING = 1;
    private static final int UNREACHABLE_PEER = 2;

    /** For each source, so that one which no replica reaches does not hide another which only the owner misses. */
    private static final int UNREACHABLE_SOURCE = 4;

    /** Not a shortage, which two replicas can cancel: repairs need the intact replica as their owner. */
    private static final int DAMAGE = 1 << 19;

    private static final int SHORTAGE = 1 << 20;

    /** Such an owner only passes its log on. */
    private static final int STATE_MISSING = 1 << 21;

    /** Only followers report it, since it is no reason to give up ownership. A shortage outranks it. */
    private static final int CATCHING_UP = UNREACHABLE_PEER;

    /** The links of a returning node recover at different times, which must not make one of its peers look better. */
    private static final long REPORT_RETENTION_NANOS = 1_500_000_000;

    /**
     * By the number of recurrences. A stall that the owner's work causes ends with the handover, and would return with the
     * ownership. The last holds end such a cycle ({@code journal/design/stalls.md}).
     */
    private static final List<Duration> STALL_HOLDS =
            IntStream.of(10, 40, 40, 40, 160, 640).mapToObj(Duration::ofSeconds).toList();

    /** A stall that begins later after a hold is not due to the return of ownership. */
    private static final long MAX_RECURRENCE_NANOS = 30_000_000_000L;

    /** While all machines are busy, each has moments without a stall. They must not attract the ownership. */
    private static final long STALL_RETENTION_NANOS = 15_000_000_000L;

    /** The bits from here on are no part of the rank. They hold the stalls of a replica that has handed over for them. */
    private static final int STALL_LEVEL_SHIFT = 22;

    private static final int MAX_STALL_LEVEL = 7;
    private static final int STALL_PERCENT_PER_LEVEL = 4;
    private static final double STALL_AVERAGE_NANOS = 30e9;

    private final ReplicaContext context;
    private double averageStallPercent;
    private long lastUpdateNanos;
    private int recurrenceCount;
    private long stallHoldNanos;
    private long stallHoldEndNanos;
    private long stallRetentionEndNanos;
    private int currentValue;
    private int reportedValue;
    private boolean isNodeCatchingUp;
    private long reportExpiryNanos;
    private long nextUpdateNanos;

    OwnershipPenalty(ReplicaContext context) {
        this.context = context;
        lastUpdateNanos = context.activeNanos;
    }

    /** Returns whether the replica that has reported {@code value} has no state; see {@link RaftHost#isStateMissing}. */
    public static boolean indicatesMissingState(int value) {
        return (value & STATE_MISSING) != 0;
    }

    /** Returns the part of {@code reportedValue} by which replicas are ordered. */
    public static int getRank(int reportedValue) {
        return reportedValue & ((1 << STALL_LEVEL_SHIFT) - 1);
    }

    /**
     * Returns whether the follower with {@code reportedValue} has handed over for its stalls, and on average still has more
     * than this replica. It would soon hand over again ({@code journal/design/stalls.md}).
     */
    public boolean stallsLessThan(int reportedValue) {
        return (reportedValue >> STALL_LEVEL_SHIFT) * STALL_PERCENT_PER_LEVEL
                > averageStallPercent + STALL_PERCENT_PER_LEVEL;
    }

    public int getCurrentValue() {
        return currentValue;
    }

    /**
     * Returns whether a follower with {@code candidateValue} should take over. A shortage counts only while no follower
     * has one too: writes would go on to exhaust a majority of the replicas.
     *
     * @param followerBits the bitwise OR of all followers' values
     */
    public boolean isOutrankedBy(int candidateValue, int followerBits) {
        return candidateValue < (currentValue & ~(followerBits & SHORTAGE));
    }

    /** Returns what a follower tells the owner: the highest recent value. */
    public int getReportedValue() {
        boolean stillStalls = stallHoldNanos > 0 && context.activeNanos < stallRetentionEndNanos;
        int stallLevel =
                stillStalls ? Math.min((int) averageStallPercent / STALL_PERCENT_PER_LEVEL, MAX_STALL_LEVEL) : 0;
        return reportedValue | (isNodeCatchingUp ? CATCHING_UP : 0) | stallLevel << STALL_LEVEL_SHIFT;
    }

    /** An owner that stalls goes on reporting that as a follower, for longer if it has soon returned. */
    public void recordHandover() {
        if ((currentValue & STALLING) != 0 && context.activeNanos >= stallHoldEndNanos) {
            long intervalNanos = context.activeNanos - stallHoldEndNanos;
            if (intervalNanos >= 2 * stallHoldNanos) {
                recurrenceCount = 0;
            } else if (intervalNanos < MAX_RECURRENCE_NANOS) {
                recurrenceCount = Math.min(recurrenceCount + 1, STALL_HOLDS.size() - 1);
            }
            stallHoldNanos = STALL_HOLDS.get(recurrenceCount).toNanos();
            stallHoldEndNanos = context.activeNanos + stallHoldNanos;
        }
    }

    public void updateValues() {
        if (context.activeNanos < nextUpdateNanos) {
            return;
        }
        nextUpdateNanos = context.activeNanos + context.options.heartbeatNanos();
        isNodeCatchingUp = context.host.isNodeCatchingUp();
        currentValue = context.host.isShortOfResources() ? SHORTAGE : 0;
        currentValue |=
                Math.min(context.host.getUnreachableSourceCount() * UNREACHABLE_SOURCE, DAMAGE - UNREACHABLE_SOURCE);
        currentValue |= context.host.hasDamagedCheckpoint() ? DAMAGE : 0;
        currentValue |= context.host.isStateMissing() ? STATE_MISSING : 0;
        for (int voterId : context.getConfiguration().getVoterIds()) {
            currentValue |= voterId == context.nodeId || context.host.isReachable(voterId) ? 0 : UNREACHABLE_PEER;
        }
        int stallPercent = context.host.getStallPercent();
        averageStallPercent += (stallPercent - averageStallPercent)
                * Math.min(1, (context.activeNanos - lastUpdateNanos) / STALL_AVERAGE_NANOS);
        lastUpdateNanos = context.activeNanos;
        currentValue |=
                context.host.getLookupWaitNanos(context.nowNanos) > context.options.diskTimeoutNanos() ? STALLING : 0;
        currentValue |= stallPercent > MAX_OWNER_STALL_PERCENT ? STALLING : 0;
        if (stallPercent > MAX_CANDIDATE_STALL_PERCENT) {
            stallRetentionEndNanos = context.activeNanos + STALL_RETENTION_NANOS;
        }
        // The preferred owner has the limit of an owner, or its partitions could not return while all machines are
        // busy.
        boolean isPreferred = context.nodeId == context.getMembership().preferredOwnerId();
        boolean mayStall = context.activeNanos < stallHoldEndNanos
                || (!isPreferred && context.activeNanos < stallRetentionEndNanos);
        int candidateValue = currentValue | (mayStall ? STALLING : 0);
        // After a cut in one direction, the owner can find the third node unreachable long before a follower does.
        for (int voterId : context.getConfiguration().getVoterIds()) {
            candidateValue |= context.host.isSuspected(voterId) ? UNREACHABLE_PEER : 0;
        }
        if (candidateValue >= reportedValue || context.activeNanos >= reportExpiryNanos) {
            reportedValue = candidateValue;
            reportExpiryNanos = context.activeNanos + REPORT_RETENTION_NANOS;
        }
    }
}
