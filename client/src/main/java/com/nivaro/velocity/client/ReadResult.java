package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.Map;
import java.util.UUID;

/**
 * The aggregates of one key at exactly {@code position} and {@code asOf}.
 *
 * @param sources for a secondary key read {@link ReadOptions#withSources}, the reflected offset by source partition
 */
public record ReadResult(
        Aggregates aggregates,
        Map<Integer, Long> sources,
        long asOf,
        Position position,
        boolean stale,
        long stalenessMillis,
        int nodeId,
        UUID clusterId)
        implements ReadAnswer {}
