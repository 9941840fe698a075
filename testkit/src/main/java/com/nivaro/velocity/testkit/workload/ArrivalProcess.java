package com.nivaro.velocity.testkit.workload;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** The timing of one sender: Poisson arrivals of batches, with ramps, retries and event times. Confined to one thread. */
public final class ArrivalProcess {
    /** Requests that fall due during one park are sent together, which costs fewer system calls. */
    public static final long MIN_PARK_NANOS = 100_000;

    /** A wake-up costs about 15 microseconds, which a sender with a high rate cannot spare as often. */
    private static final long MAX_BUSY_PARK_NANOS = 300_000;

    /** High enough to trigger the JIT's optimizing compiler within a second, and low enough to leave it the CPU. */
    private static final double MAX_INITIAL_RATE = 15_000;

    /** Later arrivals of the ramp-up are dropped, so that interpreted code leaves no backlog for the measurement. */
    private static final long MAX_RAMP_UP_DELAY_NANOS = 20_000_000;

    public interface SendAction {
        void sendRequest(long dueNanos, long nowNanos);
    }

    private record Retry(long dueNanos, SendAction action) {}

    private final Workload workload;
    private final RunClock clock;
    private final SplittableRandom random;
    private final PriorityQueue<Retry> retries = new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));

    private long minParkNanos = MIN_PARK_NANOS;

    public ArrivalProcess(Workload workload, RunClock clock, SplittableRandom random) {
        this.workload = workload;
        this.clock = clock;
        this.random = random;
    }

    /** Runs {@code action} at {@code rate} per second until the workload ends or the thread is interrupted. */
    public void generateArrivals(double rate, SendAction action) {

        // Light clients batch nothing, so their I/O thread needs most of the CPU that it shares with this one.
        minParkNanos = workload.lightClientCount() > 0
                ? MAX_BUSY_PARK_NANOS
                : Math.clamp((long) rate, MIN_PARK_NANOS, MAX_BUSY_PARK_NANOS);
        double batchRate = rate / workload.batchSize();
        double meanIntervalNanos = 1e9 / batchRate;
        double rampUpNanos = (double) workload.rampUp().toNanos();
        long endNanos = workload.getEndNanos();
        long abandonNanos = endNanos + workload.timeout().toNanos();
        double initialRateShare = Math.min(0.5, MAX_INITIAL_RATE / workload.rate());
        double surgeStartNanos = (double) workload.getMeasurementStartNanos();
        double surgeEndNanos = (double) workload.getSurgeEndNanos();
        boolean hasSurge = workload.surgeDuration().isPositive();
        double arrivalNanos = 0;
        // Candidates arrive at the full rate; during the ramp-up only a rising share of them is sent.
        while ((arrivalNanos += random.nextExponential() * meanIntervalNanos) < (double) endNanos) {
            // In this order, a run without a surge takes no new branch when its measurement starts.
            boolean isSurge = hasSurge && arrivalNanos >= surgeStartNanos && arrivalNanos < surgeEndNanos;
            meanIntervalNanos = 1e9 / (isSurge ? batchRate * workload.surgeFactor() : batchRate);
            double progress = (arrivalNanos + 1) / (rampUpNanos + 1);
            double rateShare = Math.min(1, initialRateShare + progress * progress * progress * progress);
            int requestCount =
                    random.nextDouble() < rateShare * getRampShare(workload, arrivalNanos) ? workload.batchSize() : 0;
            for (int index = 0; index < requestCount; index++) {
                if (!sendArrival((long) arrivalNanos, abandonNanos, action)) {
                    return;
                }
            }
        }
    }

    /** Returns the share of the rate that {@code ramp_depth} leaves at {@code nanos}. */
    static double getRampShare(Workload workload, double nanos) {
        if (workload.rampDepth() == 0) {
            return 1;
        }
        double periods = (nanos - (double) workload.getMeasurementStartNanos())
                / (double) workload.rampPeriod().toNanos();
        return 1 - workload.rampDepth() * Math.abs(2 * (periods - Math.floor(periods)) - 1);
    }

    /** Runs {@code action} up to {@code max_retry_delay} after {@code dueNanos}. */
    public void scheduleRetry(long dueNanos, SendAction action) {
        long delayNanos = random.nextLong(workload.maxRetryDelay().toNanos() + 1);
        retries.add(new Retry(dueNanos + delayNanos, action));
    }

    public long drawEventTimeMillis(long dueNanos) {
        long maxAgeMillis = random.nextDouble() < workload.lateEventShare()
                ? workload.maxLateEventAge().toMillis()
                : workload.maxEventAge().toMillis();
        return clock.toWallMillis(dueNanos) - random.nextLong(maxAgeMillis + 1);
    }

    /** Returns false if the run was cancelled, or if this thread has fallen so far behind that it must stop. */
    private boolean sendArrival(long dueNanos, long abandonNanos, SendAction action) {
        while (!retries.isEmpty() && retries.element().dueNanos() <= dueNanos) {
            Retry retry = retries.remove();
            retry.action().sendRequest(retry.dueNanos(), parkUntil(retry.dueNanos()));
        }
        long nowNanos = parkUntil(dueNanos);
        if (nowNanos > abandonNanos || Thread.currentThread().isInterrupted()) {
            return false;
        }
        if (nowNanos - dueNanos <= MAX_RAMP_UP_DELAY_NANOS
                || dueNanos >= workload.rampUp().toNanos()) {
            action.sendRequest(dueNanos, nowNanos);
        }
        return true;
    }

    /** Returns the current time. */
    private long parkUntil(long dueNanos) {
        long nowNanos = clock.getNanos();
        while (nowNanos < dueNanos && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(Math.max(dueNanos - nowNanos, minParkNanos));
            nowNanos = clock.getNanos();
        }
        return nowNanos;
    }
}
