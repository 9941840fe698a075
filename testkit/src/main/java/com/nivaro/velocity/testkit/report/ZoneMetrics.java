package com.nivaro.velocity.testkit.report;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * The measurements of one sender's clients, which are in one zone. A request belongs to the tick in which it was due.
 * Thread-safe.
 */
public final class ZoneMetrics {
    /** The share of an interval's authorizations that may be late. */
    public static final double MAX_INTERVAL_LATE_SHARE = 0.01;

    static final long MAX_SEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Ticks divide the time from the start of the measurement on, finely enough to separate consecutive faults. */
    public static final int TICKS_PER_SECOND = 10;

    public static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1) / TICKS_PER_SECOND;

    private final long measurementStartNanos;
    private final long surgeEndNanos;
    private final long failureLatencyNanos;
    private final int unmeasuredTickCount;
    private final Map<Series, SeriesRecorder> recorders = new EnumMap<>(Series.class);
    private final Map<ErrorCode, LongAdder> measuredErrorCounts = new EnumMap<>(ErrorCode.class);
    private final AtomicLongArray authorizationCountByTick;
    private final AtomicLongArray lateCountByTick;
    private final AtomicLongArray otherLateCountByTick;
    private final AtomicLongArray errorCountByTick;
    private final LongAdder measuredFailedAuthorizationCount = new LongAdder();
    private final LongAdder measuredDeclineCount = new LongAdder();
    private final LongAdder surgeAnswerCount = new LongAdder();
    private final LongAdder errorCount = new LongAdder();

    public ZoneMetrics(Workload workload) {
        measurementStartNanos = workload.getMeasurementStartNanos();
        surgeEndNanos = workload.getSurgeEndNanos();
        long limitNanos = workload.latencyLimit().toNanos();
        long refundLimitNanos = workload.refundLatencyLimit().toNanos();
        failureLatencyNanos = Math.max(workload.timeout().toNanos(), Math.max(limitNanos, refundLimitNanos) + 1);
        for (Series series : Series.values()) {
            long seriesLimitNanos = switch (series) {
                case REFUND -> refundLimitNanos;
                case CARD_STALENESS, MERCHANT_STALENESS ->
                    workload.maxStaleness().toNanos();
                case SEND_DELAY -> MAX_SEND_DELAY_NANOS;
                default -> limitNanos;
            };
            recorders.put(series, new SeriesRecorder(measurementStartNanos, seriesLimitNanos));
        }
        for (ErrorCode code : ErrorCode.values()) {
            measuredErrorCounts.put(code, new LongAdder());
        }
        unmeasuredTickCount = (int) Math.ceilDiv(measurementStartNanos, TICK_NANOS);
        int tickCount = getTickIndex(workload.getEndNanos() - 1) + 1;
        authorizationCountByTick = new AtomicLongArray(tickCount);
        lateCountByTick = new AtomicLongArray(tickCount);
        otherLateCountByTick = new AtomicLongArray(tickCount);
        errorCountByTick = new AtomicLongArray(tickCount);
    }

    public void recordSend(Series series, long intendedNanos, long sentNanos) {

        getRecorder(Series.SEND_DELAY).recordValue(intendedNanos, sentNanos - intendedNanos);
        if (series.isAuthorization()) {
            authorizationCountByTick.incrementAndGet(getTickIndex(intendedNanos));
        }
    }

    public void recordAcknowledgement(long receivedNanos) {
        // Without a short circuit, the start of the measurement takes no new branch that would deoptimize this code.
        if (Long.compareUnsigned(receivedNanos - measurementStartNanos, surgeEndNanos - measurementStartNanos) < 0) {
            surgeAnswerCount.increment();
        }
    }

    /** Records that a guard declined an authorization. */
    public void recordDecline(long intendedNanos) {
        measuredDeclineCount.add(intendedNanos >= measurementStartNanos ? 1 : 0);
    }

    public long getMeasuredDeclineCount() {
        return measuredDeclineCount.sum();
    }

    /** Ends a request. Everything that its callback wrote before is visible once {@link #getPendingCount} is 0. */
    public void recordAnswer(Series series, long intendedNanos, long receivedNanos) {
        SeriesRecorder recorder = getRecorder(series);
        if (recorder.isLate(receivedNanos - intendedNanos)) {
            (series.isAuthorization() ? lateCountByTick : otherLateCountByTick)
                    .incrementAndGet(getTickIndex(intendedNanos));
        }
        recorder.recordValue(intendedNanos, receivedNanos - intendedNanos);
    }

    /** Ends a request that failed. It counts as at least a timeout, so a fast refusal improves no percentile. */
    public void recordError(Series series, ErrorCode code, long intendedNanos, long receivedNanos) {
        errorCount.increment();
        errorCountByTick.incrementAndGet(getTickIndex(intendedNanos));
        if (intendedNanos >= measurementStartNanos) {
            getMeasuredErrorCount(code).increment();
            measuredFailedAuthorizationCount.add(series.isAuthorization() ? 1 : 0);
        }
        recordAnswer(series, intendedNanos, Math.max(receivedNanos, intendedNanos + failureLatencyNanos));
    }

    public SeriesRecorder getRecorder(Series series) {
        return Objects.requireNonNull(recorders.get(series));
    }

    public LongAdder getMeasuredErrorCount(ErrorCode code) {
        return Objects.requireNonNull(measuredErrorCounts.get(code));
    }

    public long getMeasuredFailedAuthorizationCount() {
        return measuredFailedAuthorizationCount.sum();
    }

    public long getSurgeAnswerCount() {
        return surgeAnswerCount.sum();
    }

    public long getErrorCount() {
        return errorCount.sum();
    }

    public long getPendingCount() {
        long endedCount = Series.getRequests().stream()
                .mapToLong(series -> getRecorder(series).getCount())
                .sum();
        return getRecorder(Series.SEND_DELAY).getCount() - endedCount;
    }

    /** Returns the authorizations that were due in {@code second}, which is negative before the measurement. */
    public long getAuthorizationCount(int second) {
        return getAtSecond(authorizationCountByTick, second);
    }

    public long getLateCount(int second) {
        return getAtSecond(lateCountByTick, second);
    }

    /** Counts the requests that were due from {@code startTick} until before {@code endTick}. */
    DueCounts countRequests(int startTick, int endTick) {
        return new DueCounts(
                sumTicks(authorizationCountByTick, startTick, endTick),
                sumTicks(lateCountByTick, startTick, endTick),
                sumTicks(otherLateCountByTick, startTick, endTick),
                sumTicks(errorCountByTick, startTick, endTick));
    }

    private long getAtSecond(AtomicLongArray counts, int second) {
        return sumTicks(counts, second * TICKS_PER_SECOND, (second + 1) * TICKS_PER_SECOND);
    }

    private long sumTicks(AtomicLongArray counts, int startTick, int endTick) {
        return IntStream.range(
                        Math.max(0, startTick + unmeasuredTickCount),
                        Math.min(counts.length(), endTick + unmeasuredTickCount))
                .mapToLong(counts::get)
                .sum();
    }

    private int getTickIndex(long intendedNanos) {
        return (int) ((intendedNanos - measurementStartNanos + unmeasuredTickCount * TICK_NANOS) / TICK_NANOS);
    }
}
