package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An event of an {@link EventPage}.
 *
 * @param fields strings, longs and booleans by name, with the current values of the mutable fields
 * @param decision the outcome of the decision that guarded its append, or null if there was none
 * @param rejected whether that decision declined it without {@code on_decline}, so that it counts in no aggregate
 */
public record ListedEvent(
        String id,
        long time,
        Map<String, Object> fields,
        Position appendPosition,
        @Nullable DecisionResult decision,
        boolean rejected) {}
