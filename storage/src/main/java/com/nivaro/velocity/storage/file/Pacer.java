package com.nivaro.velocity.storage.file;

import com.nivaro.velocity.protocol.MonotonicClock;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Limits the combined byte rate of its callers. Idle time earns at most one step of credit. Thread-safe. */
public class Pacer {
    /** Background work paces itself, and syncs cached writes, after at most this many bytes, which keeps the WAL's fsync fast. */
    public static final int STEP_BYTES = 1 << 20;

    /** Gives the rate for each step. */
    interface RateSource {
        /** {@code isLimiting} tells whether the step has to wait. */
        double getBytesPerSecond(boolean isLimiting);
    }

    private final RateSource rate;
    private long nextNanos = MonotonicClock.nanoTime();
    private long acquiredBytes;

    public Pacer(long bytesPerSecond) {
        this(_ -> bytesPerSecond);
    }

    Pacer(RateSource rate) {
        this.rate = rate;
    }

    /** Waits until the bytes of earlier calls have used up their time, and charges {@code byteCount} to later ones. */
    public void acquireBytes(long byteCount) throws InterruptedIOException {
        try {
            Thread.sleep(Duration.ofNanos(reserveBytes(byteCount)));
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while pacing byteCount=" + byteCount);
        }
    }

    /** Returns a pacer that shares this one's rate, but neither waits nor is charged while {@code isExempt} holds. */
    public Pacer createExemptView(BooleanSupplier isExempt) {
        Pacer shared = this;
        return new Pacer(Long.MAX_VALUE) {
            @Override
            public void acquireBytes(long byteCount) throws InterruptedIOException {
                if (!isExempt.getAsBoolean()) {
                    shared.acquireBytes(byteCount);
                }
            }
        };
    }

    /** Returns a pacer that shares this one's rate, for work that handles each byte {@code passCount} times. */
    public Pacer createMultiPassView(int passCount) {
        Pacer shared = this;
        return new Pacer(Long.MAX_VALUE) {
            @Override
            public void acquireBytes(long byteCount) throws InterruptedIOException {
                shared.acquireBytes(byteCount / passCount);
            }
        };
    }

    public synchronized long getAcquiredBytes() {
        return acquiredBytes;
    }

    private synchronized long reserveBytes(long byteCount) {
        acquiredBytes += byteCount;
        long nowNanos = MonotonicClock.nanoTime();
        long delayNanos = Math.max(0, nextNanos - nowNanos);
        nextNanos = nowNanos + delayNanos + (long) (byteCount * 1e9 / rate.getBytesPerSecond(delayNanos > 0));
        return delayNanos;
    }
}
