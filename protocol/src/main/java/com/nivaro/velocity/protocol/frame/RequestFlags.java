package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;

/** The bits of the flag byte in a request's body. */
public final class RequestFlags {
    // Of APPEND.
    public static final int HAS_TIME = 1;
    public static final int EXCLUDE_CURRENT = 2;
    public static final int HAS_DECISION = 4;
    public static final int HAS_FEATURES = 8;
    public static final int ALL_APPEND_FLAGS = HAS_TIME | EXCLUDE_CURRENT | HAS_DECISION | HAS_FEATURES;

    // Of READ_AGGREGATES.
    public static final int LIST_SOURCES = 1;
    public static final int ALLOW_PARTIAL = 2;

    /**
     * Ends a {@code READ_OUTCOME_FEED} whose client tells its caller of expired outcomes. Release 0.3.0 sends 1 or nothing,
     * and takes any value but 0 for 1.
     */
    public static final int FEED_REPORTS_EXPIRY = 2;

    private RequestFlags() {}

    /** Reads a flag byte, and throws {@link VelocityException} if it has a bit that is not in {@code knownFlags}. */
    public static int readFlags(ByteReader reader, int knownFlags) {
        int flags = reader.readByte();
        if ((flags & ~knownFlags) != 0) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT, "flags=%s has bits that this node does not support".formatted(flags));
        }
        return flags;
    }
}
