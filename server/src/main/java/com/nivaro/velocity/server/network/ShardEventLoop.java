package com.nivaro.velocity.server.network;

import com.nivaro.velocity.client.NettyTransport;
import com.nivaro.velocity.server.threads.FatalErrors;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.LongSupplier;

/**
 * An event loop that calls a function once per iteration, after all ready sockets and queued tasks, and then sleeps
 * until the deadline that the function returns. The deadline is the timeout of the wait itself, so no timer task is
 * scheduled or cancelled.
 */
final class ShardEventLoop extends SingleThreadIoEventLoop {
    private final LongSupplier iteration;
    private final IoHandlerContext waitContext = new WaitContext();
    private long wakeUpNanos;

    /** {@code iteration} returns its next deadline on the scale of {@link System#nanoTime}. */
    ShardEventLoop(String threadName, LongSupplier iteration) {
        super(null, new DefaultThreadFactory(threadName), NettyTransport.createHandlerFactory());
        this.iteration = iteration;
    }

    @Override
    protected int runIo() {
        try {
            wakeUpNanos = iteration.getAsLong();
        } catch (RuntimeException | Error failure) {
            FatalErrors.haltProcess(Thread.currentThread(), failure);
        }
        long nowNanos = System.nanoTime();
        if (nextScheduledTaskDeadlineNanos() >= 0 || wakeUpNanos == Long.MAX_VALUE) {
            wakeUpNanos = Math.min(wakeUpNanos, nowNanos + delayNanos(nowNanos));
        }
        return ioHandler().run(waitContext);
    }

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
