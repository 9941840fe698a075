package com.nivaro.velocity.engine.liveness;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Derives a timeout from the round trips to one peer in the last 16 seconds that had any. Delays count only if three of
 * those seconds had them, so a single fault does not slow the detection of the next. A {@link StallHistory} can raise it
 * further. Whatever the history is, the timeout exceeds its limit only while the {@link NoiseMeter} shows delays.
 * Measurements: {@code journal/design/failure-detection.md} and {@code journal/design/bounded-timeout.md}.
 */
final class RoundTripHistory {
    static final long NO_TIMEOUT = Long.MAX_VALUE;

    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int INTERVAL_COUNT = 16;
    private static final int RECURRENCE_COUNT = 3;

    /** The first intervals last this many minimum margins, so that a short margin also takes effect soon. */
    private static final int FIRST_INTERVAL_MARGINS = 40;

    /** Longer recurring delays mean a shortage of CPU. Those have a long tail, and an election does not end them. */
    private static final long MAX_ORDINARY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int EXCESS_DELAY_FACTOR = 4;

    // A peer with such a delay in this share of about 32 intervals also has pauses of 20 ms, each followed by a
    // backlog.
    private static final long NOTICEABLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final double MIN_DELAYED_SHARE = 0.2;
    private static final double SHARE_INTERVAL_COUNT = 32;
    private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A link that adds this to every round trip makes most writes late. */
    private static final long MIN_SLOW_LINK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    /** The limit of the margin without noise, unless the minimum margin is higher. It covers two ordinary delays. */
    private static final long MAX_QUIET_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(43);

    private static final int STALL_TIMEOUT_FACTOR = 4;

    /** Stalls within the limit. They would end before their elections, so they raise the timeout to the limit. */
    private final StallHistory shortStalls = new StallHistory(TimeUnit.MINUTES.toNanos(10));

    /** Stalls of any length. Amid noise, an election at each would only move ownership between noisy machines. */
    private final StallHistory frequentStalls = new StallHistory(TimeUnit.SECONDS.toNanos(80));

    private final NoiseMeter noise = new NoiseMeter();
    private final long minMarginNanos;
    private final long[] minNanosByInterval = new long[INTERVAL_COUNT];
    private final long[] maxNanosByInterval = new long[INTERVAL_COUNT];
    private long closedCount;
    private double delayedShare;
    private long intervalEndNanos;
    private long minNanos = Long.MAX_VALUE;
    private long maxNanos;
    private long recentTimeoutNanos = NO_TIMEOUT;
    private long quietLimitNanos = NO_TIMEOUT;
    private long shortestNanos;

    /** A longer round trip is a stall. Ordinary delays stay below it, also if they overlap. */
    private long minStallNanos = NO_TIMEOUT;

    private long slowRoundTripNanos = NO_TIMEOUT;

    /** {@code minMarginNanos} is the least amount by which the timeout exceeds the shortest round trip. */
    RoundTripHistory(long minMarginNanos) {
        this.minMarginNanos = minMarginNanos;
    }

    /** Returns {@link #NO_TIMEOUT} until three intervals have ended. */
    long getTimeoutNanos() {
        long timeoutNanos = Math.max(recentTimeoutNanos, shortStalls.getLongestNanos() > 0 ? quietLimitNanos : 0);
        return noise.isNoisy()
                ? Math.max(timeoutNanos, STALL_TIMEOUT_FACTOR * frequentStalls.getLongestNanos())
                : Math.min(timeoutNanos, quietLimitNanos);
    }

    long getShortestNanos() {
        return shortestNanos;
    }

    /** Returns the highest timeout that the present state of the peer allows, which is {@link #NO_TIMEOUT} amid noise. */
    long getTimeoutLimitNanos() {
        return noise.isNoisy() ? NO_TIMEOUT : quietLimitNanos;
    }

