package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * A request of {@link ClusterCreation}, which follows the {@code FOUNDING} HELLO. An empty node answers with its
 * {@code incarnation}. Any other node refuses with {@code IDENTITY_CONFLICT}.
 *
 * @param incarnation what the node has answered to {@code INSPECT}, so that a delayed step cannot reach a later process
 */
public record FoundingStep(Kind kind, long incarnation) {
    /** The steps in order. */
    public enum Kind {
        INSPECT('I'),
        PREPARE('P'),
        COMMIT('C');

        private final char code;

        Kind(char code) {
            this.code = code;
        }
    }

    public static FoundingStep read(ByteReader reader) {
        int code = reader.readByte();
        for (Kind kind : Kind.values()) {
            if (kind.code == code) {
                return new FoundingStep(kind, reader.readLong());
            }
        }
        throw new MalformedDataException("founding step code=%s is unknown".formatted(code));
    }

    public void write(ByteWriter writer) {
        writer.writeByte(kind.code).writeLong(incarnation);
    }
}
