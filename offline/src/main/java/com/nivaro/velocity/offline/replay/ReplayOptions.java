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
 * @param maxLatenessMillis how far a row may be behind the latest time before it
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
        Path workDirectory) {}
