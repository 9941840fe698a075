package com.nivaro.velocity.server.security;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;

/** Declares what each frame type requires, and where its body names the stream. */
public final class FrameAccess {
    /** The request names no stream, and so needs its role on all of them. */
    static final int NO_STREAM = Integer.MAX_VALUE;

    private FrameAccess() {}

    public static Access getAccess(FrameType type) {
        return switch (type) {
            case PING -> Access.AUTHENTICATED;
            case MARK_HISTORY -> Access.WRITE_ANY_STREAM;
            case APPEND -> Access.APPEND_TO_STREAM;
            case BIND, DECIDE -> Access.DECIDE_ON_STREAM;
            case READ_AGGREGATES, READ_EVENT, READ_STATE, READ_OUTCOME_FEED -> Access.READ_STREAM;
            case READ_OUTCOME -> Access.READ_STREAM_OUTCOME;
            // Idempotency keys are shared by all streams, and a binding tells only that one is in use.
            case READ_BINDING -> Access.READ_ANY_STREAM_OUTCOME;
            case STATUS, READ_METADATA, READ_SCHEMA_PROGRESS -> Access.READ_ANY_STREAM;
            default -> Access.ADMINISTER_CLUSTER;
        };
    }

    /** Reads the body of a request whose access {@link Access#isPerStream} up to its stream id. */
    static int readStreamId(FrameType type, Access access, ByteReader body) {
        if (access == Access.READ_STREAM || access == Access.READ_STREAM_OUTCOME) {
            ReadBounds.skip(body);
        }
        if (type == FrameType.READ_OUTCOME) {
            PackedText.skip(body);
            return body.hasRemaining() ? body.readVarInt() : NO_STREAM;
        }
        return body.readVarInt();
    }
}
