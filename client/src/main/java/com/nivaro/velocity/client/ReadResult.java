package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The aggregates of one key at exactly {@code position} and {@code asOf}.
 *
 * @param sources for a secondary key read {@link ReadOptions#withSources}, the reflected offset by source partition
 * @param missingSources for a read {@link ReadOptions#withPartialAllowed}, the partitions whose recent events may not be
 *     counted. If there are any, the answer is {@code stale}, and {@code stalenessMillis} can exceed the read's bound.
 */
public record ReadResult(
        Aggregates aggregates,
        Map<Integer, Long> sources,
        long asOf,
        Position position,
        boolean stale,
        long stalenessMillis,
        int nodeId,
        UUID clusterId,
        List<Integer> missingSources)
        implements ReadAnswer {
    /** Creates a result that misses no source. */
    public ReadResult(
            Aggregates aggregates,
            Map<Integer, Long> sources,
            long asOf,
            Position position,
            boolean stale,
            long stalenessMillis,
            int nodeId,
            UUID clusterId) {
        this(aggregates, sources, asOf, position, stale, stalenessMillis, nodeId, clusterId, List.of());
    }
}
