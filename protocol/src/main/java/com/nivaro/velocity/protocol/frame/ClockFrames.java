package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Writes {@link FrameType#CLOCK} frames, which hold an instant of the node's monotonic clock in both directions. */
public final class ClockFrames {
    private ClockFrames() {}

    public static void writeFrame(ByteWriter writer, long nodeNanos) {
        int prefixOffset = FrameType.CLOCK.beginFrame(writer);
        writer.writeLong(nodeNanos).endLengthPrefix(prefixOffset);
    }
}