    /** To be called for every reply, also for one that is no sample. */
    void recordReply(long roundTripNanos, long nowNanos) {
        noise.recordReply(
                closedCount >= RECURRENCE_COUNT && roundTripNanos - shortestNanos > NOTICEABLE_DELAY_NANOS, nowNanos);
    }

    /** Returns whether a round trip shows a slow link if it lasts. None does while the peer has such delays regularly. */
    boolean isSlow(long roundTripNanos) {
        return roundTripNanos > slowRoundTripNanos && !(noise.isNoisy() && frequentStalls.getLongestNanos() > 0);
    }

    void addSample(long roundTripNanos, long nowNanos) {
        if (minNanos == Long.MAX_VALUE) {
            intervalEndNanos = nowNanos
                    + (closedCount < RECURRENCE_COUNT
                            ? Math.min(FIRST_INTERVAL_MARGINS * minMarginNanos, INTERVAL_NANOS)
                            : INTERVAL_NANOS);
        }
        minNanos = Math.min(minNanos, roundTripNanos);
        maxNanos = Math.max(maxNanos, roundTripNanos);
        if (nowNanos >= intervalEndNanos) {
            closeInterval();
            shortStalls.expireStalls(nowNanos);
            frequentStalls.expireStalls(nowNanos);
        }
    }

    /** Records a round trip that was not part of a failure, if it was long. */
    void addStall(long roundTripNanos, long nowNanos) {
        if (roundTripNanos > minStallNanos) {
            frequentStalls.addStall(roundTripNanos, nowNanos);
            if (roundTripNanos <= quietLimitNanos) {
                shortStalls.addStall(roundTripNanos, nowNanos);
            }
        }
    }

    private void closeInterval() {
        int slot = (int) (closedCount++ % INTERVAL_COUNT);
        minNanosByInterval[slot] = minNanos;
        maxNanosByInterval[slot] = maxNanos;
        long spreadNanos = maxNanos - minNanos;
        boolean isDelayed = spreadNanos > NOTICEABLE_DELAY_NANOS && spreadNanos <= 2 * MAX_ORDINARY_DELAY_NANOS;
        delayedShare += ((isDelayed ? 1 : 0) - delayedShare) / SHARE_INTERVAL_COUNT;
        minNanos = Long.MAX_VALUE;
        maxNanos = 0;
        int count = (int) Math.min(closedCount, INTERVAL_COUNT);
        if (count >= RECURRENCE_COUNT) {
            shortestNanos = copySorted(minNanosByInterval, count)[0];
            long delayNanos = copySorted(maxNanosByInterval, count)[count - RECURRENCE_COUNT] - shortestNanos;
            long marginNanos =
                    delayNanos * 3 / 2 + EXCESS_DELAY_FACTOR * Math.max(0, delayNanos - MAX_ORDINARY_DELAY_NANOS);
            long backlogNanos = delayedShare >= MIN_DELAYED_SHARE ? BACKLOG_NANOS : 0;
            recentTimeoutNanos = shortestNanos + Math.max(minMarginNanos + backlogNanos, marginNanos);
            quietLimitNanos = shortestNanos + Math.max(minMarginNanos + backlogNanos, MAX_QUIET_MARGIN_NANOS);
            // A margin above the default stands for a machine or a network on which delays are expected.
            long slowDelayNanos = Math.max(MIN_SLOW_LINK_DELAY_NANOS, minMarginNanos / 2);
            slowRoundTripNanos = delayNanos < slowDelayNanos ? shortestNanos + slowDelayNanos : NO_TIMEOUT;
            minStallNanos = Math.min(
                    recentTimeoutNanos, shortestNanos + Math.max(minMarginNanos, 2 * MAX_ORDINARY_DELAY_NANOS));
        }
    }

    private static long[] copySorted(long[] values, int count) {
        long[] copy = Arrays.copyOf(values, count);
        Arrays.sort(copy);
        return copy;
    }
}
