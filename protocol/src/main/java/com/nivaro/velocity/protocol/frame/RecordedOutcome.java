package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What precedes the body in an {@code APPEND_WITH_OUTCOME}.
 *
 * @param reason empty for an approval
 * @param decisionId the id that the outcome must get, or null if the cluster has never decided the event
 */
public record RecordedOutcome(String reason, @Nullable UUID decisionId) {
    /** That of an append without a decision, which has this type of request for the values of its mutable fields. No decision has its reason. */
    public static final RecordedOutcome NONE = new RecordedOutcome("-", null);

    public static RecordedOutcome read(ByteReader body) {
        return new RecordedOutcome(
                body.readString(), body.readBoolean() ? new UUID(body.readLong(), body.readLong()) : null);
    }

    /** Returns the UUID in {@code text}, or null for {@code none}. */
    public static @Nullable UUID parseDecisionId(String text) {
        try {
            return text.equals("none") ? null : UUID.fromString(text);
        } catch (IllegalArgumentException exception) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "decision_id must be the UUID of the original outcome, or 'none' if the cluster has never decided the event");
        }
    }

    public ByteWriter write(ByteWriter body) {
        body.writeString(reason).writeBoolean(decisionId != null);
        return decisionId == null
                ? body
                : body.writeLong(decisionId.getMostSignificantBits()).writeLong(decisionId.getLeastSignificantBits());
    }
}
