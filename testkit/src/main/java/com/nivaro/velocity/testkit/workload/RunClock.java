package com.nivaro.velocity.testkit.workload;

import java.util.concurrent.TimeUnit;

/** The monotonic clock of a run, which is zero at the wall-clock time {@code originMillis}. */
public record RunClock(long originNanos, long originMillis) {
    public static RunClock createStartingAfter(long delayMillis) {
        return new RunClock(
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis),
                System.currentTimeMillis() + delayMillis);
    }

    public long getNanos() {
        return System.nanoTime() - originNanos;
    }

    public long toWallMillis(long nanos) {
        return originMillis + nanos / 1_000_000;
    }

    public void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - getNanos());
    }
}
