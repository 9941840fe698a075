package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.Responses;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.function.Consumer;

/** The envelope of a client request, which gets exactly one response. */
record Request(ClientSession session, long id, long deadlineNanos) {
    void refuse(VelocityException reason) {
        refuse(reason.getCode(), String.valueOf(reason.getMessage()));
    }

    void refuseMalformed(MalformedDataException cause) {
        refuse(ErrorCode.INVALID_INPUT, "malformed request: " + cause.getMessage());
    }

    void refuse(ErrorCode code, String message) {
        Responses.writeError(session.getResponseBuffer(), id, code, message);
    }

    /** Responds with an answer whose body {@code bodyEncoder} writes. */
    void answer(Consumer<ByteWriter> bodyEncoder) {
        ByteWriter writer = session.getResponseBuffer();
        int prefixOffset = Responses.beginAnswer(writer, id);
        bodyEncoder.accept(writer);
        writer.endLengthPrefix(prefixOffset);
    }

    void answerEmpty() {
        answer(writer -> {});
    }
}
