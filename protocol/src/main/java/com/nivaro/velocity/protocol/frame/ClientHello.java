package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * What follows {@link Hello} on a connection with the role {@code CLIENT} or {@code INITIALIZATION}.
 *
 * @param credential empty for none
 * @param wallMillis the sender's wall clock, which a creation of the cluster compares with the nodes', or {@link ClockFrames#NO_MILLIS}
 */
public record ClientHello(String credential, long wallMillis) {
    private static final String OLDEST_CLIENT_RELEASE = "0.3.0";

    /** The client looks up the quoted spelling of an idempotency key, and it accepts {@code CLOCK} frames. */
    private static final int REQUIRED_FLAG_COUNT = 2;

    /** Throws {@link VelocityException} with {@code INCOMPATIBLE} unless the frame has every required flag. */
    public static ClientHello read(ByteReader reader) {
        String credential = reader.hasRemaining() ? reader.readString() : "";
        for (int index = 0; index < REQUIRED_FLAG_COUNT; index++) {
            if (!reader.hasRemaining() || !reader.readBoolean()) {
                throw new VelocityException(
                        ErrorCode.INCOMPATIBLE,
                        ("the client is older than release %s, which is the oldest that this node serves; rebuild the"
                                        + " application with a current Java client, or use a current `velocity` command")
                                .formatted(OLDEST_CLIENT_RELEASE));
            }
        }
        return new ClientHello(credential, ClockFrames.readMillis(reader));
    }

    /** Writes the whole {@code HELLO} frame . */
    public void writeFrame(ByteWriter writer, Hello hello) {
        int prefixOffset = FrameType.HELLO.beginFrame(writer);
        hello.write(writer);
        writer.writeString(credential);
        for (int index = 0; index < REQUIRED_FLAG_COUNT; index++) {
            writer.writeBoolean(true);
        }
        writer.writeLong(wallMillis).endLengthPrefix(prefixOffset);
    }

    /** Omits the credential, which is a secret. */
    @Override
    public String toString() {
        return "ClientHello";
    }
}
