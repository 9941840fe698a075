package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The first byte after a frame's length. Bodies are in {@code docs/internals/protocol.md}. */
public enum FrameType {
    HELLO(1),
    WELCOME(2),
    OWNER_CHANGED(3),
    RESPONSE(4),
    APPEND(10),
    BIND(11),
    DECIDE(12),
    CHECKED_DECIDE(13),
    FENCE_DECISIONS(14),
    READ_AGGREGATES(20),
    READ_EVENT(21),
    READ_BINDING(22),
    READ_OUTCOME(23),
    READ_OUTCOME_FEED(24),
    READ_STATE(65),
    PING(30),
    STATUS(31),
    CHECKPOINT(32),
    ACCEPT_DATA_LOSS(33),

    METADATA_COMMAND(45),
    READ_METADATA(46),
    LAYOUT_CHANGED(47),

    SCHEMA_CHANGED(85),
    READ_SCHEMA_PROGRESS(86),

    BACKUP_STEP(75),
    MARK_HISTORY(77),
    ACCEPT_RESTORE(76),
    CLOCK(5);

    private static final @Nullable FrameType[] BY_CODE = new FrameType[256];

    static {
        for (FrameType type : values()) {
            BY_CODE[type.code] = type;
        }
    }

    private final int code;

    FrameType(int code) {
        this.code = code;
    }

    public static FrameType read(ByteReader reader) {
        int code = reader.readByte();
        FrameType type = BY_CODE[code];
        if (type == null) {
            throw new MalformedDataException("unknown frame type %s".formatted(code));
        }
        return type;
    }

    /** Returns null for a type of a later release. */
    public static @Nullable FrameType readIfKnown(ByteReader reader) {
        return BY_CODE[reader.readByte()];
    }

    /** Returns whether a follower passes a request of this type to the owner, and then answers it itself. */
    public boolean isForwardable() {
        return this == APPEND || this == BIND || isDecision();
    }

    /** Returns whether this is the second step of a decision. */
    public boolean isDecision() {
        return this == DECIDE || this == CHECKED_DECIDE;
    }

    /** Returns whether {@code frame}, which is not empty and is not advanced, has this type. */
    public boolean isTypeOf(ByteReader frame) {
        return (frame.getArray()[frame.getOffset()] & 0xFF) == code;
    }

    /** Starts a frame of this type and returns the offset to pass to {@link ByteWriter#endLengthPrefix}. */
    public int beginFrame(ByteWriter writer) {
        int prefixOffset = writer.beginLengthPrefix();
        writer.writeByte(code);
        return prefixOffset;
    }
}
