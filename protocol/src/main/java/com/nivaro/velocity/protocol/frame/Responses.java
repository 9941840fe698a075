package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.function.Consumer;

/** Writes {@link FrameType#RESPONSE} frames. */
public final class Responses {
    public static final int STATUS_OK = 0;

    private Responses() {}

    /** Starts a successful response and returns the offset to pass to {@link ByteWriter#endLengthPrefix}. */
    public static int beginAnswer(ByteWriter writer, long requestId) {
        int prefixOffset = FrameType.RESPONSE.beginFrame(writer);
        writer.writeVarLong(requestId).writeByte(STATUS_OK);
        return prefixOffset;
    }

    public static void writeAnswer(ByteWriter writer, long requestId, Consumer<ByteWriter> bodyEncoder) {
        int prefixOffset = beginAnswer(writer, requestId);
        bodyEncoder.accept(writer);
        writer.endLengthPrefix(prefixOffset);
    }

    /** Returns the body of the answer to a {@link Hello}, or throws the refusal as a {@link VelocityException}. */
    public static ByteReader readHelloAnswer(ByteReader frame) {
        if (FrameType.read(frame) != FrameType.RESPONSE || frame.readVarLong() != 0) {
            throw new MalformedDataException("expected the answer to HELLO");
        }
        int status = frame.readByte();
        if (status != STATUS_OK) {
            throw readRefusal(status, frame);
        }
        return frame;
    }

    /** Reads the message after {@code status}. A code of a later release promises nothing, so its outcome is unknown. */
    public static VelocityException readRefusal(int status, ByteReader frame) {
        ErrorCode code = ErrorCode.findByWireCode(status);
        String message = frame.readString();
        return code != null
                ? new VelocityException(code, message)
                : new VelocityException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "%s (error code %s, which this release does not know)".formatted(message, status));
    }

    public static void writeError(ByteWriter writer, long requestId, ErrorCode code, String message) {
        writeError(writer, requestId, code, message, NodeAddress.NO_NODE, 0);
    }

    public static void writeError(
            ByteWriter writer, long requestId, ErrorCode code, String message, int ownerNodeId, long epoch) {
        int prefixOffset = FrameType.RESPONSE.beginFrame(writer);
        writer.writeVarLong(requestId).writeByte(code.getWireCode()).writeString(message);
        writer.writeVarLong(ownerNodeId).writeVarLong(epoch).endLengthPrefix(prefixOffset);
    }
}
