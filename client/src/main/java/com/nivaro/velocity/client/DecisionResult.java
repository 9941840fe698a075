package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.Position;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The stored outcome of a decision, with the request that caused it.
 *
 * @param reason why it was declined; empty if approved
 * @param decisionId the same on every replay; use it as the idempotency key of the payout
 * @param replayed false only for the attempt that executed the decision, whose answer can be lost
 * @param values the mutable fields after the update, as strings, longs and booleans by name
 * @param state the state fields of the primary key, and of the local keys that the decision uses, after the update
 * @param position where it was decided
 * @param time when it was decided, in epoch milliseconds
 * @param idempotencyKey empty if the decision guarded an append
 * @param eventId null for a decision on a key
 */
public record DecisionResult(
        boolean approved,
        String reason,
        UUID decisionId,
        boolean replayed,
        Map<String, Object> values,
        Map<String, Object> state,
        Position position,
        long time,
        String decision,
        String idempotencyKey,
        String key,
        @Nullable String eventId,
        Map<String, Object> parameters,
        UUID clusterId)
        implements Answer {}
