package com.nivaro.velocity.client.internal.connection;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A lower bound of the monotonic clock of one socket's node, from the readings that the node sends. */
final class NodeClock {
    /** Bounds the error that drift or a step of either clock causes. */
    private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final LongSupplier wallClock;
    private boolean hasSample;
    private long sampleNanos;
    private long offsetNanos;
    private boolean hasSendTime;
    private long sendNanos;

    /** {@code wallClock} gives the time that is sent with each instant, or {@link ClockFrames#NO_MILLIS}. */
    NodeClock(LongSupplier wallClock) {
        this.wallClock = wallClock;
    }

    /** Keeps the recent reading that was delayed least. {@code nowNanos} is on the client's clock. */
    void addSample(long nodeNanos, long nowNanos) {
        if (!hasSample || nodeNanos - nowNanos >= offsetNanos || nowNanos - sampleNanos > MAX_SAMPLE_AGE_NANOS) {
            hasSample = true;
            sampleNanos = nowNanos;
            offsetNanos = nodeNanos - nowNanos;
        }
    }

    /** Writes nothing if the previous send time still holds, or the node has sent no reading yet. */
    void writeSendTime(ByteWriter output, long nowNanos) {
        long nodeNanos = nowNanos + offsetNanos;
        if (hasSample && (!hasSendTime || Math.abs(nodeNanos - sendNanos) >= RESOLUTION_NANOS)) {
            hasSendTime = true;
            sendNanos = nodeNanos;
            ClockFrames.writeFrame(output, nodeNanos, wallClock.getAsLong());
        }
    }
}
