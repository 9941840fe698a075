package com.nivaro.velocity.transport;

import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * An event loop that calls a function once per iteration, after all ready sockets and queued tasks, and then sleeps
 * until the deadline that the function returns.
 *
 * <p>A packet costs as much CPU as about ten requests, so the loop limits its rate of socket writes: each write delays
 * the next iteration. An idle loop still sends at once, and a busy one sends batches. A pause is short, because it also
 * delays input, so with many sockets the rate is kept by {@link #writeDeferrable} skipping iterations. Measurements:
 * {@code journal/design/write-pacing.md} and {@code journal/measurements/scale-out.md}.
 */
public final class PacedEventLoop extends ClockedEventLoop {
    private static final long MAX_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

    private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A shorter sleep costs more than it saves. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

    private final long nanosPerWrite;
    private final LongSupplier iteration;
    private final IoHandlerContext waitContext = new WaitContext();
    private int writeCount;
    private long resumeNanos;
    private long wakeUpNanos;

    /** The instant from which the writes so far are within the rate limit. */
    private long nextWriteNanos;

    private long deferralEndNanos;
    private boolean hasDeferredWrites;
    /** If not 0, the current iteration ends with a sleep until a multiple of this. */
    private long tickNanos;

    /**
     * {@code clock} is a monotonic clock in nanoseconds, which also times the scheduled tasks. {@code iteration} returns
     * its next deadline on that scale, or the largest long.
     */
    public PacedEventLoop(
            ThreadFactory threadFactory, int maxWritesPerSecond, LongSupplier clock, LongSupplier iteration) {
        super(null, new ThreadPerTaskExecutor(threadFactory), clock);
        this.iteration = iteration;
        nanosPerWrite = TimeUnit.SECONDS.toNanos(1) / maxWritesPerSecond;
        resumeNanos = clock.getAsLong();
        nextWriteNanos = resumeNanos;
        deferralEndNanos = resumeNanos;
    }

    /** Counts socket writes of the current iteration. */
    public void recordWrites(int count) {
        writeCount += count;
    }

    /**
     * Ends the current iteration with a sleep until the next multiple of {@code intervalNanos}, whatever its deadline. That
     * replaces the limit on writes, and makes the loops of a process run together. An iteration that has outlasted its tick
     * does not sleep. Measurements: {@code journal/design/tick.md}.
     */
    public void requestTick(long intervalNanos) {
        tickNanos = intervalNanos;
        nextWriteNanos = resumeNanos;
    }

    /**
     * Calls {@code writer}, which returns its number of socket writes, unless earlier writes still exceed the rate
     * limit. In that case another iteration follows when they no longer do, at most 3 ms after the previous call.
     */
    public void writeDeferrable(IntSupplier writer) {
        long nowNanos = clock.getAsLong();
        hasDeferredWrites = Math.min(nextWriteNanos, deferralEndNanos) - nowNanos >= MIN_PAUSE_NANOS;
        if (!hasDeferredWrites) {
            nextWriteNanos = resumeNanos;
            deferralEndNanos = nowNanos + MAX_DEFERRAL_NANOS;
            writeCount += writer.getAsInt();
        }
    }

    @Override
    protected int runIo() {
        wakeUpNanos = iteration.getAsLong();
        long nowNanos = clock.getAsLong();
        // Time spent working or waiting for input counts, so neither a saturated loop nor an idle one pauses.
        nextWriteNanos = Math.max(nextWriteNanos, resumeNanos) + writeCount * nanosPerWrite;
        writeCount = 0;
        if (hasDeferredWrites) {
            hasDeferredWrites = false;
            wakeUpNanos = Math.min(wakeUpNanos, Math.min(nextWriteNanos, deferralEndNanos));
        }
        long pauseNanos =
                wakeUpNanos > nowNanos ? Math.min(nextWriteNanos, resumeNanos + MAX_PAUSE_NANOS) - nowNanos : 0;
        if (tickNanos > 0) {
            // The previous sleep may have been left out just before its tick, which this iteration has then served.
            long startNanos = resumeNanos + MIN_PAUSE_NANOS;
            pauseNanos = startNanos - Math.floorMod(startNanos, tickNanos) + tickNanos - nowNanos;
            nextWriteNanos = resumeNanos;
            tickNanos = 0;
        }
        if (pauseNanos >= MIN_PAUSE_NANOS) {
            // Unlike a wait for sockets, this sleep is not interrupted by each packet and each queued task.
            LockSupport.parkNanos(pauseNanos);
            nowNanos = clock.getAsLong();
        }
        resumeNanos = nowNanos;
        if (nextScheduledTaskDeadlineNanos() >= 0 || wakeUpNanos == Long.MAX_VALUE) {
            wakeUpNanos = Math.min(wakeUpNanos, nowNanos + delayNanos(nowNanos));
        }
        return ioHandler().run(waitContext);
    }

    /** The deadline is the timeout of the wait itself, so no timer task is scheduled or cancelled. */
    private final class WaitContext implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return !hasTasks() && wakeUpNanos > clock.getAsLong();
        }

        @Override
        public long delayNanos(long systemNanos) {
            return Math.max(0, wakeUpNanos - clock.getAsLong());
        }

        @Override
        public long deadlineNanos() {
            return wakeUpNanos;
        }
    }
}
