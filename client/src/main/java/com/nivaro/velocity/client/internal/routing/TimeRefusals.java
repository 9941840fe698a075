package com.nivaro.velocity.client.internal.routing;

import com.nivaro.velocity.client.internal.connection.Handshake;
import com.nivaro.velocity.protocol.ClockDifferences;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.concurrent.TimeUnit;

/**
 * Makes the refusal of an event's time retryable if cluster time may have been wrong. The difference of the request's own connection
 * does not suffice: while clocks are corrected or nodes restart, it can be 0 although the owner has refused by the wrong time.
 */
final class TimeRefusals {
    private static final long MAX_DIFFERENCE_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Handshake handshake;
    private long lastDifferenceMillis;
    private long lastDifferenceNanos;

    TimeRefusals(Handshake handshake) {
        this.handshake = handshake;
    }

    /** Records a difference other than 0 that any node has reported. */
    void recordDifference(long differenceMillis) {
        lastDifferenceMillis = differenceMillis;
        lastDifferenceNanos = MonotonicClock.nanoTime();
    }

    /** {@code differenceMillis} is that of the connection on which {@code refusal} has arrived. */
    VelocityException translateRefusal(Request<?> request, VelocityException refusal, long differenceMillis) {
        return ClockDifferences.isTimeRefusal(refusal)
                ? ClockDifferences.translateRefusal(
                        refusal, differenceMillis == 0 ? findOtherDifference(request, refusal) : differenceMillis)
                : refusal;
    }

    private long findOtherDifference(Request<?> request, VelocityException refusal) {
        if (lastDifferenceMillis != 0 && MonotonicClock.nanoTime() - lastDifferenceNanos < MAX_DIFFERENCE_AGE_NANOS) {
            return lastDifferenceMillis;
        }
        long callerMillis = handshake.readWallMillis();
        if (callerMillis == ClockFrames.NO_MILLIS) {
            return 0;
        }
        ByteReader body = new ByteReader(request.body, 0, request.bodyLength);
        if (request.type == FrameType.APPEND_WITH_OUTCOME) {
            RecordedOutcome.read(body);
        } else if (request.type != FrameType.APPEND) {
            return 0;
        }
        return ClockDifferences.inferDifference(
                refusal, new AppendBody().read(body).getTime(), callerMillis);
    }
}
