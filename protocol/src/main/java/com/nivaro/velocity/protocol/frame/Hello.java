package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/** The first frame on every connection. */
public record Hello(Role role, int shardIndex) {
    public static final int PROTOCOL_VERSION = 1;

    /** Messages between nodes change without affecting clients. */
    private static final int PEER_PROTOCOL_VERSION = 5;

    private static final int MAGIC = 0x594C4556;

    /** What the connection carries after this frame. */
    public enum Role {
        CLIENT('C'),
        PEER('P'),
        /** A node that starts asks for the cluster's metadata, which follows in the answer. */
        METADATA_COPY('M'),
        CHECKPOINT_TRANSFER('T'),
        BACKUP('B'),
        /** Between nodes, with {@code Feature.SHARD_HEARTBEATS}. Nothing follows the answer until the process ends. */
        EXIT_WATCH('X'),
        /** {@code velocity cluster init}. A credential may follow, and the answer tells whether it created the cluster. */
        INITIALIZATION('I'),
        /** One step of that command, between nodes. */
        FOUNDING('F');

        private final char code;

        Role(char code) {
            this.code = code;
        }

        private static Role fromCode(int code) {
            for (Role role : values()) {
                if (role.code == code) {
                    return role;
                }
            }
            throw new MalformedDataException("unknown connection role %s".formatted(code));
        }

        private int getVersion() {
            return this == PEER ? PEER_PROTOCOL_VERSION : PROTOCOL_VERSION;
        }
    }

    /** Reads a frame's body, and throws {@link VelocityException} if the sender has another protocol version. */
    public static Hello read(ByteReader reader) {
        if (reader.readInt() != MAGIC) {
            throw new MalformedDataException("the first frame does not belong to the Velocity protocol");
        }
        int version = reader.readVarInt();
        Role role = Role.fromCode(reader.readByte());
        int expectedVersion = role.getVersion();
        if (version != expectedVersion) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "protocol version %s is not supported; this node speaks version %s"
                            .formatted(version, expectedVersion));
        }

        return new Hello(role, reader.readVarInt());
    }

    public void write(ByteWriter writer) {
        writer.writeInt(MAGIC)
                .writeVarLong(role.getVersion())
                .writeByte(role.code)
                .writeVarLong(shardIndex);
    }
}
