package com.nivaro.velocity.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedEventLoopTest {
    private static final int FLUSH_COUNT = 20;

    private final PacedEventLoop loop = new PacedEventLoop(Thread::new, 1, System::nanoTime, this::runIteration);
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private int flushCount;

    /** At one write per second, 1,000 writes would delay the next flush for minutes if deferral had no limit. */
    @Test
    void runsDeferredWritesWithoutInputOrDeadlineThoughTheRateLimitIsExceeded() {
        try {
            loop.execute(() -> {});
            assertThat(completion).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void startsAtMostOneIterationPerTickThoughItsDeadlineHasPassed() {
        long tickNanos = TimeUnit.MILLISECONDS.toNanos(5);
        AtomicReference<PacedEventLoop> tickingLoop = new AtomicReference<>();
        AtomicLong iterationCount = new AtomicLong();
        long startNanos = System.nanoTime();
        tickingLoop.set(new PacedEventLoop(Thread::new, 1, System::nanoTime, () -> {
            tickingLoop.get().requestTick(tickNanos);
            if (iterationCount.incrementAndGet() == FLUSH_COUNT) {
                completion.complete(true);
            }
            return System.nanoTime();
        }));
        try {
            tickingLoop.get().execute(() -> {});
            assertThat(completion).succeedsWithin(Duration.ofSeconds(30));
            assertThat(System.nanoTime() - startNanos).isGreaterThan(FLUSH_COUNT / 2 * tickNanos);
        } finally {
            tickingLoop.get().shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void timesScheduledTasksByItsOwnClock(boolean isPaced) {
        AtomicLong offsetNanos = new AtomicLong(TimeUnit.DAYS.toNanos(1));
        LongSupplier clock = () -> System.nanoTime() + offsetNanos.get();
        EventLoopGroup offsetLoop = isPaced
                ? new PacedEventLoop(Thread::new, 1, clock, () -> Long.MAX_VALUE)
                : NettyTransport.createEventLoopGroup(1, Thread::new, clock);
        try {
            Future<?> distantTask = offsetLoop.schedule(() -> {}, 1, TimeUnit.HOURS);
            offsetNanos.addAndGet(TimeUnit.HOURS.toNanos(1));
            assertThat((Future<?>) offsetLoop.schedule(() -> {}, 20, TimeUnit.MILLISECONDS))
                    .succeedsWithin(Duration.ofSeconds(30));
            assertThat(distantTask).isDone();
        } finally {
            offsetLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private long runIteration() {
        int previousFlushCount = flushCount;
        loop.writeDeferrable(() -> {
            flushCount++;
            return 1000;
        });
        if (flushCount == FLUSH_COUNT) {
            completion.complete(true);
        }
        // Only an iteration that has flushed asks for another, so the loop itself must wake up for deferred writes.
        return flushCount > previousFlushCount && flushCount < FLUSH_COUNT ? System.nanoTime() : Long.MAX_VALUE;
    }
}
