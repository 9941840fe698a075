package com.nivaro.velocity.server.shard;

import com.nivaro.velocity.protocol.ClockDifferences;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.protocol.frame.RequestHeader;
import com.nivaro.velocity.protocol.frame.Responses;
import com.nivaro.velocity.server.network.CallerClocks;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Exchanges {@code CLOCK} frames with one client, and restricts its requests while its wall clock differs from cluster time. */
final class ConnectionClock {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final CallerClocks callerClocks;
    private final Supplier<ByteWriter> output;
    private long nextFrameNanos = MonotonicClock.nanoTime();

    /** See {@link ClockDifferences}. */
    private long differenceMillis;

    /** {@code output} returns the buffer for one frame to the client. */
    ConnectionClock(CallerClocks callerClocks, Supplier<ByteWriter> output) {
        this.callerClocks = callerClocks;
        this.output = output;
    }

    /** Reads the body of the client's frame, and returns the earliest instant at which it can have been sent. */
    long receiveFrame(ByteReader body) {
        long sendNanos = body.readLong();
        long callerMillis = ClockFrames.readMillis(body);
        if (callerMillis != ClockFrames.NO_MILLIS) {
            long nowNanos = MonotonicClock.nanoTime();
            long previousMillis = differenceMillis;
            differenceMillis = callerClocks.measureDifference(callerMillis, sendNanos, nowNanos);
            if (differenceMillis != previousMillis) {
                // The client labels the answers that follow this frame.
                ClockFrames.writeFrame(output.get(), nowNanos, differenceMillis);
            }
        }
        return sendNanos;
    }

    void writeFrameIfDue(ByteWriter responses) {
        long nowNanos = MonotonicClock.nanoTime();
        if (nowNanos - nextFrameNanos >= 0) {
            nextFrameNanos = nowNanos + INTERVAL_NANOS;
            ClockFrames.writeFrame(responses, nowNanos, differenceMillis);
        }
    }

    /** Returns the body to execute in place of {@code body}, or null if the request has been refused. */
    @Nullable
    ByteReader restrictRequest(RequestHeader header, ByteReader body) {
        if (differenceMillis == 0) {
            return body;
        }
        FrameType.Clock rule = header.getType().getClock();
        if (rule == FrameType.Clock.REQUIRED
                || (rule == FrameType.Clock.REQUIRED_FOR_GUARD
                        && AppendBody.hasFlag(body, RequestFlags.HAS_DECISION))) {
            VelocityException refusal = ClockDifferences.createRefusal(differenceMillis);
            Responses.writeError(
                    output.get(), header.getRequestId(), refusal.getCode(), String.valueOf(refusal.getMessage()));
            return null;
        }
        if (rule != FrameType.Clock.LIMITS_STALENESS) {
            return body;
        }
        ByteWriter limited =
                new ByteWriter().writeVarLong(ClockDifferences.limitStaleness(body.readVarLong(), differenceMillis));
        return new ByteReader(
                limited.writeBytes(body.readBytes(body.getRemaining())).toByteArray());
    }
}
