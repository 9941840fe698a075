package com.nivaro.velocity.checker;

import com.nivaro.velocity.protocol.Position;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an append with {@code exclude_current}, in a history of less than 24 hours. Its values, if it has any,
 * must be those of the model at {@link #getReflectedPosition} and {@code asOf}.
 *
 * @param eventPosition where the event took effect
 */
public record ExcludingAnswer(
        Position position, Position eventPosition, long asOf, boolean isDuplicate, boolean hasValues) {
    /** No answer with values has been seen for the event. */
    public static final long NO_AS_OF = 0;

    public Position getReflectedPosition() {
        return new Position(eventPosition.partition(), eventPosition.epoch(), eventPosition.offset() - 1);
    }

    /**
     * Returns the promise that this answer breaks, or null.
     *
     * @param otherAsOf that of another answer with values for the event, or {@link #NO_AS_OF}
     * @param mayLackValues whether an append without {@code exclude_current} may have applied the event
     */
    public @Nullable String findViolation(long otherAsOf, boolean mayLackValues) {
        if (!position.equals(eventPosition)) {
            return "is not at the position of the first answer";
        }
        if (hasValues) {
            return otherAsOf == NO_AS_OF || otherAsOf == asOf ? null : "differs from the first as_of=" + otherAsOf;
        }
        return isDuplicate && mayLackValues && otherAsOf == NO_AS_OF ? null : "lacks the values of the first answer";
    }
}
