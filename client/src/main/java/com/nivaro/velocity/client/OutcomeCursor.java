package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.OpaqueText;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A point in the outcome feed of one stream.
 *
 * @param consumedCounts by partition, how many outcomes precede the cursor; it shares only its encoding with tokens
 */
record OutcomeCursor(String streamName, Token consumedCounts) {
    /** A null {@code text} is the start of the feed. */
    static OutcomeCursor parse(@Nullable String text, String streamName, ClusterLayout layout) {
        if (text == null) {
            return new OutcomeCursor(streamName, Token.of(layout.getClusterId(), Map.of()));
        }
        OutcomeCursor cursor = OpaqueText.OUTCOME_CURSOR.decode(
                text, reader -> new OutcomeCursor(reader.readString(), Token.read(reader)));
        cursor.consumedCounts.requireCluster(layout);
        if (!cursor.streamName.equals(streamName)) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the cursor belongs to stream '%s', expected '%s'".formatted(cursor.streamName, streamName));
        }
        return cursor;
    }

    long getConsumedCount(int partition) {
        return consumedCounts.getOffset(partition);
    }

    OutcomeCursor advance(List<DecisionResult> outcomes) {
        Map<Integer, Long> counts = consumedCounts.getOffsets();
        outcomes.forEach(outcome -> counts.merge(outcome.position().partition(), 1L, Long::sum));
        return new OutcomeCursor(streamName, Token.of(consumedCounts.getClusterId(), counts));
    }

    @Override
    public String toString() {
        ByteWriter writer = OpaqueText.OUTCOME_CURSOR.beginEncoding().writeString(streamName);
        consumedCounts.write(writer);
        return OpaqueText.OUTCOME_CURSOR.endEncoding(writer);
    }
}
