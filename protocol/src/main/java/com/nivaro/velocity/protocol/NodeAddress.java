package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * A member of the cluster.
 *
 * @param id a positive number
 * @param port the binary protocol's port, for clients and for other nodes
 */
public record NodeAddress(int id, String zone, String host, int port) {
    public static final int NO_NODE = 0;

    public static NodeAddress read(ByteReader reader) {
        return new NodeAddress(reader.readVarInt(), reader.readString(), reader.readString(), reader.readVarInt());
    }

    public void write(ByteWriter writer) {
        writer.writeVarLong(id).writeString(zone).writeString(host).writeVarLong(port);
    }
}
