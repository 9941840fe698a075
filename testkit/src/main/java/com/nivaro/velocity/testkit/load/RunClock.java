package com.nivaro.velocity.testkit.load;

import java.util.concurrent.TimeUnit;

/** The monotonic clock of a run, which is zero at the wall-clock time {@code originMillis}. */
record RunClock(long originNanos, long originMillis) {
    static RunClock createStartingAfter(long delayMillis) {
        return new RunClock(
                System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis),
                System.currentTimeMillis() + delayMillis);
    }

    long getNanos() {
        return System.nanoTime() - originNanos;
    }

    long toWallMillis(long nanos) {
        return originMillis + nanos / 1_000_000;
    }

    void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - getNanos());
    }
}
