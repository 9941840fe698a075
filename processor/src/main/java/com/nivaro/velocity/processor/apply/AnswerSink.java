package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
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

    void refuse(ErrorCode code, String message);
}
