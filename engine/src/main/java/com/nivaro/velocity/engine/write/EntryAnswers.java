package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The requests that wait on this replica for the commands of one log entry, which it answers as they are applied. */
public final class EntryAnswers implements AnswerSink {
    /** By command; null where no client of this replica waits. */
    private final @Nullable Request[] requests;

    private int commandIndex;
    private @Nullable ByteWriter openWriter;
    private int openPrefixOffset;

    public EntryAnswers(int commandCount) {
        requests = new Request[commandCount];
    }

    public void setRequest(int index, @Nullable Request request) {
        requests[index] = request;
    }

    /** Ends every request, because this replica will not answer it when the entry is applied. */
    public void abandonRequests(String reason) {
        for (Request request : requests) {
            if (request != null) {
                request.refuse(ErrorCode.OUTCOME_UNKNOWN, reason);
            }
        }
    }

    @Override
    public @Nullable ByteWriter beginAnswer() {
        Request request = takeRequest();
        if (request == null) {
            return null;
        }
        openWriter = request.beginResponse();
        openPrefixOffset = Responses.beginAnswer(openWriter, request.id());
        return openWriter;
    }

    @Override
    public void endAnswer() {
        Objects.requireNonNull(openWriter).endLengthPrefix(openPrefixOffset);
    }

    @Override
    public void refuse(ErrorCode code, String message) {
        Request request = takeRequest();
        if (request != null) {
            request.refuse(code, message);
        }
    }

    private @Nullable Request takeRequest() {
        return commandIndex < requests.length ? requests[commandIndex++] : null;
    }
}
