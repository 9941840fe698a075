package com.nivaro.velocity.checker;

import com.nivaro.velocity.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The merged results of all calls that sent one identity with one payload, and what their error codes promise.
 *
 * @param flags fits in one signed byte, so that a long history can store it off the heap
 */
public record CallResults(int flags) {
    public static final CallResults NONE = new CallResults(0);

    private static final int ACKNOWLEDGED = 1;
    private static final int APPLIED = 2;
    private static final int REFUSED = 4;
    private static final int UNKNOWN = 8;
    private static final int CONFLICT = 16;
    private static final int POSSIBLY_BOUND = 32;

    /** Adds a call that failed. A code that is not listed here promises no effect and no binding. */
    public CallResults withError(ErrorCode code) {
        return withFlags(
                switch (code) {
                    case OUTCOME_UNKNOWN, ERASED -> UNKNOWN;
                    case IDENTITY_CONFLICT, EVENT_REJECTED -> REFUSED | CONFLICT;
                    case OVERLOADED, NO_QUORUM -> REFUSED | POSSIBLY_BOUND;
                    default -> REFUSED;
                });
    }

    /** Adds an attempt whose response no caller has seen. */
    public CallResults withLostAttempt() {
        return withFlags(UNKNOWN);
    }

    /** Adds an answer, which {@code isRepeated} if it is a duplicate or a replay. */
    public CallResults withAnswer(boolean isRepeated) {
        return withFlags(isRepeated ? ACKNOWLEDGED : ACKNOWLEDGED | APPLIED);
    }

    public boolean isAcknowledged() {
        return hasAny(ACKNOWLEDGED);
    }

    /** Returns whether a call has been answered as the one that applied the write. At most one may be. */
    public boolean isApplied() {
        return hasAny(APPLIED);
    }

    /** Returns whether the write can never take effect. Only a conflict or a rejection settles an unknown outcome. */
    public boolean isRefused() {
        return !isAcknowledged() && (hasAny(CONFLICT) || (hasAny(REFUSED) && !hasAny(UNKNOWN)));
    }

    /** Given that the write took effect, returns the promise that this breaks, or null. */
    public @Nullable String findEffectViolation() {
        if (hasAny(CONFLICT)) {
            return "took effect, although a call with this payload ended with identity_conflict or event_rejected";
        }
        return hasAny(REFUSED) && !hasAny(APPLIED | UNKNOWN)
                ? "took effect, although every call was refused or answered as a repetition"
                : null;
    }

    /** Given that these calls of a decision bound its idempotency key, returns the promise that this breaks, or null. */
    public @Nullable String findBindingViolation() {
        return hasAny(ACKNOWLEDGED | UNKNOWN | CONFLICT | POSSIBLY_BOUND)
                ? null
                : "bound its idempotency key, although every call ended with an error that binds nothing";
    }

    private CallResults withFlags(int added) {
        return new CallResults(flags | added);
    }

    private boolean hasAny(int mask) {
        return (flags & mask) != 0;
    }
}
