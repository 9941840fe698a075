package com.nivaro.velocity.client;

import com.nivaro.velocity.client.internal.codec.FieldValue;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A call of a decision that the schema declares. Immutable: each {@code with} method returns a copy. */
public final class DecisionRequest {
    private final String decision;
    private final String idempotencyKey;
    private final String key;
    private final @Nullable String eventId;
    private final @Nullable FieldValue parameters;
    private final @Nullable Duration timeout;

    private DecisionRequest(
            String decision,
            String idempotencyKey,
            String key,
            @Nullable String eventId,
            @Nullable FieldValue parameters,
            @Nullable Duration timeout) {
        this.decision = decision;
        this.idempotencyKey = idempotencyKey;
        this.key = key;
        this.eventId = eventId;
        this.parameters = parameters;
        this.timeout = timeout;
    }

    /**
     * Starts a request.
     *
     * @param idempotencyKey takes effect at most once in the whole cluster; a retry must repeat the whole request
     * @param key the value of the stream's primary key, or the joined values of the local key that the decision declares
     */
    public static DecisionRequest of(String decision, String idempotencyKey, String key) {
        return new DecisionRequest(decision, idempotencyKey, key, null, null, null);
    }

    /** Names the event that the decision reads and updates. */
    public DecisionRequest withEventId(String id) {
        return new DecisionRequest(decision, idempotencyKey, key, id, parameters, timeout);
    }

    public DecisionRequest with(String parameterName, String value) {
        return withParameters(FieldValue.of(parameterName, value, parameters));
    }

    public DecisionRequest with(String parameterName, long value) {
        return withParameters(FieldValue.of(parameterName, value, parameters));
    }

    public DecisionRequest with(String parameterName, boolean value) {
        return withParameters(FieldValue.of(parameterName, value, parameters));
    }

    /** Replaces the client's timeout for this request. */
    public DecisionRequest withTimeout(Duration requestTimeout) {
        return new DecisionRequest(decision, idempotencyKey, key, eventId, parameters, requestTimeout);
    }

    String getDecision() {
        return decision;
    }

    String getIdempotencyKey() {
        return idempotencyKey;
    }

    String getKey() {
        return key;
    }

    @Nullable
    String getEventId() {
        return eventId;
    }

    @Nullable
    FieldValue getParameters() {
        return parameters;
    }

    @Nullable
    Duration getTimeout() {
        return timeout;
    }

    private DecisionRequest withParameters(FieldValue values) {
        return new DecisionRequest(decision, idempotencyKey, key, eventId, values, timeout);
    }
}
