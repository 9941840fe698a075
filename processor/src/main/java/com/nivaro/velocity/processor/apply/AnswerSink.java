package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives the results of an entry on a replica where clients wait for them. Each command makes exactly one call of
 * {@link #beginAnswer} or {@link #refuse}. The answer of a deliver, trim or digest command is empty.
 */
public interface AnswerSink {
    /** Returns the buffer for the answer, or null if no client waits; {@link #endAnswer} is then not called. */
    @Nullable
    ByteWriter beginAnswer();

    void endAnswer();

    /** Precedes the answer that an earlier write has taken effect. Returns false if the sink has ended the request instead. */
    default boolean acceptsRepetition() {
        return true;
    }

    void refuse(ErrorCode code, String message);

    /**
     * Replaces the call of {@link #beginAnswer} for a command whose answer comes later. Returns a sink for that one answer, or null
     * if no client waits. The default suits a sink of one request.
     */
    default @Nullable AnswerSink detachAnswer() {
        return this;
    }

    /** Lets {@code writer} write one answer, if there is a sink and a client waits. */
    static void writeAnswer(@Nullable AnswerSink sink, Consumer<ByteWriter> writer) {
        ByteWriter answer = sink == null ? null : sink.beginAnswer();
        if (sink != null && answer != null) {
            writer.accept(answer);
            sink.endAnswer();
        }
    }

    /** As {@link #writeAnswer}, for a duplicate or a replay. */
    static void writeRepeatedAnswer(@Nullable AnswerSink sink, Consumer<ByteWriter> writer) {
        writeAnswer(sink != null && sink.acceptsRepetition() ? sink : null, writer);
    }

    static void writeEmptyAnswer(@Nullable AnswerSink sink) {
        writeAnswer(sink, _ -> {});
    }

    /** Writes the answer of a decision from the value of its outcome record. */
    static void writeOutcomeAnswer(@Nullable AnswerSink sink, byte[] outcome, boolean isReplayed) {
        writeAnswer(
                isReplayed && sink != null && !sink.acceptsRepetition() ? null : sink,
                answer -> OutcomeRecord.writeOutcome(outcome, DecisionAnswer.beginAnswer(answer, isReplayed)));
    }
}
