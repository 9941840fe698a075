package com.nivaro.velocity.engine.liveness;

import com.nivaro.velocity.engine.context.Instants;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The heartbeats to one node. It is suspected while the oldest one without a reply is older than the timeout, or
 * while every reply is slow. A heartbeat
 * is identified by its stamp, which is the sender's time without its own pauses.
 */
final class PeerHeartbeats {
    /** For this long after a suspicion, the timeout is at its limit. That bounds the elections until it has adapted. */
    private static final long HOLD_OFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A shorter suspicion was a stall, which may be usual for the machine. */
    private static final long MIN_FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A node that returns from a failure catches up or runs cold code, so its first delays are not typical. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Replies that are late for longer than this show the new normal. */
    private static final long MAX_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Heartbeats that were sent over this time and were all slow show a slow link, which no pause below the timeout imitates. */
    private static final long MIN_SLOW_LINK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A peer that has sent this many heartbeats while a reply was due is running, so its link delays the reply. */
    private static final int MIN_RUNNING_HEARTBEAT_COUNT = 6;

    private static final int MAX_PENDING_COUNT = 64;

    private final RoundTripHistory history;

    /** A ring of the oldest stamps without a reply. */
    private final long[] pendingStamps = new long[MAX_PENDING_COUNT];

    /** A ring of the times at which the peer's last heartbeats arrived, on the clock of the stamps. */
    private final long[] activityStamps = new long[MIN_RUNNING_HEARTBEAT_COUNT];

    private int oldestActivitySlot;
    private int firstSlot;
    private int pendingCount;
    private long lastStamp = Instants.NEVER;
    private long repliedStamp = Instants.NEVER;

    /** The first of the consecutive heartbeats with slow replies, or the largest long if the last reply was not slow. */
    private long firstSlowStamp = Long.MAX_VALUE;

    private boolean isSuspected;
    private boolean hasLateReply;
    private long suspicionStartNanos;
    private long firstLateRoundTripNanos;
    private boolean isInHoldOff;
    private long holdOffEndNanos = Instants.NEVER;
    private long settlingEndNanos = Instants.NEVER;

    PeerHeartbeats(long minMarginNanos) {
        history = new RoundTripHistory(minMarginNanos);
        Arrays.fill(activityStamps, Instants.NEVER);
    }

    boolean isSuspected() {
        return isSuspected;
    }

    long getTimeoutNanos() {
        return isInHoldOff ? history.getTimeoutLimitNanos() : history.getTimeoutNanos();
    }

    void recordHeartbeat(long stamp) {
        lastStamp = stamp;
        if (pendingCount < MAX_PENDING_COUNT) {
            pendingStamps[(firstSlot + pendingCount++) % MAX_PENDING_COUNT] = stamp;
        }
    }

    /** Records a heartbeat from the shard that answers this one's. */
    void recordPeerActivity(long activeNanos) {
        activityStamps[oldestActivitySlot] = activeNanos;
        oldestActivitySlot = (oldestActivitySlot + 1) % activityStamps.length;
    }

    /** A reply also settles the earlier heartbeats, which may have been lost. */
    void receiveReply(long stamp, long activeNanos, long nowNanos) {
        if (stamp <= repliedStamp || stamp > lastStamp) {
            return;
        }
        repliedStamp = stamp;
        while (pendingCount > 0 && pendingStamps[firstSlot] <= stamp) {
            firstSlot = (firstSlot + 1) % MAX_PENDING_COUNT;
            pendingCount--;
        }
        long roundTripNanos = activeNanos - stamp;
        history.recordReply(roundTripNanos, nowNanos);
        boolean isSlow = nowNanos >= settlingEndNanos && history.isSlow(roundTripNanos);
        firstSlowStamp = isSlow ? Math.min(firstSlowStamp, stamp) : Long.MAX_VALUE;
        if (!isSuspected) {
            if (nowNanos >= settlingEndNanos) {
                history.addStall(roundTripNanos, nowNanos);
                history.addSample(roundTripNanos, nowNanos);
            }
        } else if (!hasLateReply) {
            // It shows the length of a stall. The others would count the same fault in further intervals.
            firstLateRoundTripNanos = roundTripNanos;
        } else if (nowNanos - suspicionStartNanos > MAX_FAILURE_NANOS) {
            history.addSample(roundTripNanos, nowNanos);
        }
        hasLateReply = isSuspected;
    }

    /** Returns the time until the oldest heartbeat without a reply is overdue, or the largest long if there is none. */
    long getRemainingNanos(long activeNanos) {
        if (repliedStamp == lastStamp || getTimeoutNanos() == RoundTripHistory.NO_TIMEOUT) {
            return Long.MAX_VALUE;
        }
        // If the ring has overflowed, it lacks the stamps that follow the replied one closely.
        boolean hasOverflowed = pendingCount == 0 || (isSuspected && hasLateReply);
        return (hasOverflowed ? repliedStamp : pendingStamps[firstSlot]) + getTimeoutNanos() - activeNanos;
    }

    /** Starts or ends the suspicion, and returns whether it did. */
    boolean updateSuspicion(long activeNanos, long nowNanos) {
        isInHoldOff = !isSuspected && nowNanos < holdOffEndNanos;
        if (!isSuspected && !isInHoldOff && isRunningWithoutReply(activeNanos, nowNanos)) {
            // The suspicion then lasts until a reply is not slow.
            firstSlowStamp = repliedStamp - MIN_SLOW_LINK_NANOS;
        }
        boolean isOverdue = getRemainingNanos(activeNanos) <= 0 || (!isInHoldOff && hasSlowLink());
        if (!isSuspected) {
            return isOverdue && trySuspect(nowNanos);
        }
        if (isOverdue || !hasLateReply) {
            return false;
        }
        isSuspected = false;
        holdOffEndNanos = nowNanos + HOLD_OFF_NANOS;
        if (nowNanos - suspicionStartNanos >= MIN_FAILURE_NANOS) {
            settlingEndNanos = nowNanos + SETTLING_NANOS;
        } else {
            history.addStall(firstLateRoundTripNanos, nowNanos);
            history.addSample(firstLateRoundTripNanos, nowNanos);
        }
        return true;
    }

    /** The margin of the timeout allows for a pause. A peer that is known to run needs only that of a slow link. */
    private boolean isRunningWithoutReply(long activeNanos, long nowNanos) {
        long stamp = pendingStamps[firstSlot];
        return pendingCount > 0
                && nowNanos >= settlingEndNanos
                && history.isSlow(activeNanos - stamp)
                && activityStamps[oldestActivitySlot] > stamp + history.getShortestNanos();
    }

    private boolean hasSlowLink() {
        return firstSlowStamp != Long.MAX_VALUE && repliedStamp - firstSlowStamp >= MIN_SLOW_LINK_NANOS;
    }

    /** Starts a suspicion that lasts until a timely reply. Returns false if the node is already suspected. */
    boolean trySuspect(long nowNanos) {
        if (isSuspected) {
            return false;
        }
        isSuspected = true;
        hasLateReply = false;
        suspicionStartNanos = nowNanos;
        return true;
    }

    /** Ignores the replies that are still under way from a process that has ended. */
    void discardPendingHeartbeats() {
        repliedStamp = lastStamp;
        pendingCount = 0;
    }
}
