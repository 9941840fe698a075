package com.nivaro.velocity.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose scheduled tasks follow a given monotonic clock. On Netty's own clock they run far too late, or
 * at once, after that has stepped back.
 */
class ClockedEventLoop extends SingleThreadIoEventLoop {
    private record ClockTicker(LongSupplier clock, long initialNanoTime) implements Ticker {
        @Override
        public long nanoTime() {
            return clock.getAsLong() - initialNanoTime;
        }

        @Override
        public void sleep(long delay, TimeUnit unit) throws InterruptedException {
            unit.sleep(delay);
        }
    }

    final LongSupplier clock;
    private final Ticker ticker;

    ClockedEventLoop(@Nullable IoEventLoopGroup parent, Executor executor, LongSupplier clock) {
        super(parent, executor, NettyTransport.createHandlerFactory());
        this.clock = clock;
        ticker = new ClockTicker(clock, clock.getAsLong());
    }

    @Override
    public final Ticker ticker() {
        // The superclass's constructor calls this too, for a statistic.
        return ticker == null ? super.ticker() : ticker;
    }

    @Override
    protected final long delayNanos(long systemNanos) {
        return super.delayNanos(clock.getAsLong());
    }
}
