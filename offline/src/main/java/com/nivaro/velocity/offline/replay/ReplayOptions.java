package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.client.internal.codec.ValueHasher;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import java.nio.file.Path;
import java.util.List;

/**
 * What a replay computes.
 *
 * @param keys those whose aggregates are written
 * @param guardIndex the decision that guards every event, or {@link StreamDefinition#NO_DECISION} for that of each row
 * @param keepsOutcomes whether an event keeps the outcome that its row has recorded
 * @param hasher for sensitive values that are not hashes yet
 * @param maxLatenessMillis how far a row may be behind the latest time before it. An event of an export that was logged later than this
 *     after its time is history
 * @param maxGuardedLatenessMillis the latter for an event with a recorded guard
 * @param workDirectory for the events that later rows can refer to
 */
public record ReplayOptions(
        Schema schema,
        StreamDefinition stream,
        List<KeyDefinition> keys,
        int guardIndex,
        boolean keepsOutcomes,
        ValueHasher hasher,
        long maxLatenessMillis,
        long maxGuardedLatenessMillis,
        Path workDirectory) {
    boolean replacesGuards() {
        return guardIndex != StreamDefinition.NO_DECISION;
    }

    /** Returns the options for one pass over an export, whose order has been checked. */
    ReplayOptions forPass(Path directory) {
        return new ReplayOptions(
                schema, stream, keys, guardIndex, keepsOutcomes, hasher, Long.MAX_VALUE, Long.MAX_VALUE, directory);
    }
}
