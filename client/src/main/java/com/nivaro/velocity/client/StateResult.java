package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.Map;
import java.util.UUID;

/**
 * The state of one primary key at exactly {@code position}.
 *
 * @param state strings, longs and booleans by name, including defaults
 */
public record StateResult(
        Map<String, Object> state,
        long asOf,
        Position position,
        boolean stale,
        long stalenessMillis,
        int nodeId,
        UUID clusterId)
        implements ReadAnswer {}
