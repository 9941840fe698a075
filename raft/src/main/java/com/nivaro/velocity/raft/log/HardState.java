package com.nivaro.velocity.raft.log;

import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * What a replica stores beside its entries.
 *
 * @param votedFor the node that got this replica's vote in {@code epoch}, or {@code NO_NODE}
 * @param isLost whether the disk was found empty or damaged and the replica has not been verified since
 * @param certificate what the replica received in {@code Suspension}, or {@link #NO_CERTIFICATE}
 */
public record HardState(long epoch, int votedFor, boolean isLost, long certificate) {
    public static final long NO_CERTIFICATE = 0;

    /** Version 1 has no certificate. */
    private static final int FORMAT_VERSION = 2;

    public HardState(long epoch, int votedFor, boolean isLost) {
        this(epoch, votedFor, isLost, NO_CERTIFICATE);
    }

    public static HardState decode(byte[] encoded) {
        if (encoded.length == 0) {
            return new HardState(0, NodeAddress.NO_NODE, true);
        }
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new MalformedDataException("hard state version=%s is not supported".formatted(version));
        }
        HardState state = new HardState(
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readBoolean(),
                version == 1 ? NO_CERTIFICATE : reader.readLong());
        reader.requireEnd();
        return state;
    }

    /** Returns the state in a later epoch, in which the replica has not voted. */
    public HardState withEpoch(long newEpoch) {
        return new HardState(newEpoch, NodeAddress.NO_NODE, isLost, certificate);
    }

    public HardState withCertificate(long newCertificate) {
        return new HardState(epoch, votedFor, isLost, newCertificate);
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarLong(epoch)
                .writeVarLong(votedFor)
                .writeBoolean(isLost)
                .writeLong(certificate)
                .toByteArray();
    }
}
