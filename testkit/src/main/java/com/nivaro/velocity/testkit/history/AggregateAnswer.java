package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.protocol.Position;
import org.jspecify.annotations.Nullable;

/**
 * The count and spend of one verified key, from the answer to an append or a read.
 *
 * @param key the card or the merchant
 * @param minimumPosition the position that the answer must reflect: that of the read's token, which comes from any
 *     kind of answer, or that of the appended event
 */
public record AggregateAnswer(
        int key,
        long sentNanos,
        long receivedNanos,
        long maxStalenessMillis,
        @Nullable Position minimumPosition,
        Position position,
        long asOfMillis,
        boolean stale,
        long stalenessMillis,
        long count,
        long spend) {}
