package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A request of {@link ClusterCreation} or {@link RestoredMap}, which follows the {@code FOUNDING} HELLO. An empty node
 * answers the former with its {@code incarnation}. A node with a map refuses both with {@code IDENTITY_CONFLICT}.
 *
 * @param incarnation what the node has answered to {@code INSPECT}, so that a delayed step cannot reach a later process;
 *     in a restore, the ballot
 * @param proposal that of {@code ACCEPT}, and otherwise null
 */
public record BootstrapStep(
        Kind kind, long incarnation, @Nullable IdProposal proposal) {
    public BootstrapStep(Kind kind, long incarnation) {
        this(kind, incarnation, null);
    }

    /** The steps of a creation in order, and those of a restore, which are answered with a {@link RestoreReply}. */
    public enum Kind {
        INSPECT('I'),

        /** Is answered with the node's wall clock instead of its incarnation. */
        READ_CLOCK('T'),

        PREPARE('P'),
        COMMIT('C'),
        /** Reads the {@link RestoreLock}. */
        QUERY('Q'),
        PROMISE('B'),
        ACCEPT('A'),
        /** Reports that a quorum has accepted the proposal of the ballot. */
        LOCK('L');

        private final char code;

        Kind(char code) {
            this.code = code;
        }
    }

    /** The state of a node that has no map, sent as the constant's {@code code}. */
    enum RestoreAnswer {
        NOT_RESTORED(0),
        RESTORED(1),
        /** Another node holds the lock, or this one has a map, or has run and has not been restored since. */
        REFUSED(2),
        /** Restored, and it has or may have run under the same configured cluster id. */
        RESTORED_AGAIN(3);

        final long code;

        RestoreAnswer(long code) {
            this.code = code;
        }

        static RestoreAnswer fromCode(long code) {
            return Arrays.stream(values())
                    .filter(answer -> answer.code == code)
                    .findFirst()
                    .orElse(REFUSED);
        }
    }

    boolean belongsToRestore() {
        return kind == Kind.QUERY || kind == Kind.PROMISE || kind == Kind.ACCEPT || kind == Kind.LOCK;
    }

    public static BootstrapStep read(ByteReader reader) {
        int code = reader.readByte();
        for (Kind kind : Kind.values()) {
            if (kind.code == code) {
                return new BootstrapStep(
                        kind, reader.readLong(), kind == Kind.ACCEPT ? IdProposal.readOptional(reader) : null);
            }
        }
        throw new MalformedDataException("founding step code=%s is unknown".formatted(code));
    }

    public void write(ByteWriter writer) {
        writer.writeByte(kind.code).writeLong(incarnation);
        if (kind == Kind.ACCEPT) {
            IdProposal.writeOptional(writer, proposal);
        }
    }
}
