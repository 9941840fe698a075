package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Encodes {@link FrameType#CLOCK} frames. In both directions, one holds an instant of the node's monotonic clock. A client
 * can add its wall clock, and a node the difference that it has found between that clock and cluster time.
 */
public final class ClockFrames {
    /** For a frame without a wall clock, or without a difference. */
    public static final long NO_MILLIS = 0;

    private ClockFrames() {}

    public static void writeFrame(ByteWriter writer, long nodeNanos) {
        writeFrame(writer, nodeNanos, NO_MILLIS);
    }

    public static void writeFrame(ByteWriter writer, long nodeNanos, long millis) {
        int prefixOffset = FrameType.CLOCK.beginFrame(writer);
        writer.writeLong(nodeNanos);
        if (millis != NO_MILLIS) {
            writer.writeLong(millis);
        }
        writer.endLengthPrefix(prefixOffset);
    }

    /** Reads what follows the instant. */
    public static long readMillis(ByteReader frame) {
        return frame.hasRemaining() ? frame.readLong() : NO_MILLIS;
    }
}
