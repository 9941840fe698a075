package com.nivaro.velocity.server.warmup;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests for every stream from a thread of its own, at a rate that leaves most of the CPU time to the JIT. */
final class SyntheticTraffic implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SyntheticTraffic.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_REQUESTS_PER_TICK = 40;
    private static final int MAX_THROTTLED_REQUESTS_PER_TICK = 4;

    /** Some ticks send as much as a node gets at peak, so that the code for large entries runs too. */
    private static final int BURST_TICK_INTERVAL = 100;

    private static final int BURST_REQUEST_COUNT = 1000;

    /** A tick with this many requests in flight sends none, so cold code does not take the CPUs from the JIT. */
    private static final int MAX_IN_FLIGHT = 250;

    enum Rate {
        FULL,
        THROTTLED,
        NONE
    }

    private final List<VelocityClient> clients;
    private final List<SyntheticRequests> streams;
    private final boolean hasRetention;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final LongAdder answerCount = new LongAdder();
    private final AtomicBoolean hasLoggedRefusal = new AtomicBoolean();
    private final Thread thread;
    private volatile Rate rate = Rate.FULL;
    private volatile boolean isClosed;

    SyntheticTraffic(Schema schema, List<VelocityClient> clients) {
        this.clients = clients;
        hasRetention = schema.hasRetention();
        streams = schema.getStreams().stream().map(SyntheticRequests::new).toList();
        thread = Thread.ofPlatform().name("warm-up-traffic").daemon().start(this::sendRequests);
    }

    void setRate(Rate value) {
        rate = value;
    }

    long getAnswerCount() {
        return answerCount.sum();
    }

    @Override
    public void close() {
        isClosed = true;
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void recordResult(@Nullable Throwable failure) {
        inFlightCount.decrementAndGet();
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause == null) {
            answerCount.increment();
        } else if (!isClosed
                && !(cause instanceof VelocityException refusal && isExpected(refusal))
                && hasLoggedRefusal.compareAndSet(false, true)) {
            LOGGER.warn("a synthetic request is invalid", cause);
        }
    }

    /** Faults cause retryable errors, and an event can expire before it is repeated or read. */
    private boolean isExpected(VelocityException refusal) {
        return refusal.isRetryable() || hasRetention;
    }

    private void sendRequests() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        for (long tick = 1; !isClosed; tick++) {
            int count = tick % BURST_TICK_INTERVAL == 0 ? BURST_REQUEST_COUNT : random.nextInt(MAX_REQUESTS_PER_TICK);
            count = switch (rate) {
                case FULL -> count;
                case THROTTLED -> Math.min(count, MAX_THROTTLED_REQUESTS_PER_TICK);
                case NONE -> 0;
            };
            count = inFlightCount.get() < MAX_IN_FLIGHT ? count : 0;
            inFlightCount.addAndGet(count);
            for (int index = 0; index < count; index++) {
                streams.get(random.nextInt(streams.size()))
                        .sendRequest(clients.get(random.nextInt(clients.size())))
                        .whenComplete((_, failure) -> recordResult(failure));
            }
            LockSupport.parkNanos(TICK_NANOS);
        }
    }
}
