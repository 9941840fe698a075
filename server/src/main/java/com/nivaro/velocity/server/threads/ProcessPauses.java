package com.nivaro.velocity.server.threads;

import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.PauseDetector;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A {@link PauseDetector} for the whole process, for the requests that a node reads and then sends on. Thread-safe. */
public final class ProcessPauses {
    /** The earliest instant at which the request that a channel executes can have arrived. */
    public static final AttributeKey<Long> ARRIVAL_NANOS = AttributeKey.valueOf("arrivalNanos");

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final PauseDetector DETECTOR = new PauseDetector();

    /** A shorter wait is ordinary load, or is within the time for which the detector reports a pause. */
    private static final long MIN_INPUT_AGE_MILLIS = 500;

    static {
        recordActivity();
        Thread.ofPlatform().daemon().name("pause-detector").start(() -> {
            while (true) {
                LockSupport.parkNanos(INTERVAL_NANOS);
                recordActivity();
            }
        });
    }

    private ProcessPauses() {}

    /** Starts the measurement, unless it runs. It must precede the first connection. */
    public static void startThread() {}

    /**
     * Returns what certainly remains of the timeout of a write that has just been read.
     *
     * @throws com.nivaro.velocity.protocol.VelocityException if nothing does
     */
    public static Duration shortenTimeout(Duration timeout) {
        return subtractDelay(timeout, 0);
    }

    /** As {@link #shortenTimeout(Duration)}, and also counts the wait since the write reached {@code channel}. */
    public static Duration shortenTimeout(Duration timeout, Channel channel) {
        long ageMillis = Math.max(
                NettyTransport.getInputAgeMillis(channel),
                TimeUnit.NANOSECONDS.toMillis(
                        MonotonicClock.nanoTime() - channel.attr(ARRIVAL_NANOS).get()));
        return subtractDelay(timeout, ageMillis < MIN_INPUT_AGE_MILLIS ? 0 : TimeUnit.MILLISECONDS.toNanos(ageMillis));
    }

    /** As {@link #shortenTimeout(Duration)}, and subtracts at least {@code minDelayNanos}. */
    public static Duration subtractDelay(Duration timeout, long minDelayNanos) {
        long delayNanos = Math.max(minDelayNanos, DETECTOR.getMaxDelayNanos(MonotonicClock.nanoTime()));
        Duration remaining = timeout.minusNanos(delayNanos);
        if (delayNanos > 0 && remaining.toMillis() <= 0) {
            throw PauseDetector.createRefusal();
        }
        return remaining;
    }

    /** Returns for how long input that is read at {@code nowNanos} may have waited in a pause. */
    public static long getMaxDelayNanos(long nowNanos) {
        return DETECTOR.getMaxDelayNanos(nowNanos);
    }

    private static void recordActivity() {
        long nowNanos = MonotonicClock.nanoTime();
        DETECTOR.recordActivity(nowNanos, nowNanos + INTERVAL_NANOS);
    }
}
