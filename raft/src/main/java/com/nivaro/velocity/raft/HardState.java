package com.nivaro.velocity.raft;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.NodeAddress;

/**
 * What a replica stores beside its entries.
 *
 * @param votedFor the node that got this replica's vote in {@code epoch}, or {@code NO_NODE}
 * @param isLost whether the disk was found empty or damaged and the replica has not been verified since
 * @param certificate what the replica received in {@link Suspension}, or {@link #NO_CERTIFICATE}
 */
record HardState(long epoch, int votedFor, boolean isLost, long certificate) {
    static final long NO_CERTIFICATE = 0;

    /** Version 1 has no certificate. */
    private static final int FORMAT_VERSION = 2;

    HardState(long epoch, int votedFor, boolean isLost) {
        this(epoch, votedFor, isLost, NO_CERTIFICATE);
    }

    static HardState decode(byte[] encoded) {
        if (encoded.length == 0) {
            return new HardState(0, NodeAddress.NO_NODE, true);
        }
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new MalformedDataException("hard state version=%d is not supported".formatted(version));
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
    HardState withEpoch(long newEpoch) {
        return new HardState(newEpoch, NodeAddress.NO_NODE, isLost, certificate);
    }

    HardState withCertificate(long newCertificate) {
        return new HardState(epoch, votedFor, isLost, newCertificate);
    }

    byte[] encode() {
        return new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarLong(epoch)
                .writeVarLong(votedFor)
                .writeBoolean(isLost)
                .writeLong(certificate)
                .toByteArray();
    }
}
