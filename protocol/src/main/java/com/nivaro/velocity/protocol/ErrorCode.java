package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Why a request failed. Only {@link #OUTCOME_UNKNOWN} and {@link #ERASED} leave open whether a write took effect. */
public enum ErrorCode {
    INVALID_INPUT(1, 400, false),
    INVALID_TOKEN(2, 400, false),
    UNKNOWN_STREAM(3, 404, false),
    UNKNOWN_KEY_NAME(4, 404, false),
    UNKNOWN_DECISION(5, 404, false),
    NOT_FOUND(6, 404, false),
    TOO_LARGE(7, 413, false),
    IDENTITY_CONFLICT(8, 422, false),
    OVERLOADED(9, 429, true),
    /** This replica does not own the partition. Clients retry elsewhere and report {@link #NO_QUORUM} on timeout. */
    NOT_OWNER(10, 503, true),
    /** The connection's shard holds no replica of the partition. Clients reconnect. */
    WRONG_SHARD(11, 503, true),
    NO_QUORUM(12, 503, true),
    POSITION_NOT_REACHED(13, 503, true),
    OUTCOME_UNKNOWN(14, 504, true),
    /** The other side has another protocol version or belongs to another cluster. */
    INCOMPATIBLE(15, 400, false),
    /** The credential is missing, unknown or revoked. */
    UNAUTHENTICATED(30, 401, false),
    /** The credential lacks a role. */
    FORBIDDEN(31, 403, false),

    /** The cluster was restored from a backup, and no operator has accepted the lost interval yet. */
    RESTORE_NOT_ACCEPTED(40, 409, false),
    /** The decision reads an aggregate that was added to a live schema, and whose window is not covered yet. */
    AGGREGATE_INCOMPLETE(50, 409, true),
    /** The next page of the outcome feed would skip outcomes that have expired. The client reports it, and no node. */
    OUTCOMES_EXPIRED(53, 410, false),
    /** A decision with {@code if_missing: reject_event} has taken the event's identity. No attempt of the append takes effect. */
    EVENT_REJECTED(54, 422, false),
    /** The decision needs the archive, which is absent or behind. Nothing was decided. */
    ARCHIVE_UNAVAILABLE(60, 503, true),
    /** The primary key has been erased. An earlier attempt of a write may have taken effect, and no later one does. */
    ERASED(61, 410, false),

    /** The Java client has been closed. No node sends it. */
    CLIENT_CLOSED(51, 503, false),
    /** The thread in a blocking call of the Java client was interrupted. No node sends it. */
    INTERRUPTED(52, 503, false);

    private final int wireCode;
    private final int httpStatus;
    private final boolean retryable;

    ErrorCode(int wireCode, int httpStatus, boolean retryable) {
        this.wireCode = wireCode;
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    public static ErrorCode fromWireCode(int wireCode) {
        ErrorCode code = findByWireCode(wireCode);
        if (code == null) {
            throw new MalformedDataException("unknown error code %s".formatted(wireCode));
        }
        return code;
    }

    /** Returns null for a code of a later release. */
    public static @Nullable ErrorCode findByWireCode(int wireCode) {
        for (ErrorCode code : values()) {
            if (code.wireCode == wireCode) {
                return code;
            }
        }
        return null;
    }

    public int getWireCode() {
        return wireCode;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns whether the same request can succeed later, with no change by the caller or an operator. */
    public boolean isRetryable() {
        return retryable;
    }

    /** Returns whether a client retries within one call, because the cause normally ends within its timeout. */
    public boolean isTransient() {
        return retryable && this != AGGREGATE_INCOMPLETE && this != ARCHIVE_UNAVAILABLE;
    }

    /** Returns whether it proves that no attempt with this payload has taken effect or ever will, also one without an answer. */
    public boolean excludesEveryAttempt() {
        return this == IDENTITY_CONFLICT || this == EVENT_REJECTED;
    }

    /** Returns whether only the Java client reports this code. */
    public boolean isClientSide() {
        return this == CLIENT_CLOSED || this == INTERRUPTED;
    }

    /** Returns whether a later version of the schema may accept a request that has been refused with this code. */
    public boolean dependsOnSchema() {
        return this == INVALID_INPUT
                || this == UNKNOWN_STREAM
                || this == UNKNOWN_KEY_NAME
                || this == UNKNOWN_DECISION
                || this == FORBIDDEN;
    }

    /** Returns the name used in JSON and in the docs, such as {@code no_quorum}. */
    public String getExternalName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
