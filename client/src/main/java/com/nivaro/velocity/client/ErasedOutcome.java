package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.codec.Hashes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What remains in the outcome feed of a decision on an event or a key, once its key has been erased. It may have been an approval.
 *
 * @param idempotencyKey null if release 0.4.0 has purged the decision, or has answered the read
 */
public record ErasedOutcome(int partition, @Nullable String idempotencyKey) {
    /** Returns the {@link DecisionResult#decisionId} that the decision had, or null without {@link #idempotencyKey}. */
    public @Nullable UUID decisionId() {
        if (idempotencyKey == null) {
            return null;
        }
        ByteBuffer digest = ByteBuffer.wrap(Hashes.computeSha256(idempotencyKey.getBytes(StandardCharsets.UTF_8)));
        return new UUID(digest.getLong(), digest.getLong());
    }

    @Override
    public String toString() {
        return idempotencyKey == null
                ? "an unnamed decision of partition=" + partition
                : "idempotency_key=%s (decision_id=%s)".formatted(idempotencyKey, decisionId());
    }
}
