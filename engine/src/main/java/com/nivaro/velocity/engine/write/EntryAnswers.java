package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.host.ClientSession;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.engine.request.RequestMeter;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait on this replica for the commands of one log entry, which it answers as they are applied. It
 * copies their parts into arrays, because each {@link Request} has left the cache by the time of the commit.
 */
public final class EntryAnswers implements AnswerSink {
    /** By command; null where no client of this replica waits. */
    private final @Nullable ClientSession[] sessions;

    private final long[] requestIds;
    private final RequestMeter.@Nullable Sample[] samples;
    private int commandIndex;
    private @Nullable ByteWriter openWriter;
    private int openPrefixOffset;

    public EntryAnswers(int commandCount) {
        sessions = new ClientSession[commandCount];
        requestIds = new long[commandCount];
        samples = new RequestMeter.Sample[commandCount];
    }

    public void setRequest(int index, Request request) {
        sessions[index] = request.session();
        requestIds[index] = request.id();
        samples[index] = request.sample();
    }

    /** Ends every request, because this replica will not answer it when the entry is applied. */
    public void abandonRequests(String reason) {
        while (commandIndex < sessions.length) {
            refuse(ErrorCode.OUTCOME_UNKNOWN, reason);
        }
    }

    @Override
    public @Nullable ByteWriter beginAnswer() {
        int index = commandIndex++;
        if (!hasRequest(index)) {
            return null;
        }
        Request request = createRequest(index);
        openWriter = request.beginResponse();
        openPrefixOffset = Responses.beginAnswer(openWriter, request.id());
        return openWriter;
    }

    /** A caller that has made one attempt must not be told that the effect is an earlier caller's. */
    @Override
    public boolean acceptsRepetition() {
        if (hasRequest(commandIndex)
                && Objects.requireNonNull(sessions[commandIndex]).hasUnknownAttempt()) {
            refuse(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the write has taken effect, perhaps through this request's former owner");
            return false;
        }
        return true;
    }

    @Override
    public void endAnswer() {
        Objects.requireNonNull(openWriter).endLengthPrefix(openPrefixOffset);
    }

    @Override
    public void refuse(ErrorCode code, String message) {
        int index = commandIndex++;
        if (hasRequest(index)) {
            createRequest(index).refuse(code, message);
        }
    }

    @Override
    public @Nullable AnswerSink detachAnswer() {
        int index = commandIndex++;
        if (!hasRequest(index)) {
            return null;
        }
        EntryAnswers detached = new EntryAnswers(1);
        detached.setRequest(0, createRequest(index));
        return detached;
    }

    private boolean hasRequest(int index) {
        return index < sessions.length && sessions[index] != null;
    }

    /** A logged write is answered whatever its deadline. */
    private Request createRequest(int index) {
        return new Request(
                Objects.requireNonNull(sessions[index]),
                requestIds[index],
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                samples[index]);
    }
}
