package com.nivaro.velocity.client.internal.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import org.junit.jupiter.api.Test;

class NodeClockTest {
    private static final long MILLISECOND = 1_000_000;

    private final NodeClock clock = new NodeClock(() -> ClockFrames.NO_MILLIS);

    @Test
    void usesTheRecentReadingThatWasDelayedLeast() {
        clock.addSample(10_000 * MILLISECOND, 300 * MILLISECOND);
        assertThat(getSendMillis(400)).isEqualTo(10_100);
        clock.addSample(10_500 * MILLISECOND, 500 * MILLISECOND);
        clock.addSample(10_600 * MILLISECOND, 2_000 * MILLISECOND);
        assertThat(getSendMillis(2_000)).isEqualTo(12_000);
    }

    @Test
    void followsANodeWhoseClockHasStopped() {
        clock.addSample(10_000 * MILLISECOND, 0);
        clock.addSample(11_000 * MILLISECOND, 6_000 * MILLISECOND);
        assertThat(getSendMillis(6_000)).isEqualTo(11_000);
    }

    private long getSendMillis(long nowMillis) {
        ByteWriter output = new ByteWriter();
        clock.writeSendTime(output, nowMillis * MILLISECOND);
        int frameBytes = output.getSize();
        clock.writeSendTime(output, nowMillis * MILLISECOND + MILLISECOND / 2);
        assertThat(output.getSize()).as("one frame per millisecond").isEqualTo(frameBytes);
        return new ByteReader(output.getArray(), frameBytes - Long.BYTES, Long.BYTES).readLong() / MILLISECOND;
    }
}
