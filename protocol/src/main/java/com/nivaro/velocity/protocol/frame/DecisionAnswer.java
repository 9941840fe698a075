package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The answer to a {@code DECIDE}, and the start of the answer to an {@code APPEND} with a decision.
 *
 * @param isReplayed whether an earlier request has made the decision
 */
public record DecisionAnswer(boolean isReplayed, EncodedOutcome outcome) {
    public static DecisionAnswer read(ByteReader answer, int partition) {
        return new DecisionAnswer(answer.readBoolean(), EncodedOutcome.read(answer, partition));
    }

    /** Starts an answer, to which the caller adds an {@link EncodedOutcome}. */
    public static ByteWriter beginAnswer(ByteWriter answer, boolean isReplayed) {
        return answer.writeBoolean(isReplayed);
    }
}
