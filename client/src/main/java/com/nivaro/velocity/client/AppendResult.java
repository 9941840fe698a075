package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledgement of an event that is durable in two zones.
 *
 * @param aggregates the primary key's at {@code position} and {@code asOf}, including the event unless the append had
 *     {@link AppendOptions#excludeCurrent}
 * @param originalPosition where the event was first applied if it is a duplicate, otherwise null
 * @param included the answers for {@link AppendOptions#include}, by key name
 * @param missing the keys of the feature set, and the included keys, that the event has no value for or that were not ready
 *     in time; all included ones for a duplicate with {@link AppendOptions#excludeCurrent}
 * @param decision the outcome if the event names a decision, otherwise null. A duplicate has the original outcome.
 * @param features the keys of {@link AppendOptions#featureSet} that are not missing, by name
 */
public record AppendResult(
        Aggregates aggregates,
        long asOf,
        Position position,
        @Nullable Position originalPosition,
        Map<String, ReadResult> included,
        List<String> missing,
        @Nullable DecisionResult decision,
        UUID clusterId,
        Map<String, KeyFeatures> features)
        implements Answer {
    /** Creates a result without features. */
    public AppendResult(
            Aggregates aggregates,
            long asOf,
            Position position,
            @Nullable Position originalPosition,
            Map<String, ReadResult> included,
            List<String> missing,
            @Nullable DecisionResult decision,
            UUID clusterId) {
        this(aggregates, asOf, position, originalPosition, included, missing, decision, clusterId, Map.of());
    }

    /** Returns whether the event named a decision that declined it. */
    public boolean isDeclined() {
        return decision != null && !decision.approved();
    }

    /**
     * Returns false for a duplicate with {@link AppendOptions#excludeCurrent} whose first answer is not stored, because
     * that call lacked the option or was made more than 24 hours ago.
     */
    public boolean hasAggregates() {
        return !aggregates.getNames().isEmpty();
    }

    public boolean isDuplicate() {
        return originalPosition != null;
    }
}
