package com.nivaro.velocity.client;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An event loop that calls a function once per iteration, after all ready sockets and queued tasks, and then sleeps
 * until the deadline that the function returns.
 *
 * <p>A packet costs as much CPU as about ten requests, so the loop limits its rate of socket writes: each write delays
 * the next iteration. An idle loop still sends at once, and a busy one sends batches. Measurements: {@code
 * journal/write-pacing.md}.
 */
public final class PacedEventLoop extends SingleThreadIoEventLoop {
    private static final long MAX_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

    /** A shorter sleep costs more than it saves. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

    private final long nanosPerWrite;
    private final LongSupplier iteration;
    private final IoHandlerContext waitContext = new WaitContext();
    private int writeCount;
    private long resumeNanos = System.nanoTime();
    private long wakeUpNanos;

    /** {@code iteration} returns its next deadline on the scale of {@link System#nanoTime}, or the largest long. */
    public PacedEventLoop(ThreadFactory threadFactory, int maxWritesPerSecond, LongSupplier iteration) {
        super(null, threadFactory, NettyTransport.createHandlerFactory());
        this.iteration = iteration;
        nanosPerWrite = TimeUnit.SECONDS.toNanos(1) / maxWritesPerSecond;
    }

    /** Counts socket writes of the current iteration. */
    public void recordWrites(int count) {
        writeCount += count;
    }

    @Override
    protected int runIo() {
        wakeUpNanos = iteration.getAsLong();
        long nowNanos = System.nanoTime();
        // Time spent working or waiting for input counts, so neither a saturated loop nor an idle one pauses.
        long pauseNanos = resumeNanos + Math.min(writeCount * nanosPerWrite, MAX_PAUSE_NANOS) - nowNanos;
        writeCount = 0;
        if (pauseNanos >= MIN_PAUSE_NANOS && wakeUpNanos > nowNanos) {
            // Unlike a wait for sockets, this sleep is not interrupted by each packet and each queued task.
            LockSupport.parkNanos(pauseNanos);
            nowNanos = System.nanoTime();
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
            return !hasTasks() && wakeUpNanos > System.nanoTime();
        }

        @Override
        public long delayNanos(long nowNanos) {
            return Math.max(0, wakeUpNanos - nowNanos);
        }

        @Override
        public long deadlineNanos() {
            return wakeUpNanos;
        }
    }
}
