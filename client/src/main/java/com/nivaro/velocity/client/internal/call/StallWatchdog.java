package com.nivaro.velocity.client.internal.call;

import com.nivaro.velocity.client.internal.routing.Request;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces the timeouts of requests while a callback blocks the I/O thread. That also ends a callback's wait for the
 * client where {@code ClientFuture} cannot refuse it, as with {@code CompletableFuture.allOf} or a latch.
 */
final class StallWatchdog {
    private static final long CHECK_INTERVAL_MILLIS = 250;

    /** Counting checks, and not time, keeps a pause of the whole process from looking like a stall. */
    private static final int STALL_CHECK_COUNT = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(StallWatchdog.class);

    /** All clients share its thread, which ends after the last of them. */
    private static final ScheduledThreadPoolExecutor SCHEDULER = createScheduler();

    private final SingleThreadEventExecutor eventLoop;
    private final Supplier<Stream<Request<?>>> unfinishedRequests;
    private final AtomicInteger unansweredCheckCount = new AtomicInteger();

    private StallWatchdog(SingleThreadEventExecutor eventLoop, Supplier<Stream<Request<?>>> unfinishedRequests) {
        this.eventLoop = eventLoop;
        this.unfinishedRequests = unfinishedRequests;
    }

    /** Watches {@code eventLoop} until {@code termination} completes. {@code unfinishedRequests} is called on another thread. */
    static void watchLoop(
            SingleThreadEventExecutor eventLoop,
            CompletableFuture<?> termination,
            Supplier<Stream<Request<?>>> unfinishedRequests) {
        Future<?> checks = SCHEDULER.scheduleWithFixedDelay(
                new StallWatchdog(eventLoop, unfinishedRequests)::checkLoop,
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        termination.thenRun(() -> checks.cancel(false));
    }

    private static ScheduledThreadPoolExecutor createScheduler() {
        ScheduledThreadPoolExecutor scheduler =
                new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("velocity-watchdog", true));
        scheduler.setKeepAliveTime(1, TimeUnit.SECONDS);
        scheduler.allowCoreThreadTimeOut(true);
        return scheduler;
    }

    private void checkLoop() {
        int checkCount = unansweredCheckCount.getAndIncrement();
        if (checkCount == 0) {
            eventLoop.execute(() -> unansweredCheckCount.set(0));
        } else if (checkCount >= STALL_CHECK_COUNT) {
            if (checkCount == STALL_CHECK_COUNT) {
                Throwable location = new Throwable("the stack of the I/O thread");
                location.setStackTrace(eventLoop.threadProperties().stackTrace());
                LOGGER.warn(
                        "the client's I/O thread has been blocked for {} ms",
                        checkCount * CHECK_INTERVAL_MILLIS,
                        location);
            }
            long nowNanos = MonotonicClock.nanoTime();
            unfinishedRequests
                    .get()
                    .filter(request -> nowNanos >= request.deadlineNanos && !request.isDone())
                    // The request's own callbacks may block too.
                    .forEach(request -> ForkJoinPool.commonPool().execute(() -> expireRequest(request)));
        }
    }

    /** The attempts of {@code request} are known only to the I/O thread, so any write may have been sent. */
    private static void expireRequest(Request<?> request) {
        request.completeWithError(new VelocityException(
                request.hasEffect() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.NO_QUORUM,
                "no answer before the timeout, because the client's I/O thread is blocked, usually by a callback"));
    }
}
