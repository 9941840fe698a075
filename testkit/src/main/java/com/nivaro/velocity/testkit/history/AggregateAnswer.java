package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.protocol.Position;
import org.jspecify.annotations.Nullable;

/**
 * The count and spend of one verified key, from the answer to an append or a read.
 *
 * @param key the card or the merchant
 * @param minimumPosition the position of an event of this key that the answer must reflect: the one whose token the
 *     read carried, or the appended event itself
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
