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
 */
record HardState(long epoch, int votedFor, boolean isLost) {
    private static final int FORMAT_VERSION = 1;

    static HardState decode(byte[] encoded) {
        if (encoded.length == 0) {
            return new HardState(0, NodeAddress.NO_NODE, true);
        }
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException("hard state version=%d is not supported".formatted(version));
        }
        HardState state = new HardState(reader.readVarLong(), reader.readVarInt(), reader.readBoolean());
        reader.requireEnd();
        return state;
    }

    byte[] encode() {
        return new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarLong(epoch)
                .writeVarLong(votedFor)
                .writeBoolean(isLost)
                .toByteArray();
    }
}
