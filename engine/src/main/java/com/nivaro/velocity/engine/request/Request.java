package com.nivaro.velocity.engine.request;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of a client request, which gets exactly one response.
 *
 * @param startNanos the instant from which its timeout counts
 */
public record Request(
        ClientSession session, long id, long startNanos, long deadlineNanos, RequestMeter.@Nullable Sample sample) {
    /** For a request that does not come from a client, and is not measured. */
    public Request(ClientSession session, long id, long deadlineNanos) {
        this(session, id, Long.MAX_VALUE, deadlineNanos, null);
    }

    /** Reads a timeout in milliseconds, and returns when it ends. */
    public static long readDeadlineNanos(ByteReader frame, long arrivalNanos) {
        return arrivalNanos + Math.clamp(frame.readVarLong(), 0, Limits.MAX_TIMEOUT_MILLIS) * 1_000_000;
    }

    /** Returns the buffer for an answer, which the caller writes at once. A refusal is counted, but not timed. */
    public ByteWriter beginResponse() {
        if (sample != null) {
            sample.recordResponse();
        }
        return session.beginResponse();
    }

    public void refuse(VelocityException reason) {
        refuse(reason.getCode(), String.valueOf(reason.getMessage()));
    }

    public void refuseMalformed(MalformedDataException cause) {
        refuse(ErrorCode.INVALID_INPUT, "malformed request: " + cause.getMessage());
    }

    public void refuse(ErrorCode code, String message) {
        ErrorCode sentCode = adjustCode(code);
        Responses.writeError(beginRefusal(sentCode), id, sentCode, message);
    }

    public void redirect(int ownerNodeId, long epoch) {
        ErrorCode code = adjustCode(ErrorCode.NOT_OWNER);
        Responses.writeError(beginRefusal(code), id, code, "this node does not own the partition", ownerNodeId, epoch);
    }

    /** Responds with an answer whose body {@code bodyEncoder} writes. */
    public void answer(Consumer<ByteWriter> bodyEncoder) {
        ByteWriter writer = beginResponse();
        int prefixOffset = Responses.beginAnswer(writer, id);
        bodyEncoder.accept(writer);
        writer.endLengthPrefix(prefixOffset);
    }

    public void answerEmpty() {
        answer(writer -> {});
    }

    /** Only a conflict also rules out an earlier attempt, and {@code ERASED} promises nothing about one. */
    private ErrorCode adjustCode(ErrorCode code) {
        return session.hasUnknownAttempt() && code != ErrorCode.IDENTITY_CONFLICT && code != ErrorCode.ERASED
                ? ErrorCode.OUTCOME_UNKNOWN
                : code;
    }

    private ByteWriter beginRefusal(ErrorCode code) {
        if (sample != null) {
            sample.recordRefusal(code);
        }
        return session.beginResponse();
    }
}
