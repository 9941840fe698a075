package com.nivaro.velocity.server.network;

import com.nivaro.velocity.engine.Shard;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.FrameType;
import com.nivaro.velocity.protocol.PartitionOwner;
import com.nivaro.velocity.protocol.Welcome;
import com.nivaro.velocity.server.config.NodeConfig;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The clients of one shard. Confined to its thread. */
final class ClientConnections {
    private final NetworkContext context;
    private final Set<ClientConnection> connections = new HashSet<>();
    private final List<ClientConnection> dirtyConnections = new ArrayList<>();

    ClientConnections(NetworkContext context) {
        this.context = context;
    }

    /** Returns the handler for a client that has sent HELLO, and queues its WELCOME. */
    ClientConnection addConnection(Channel channel, FrameBuffer frames, Shard shard) {
        ClientConnection connection = new ClientConnection(channel, frames, shard, dirtyConnections);
        connections.add(connection);
        channel.closeFuture().addListener(closed -> connections.remove(connection));
        NodeConfig config = context.config();
        ByteWriter writer = connection.getResponseBuffer();
        int prefixOffset = FrameType.WELCOME.beginFrame(writer);
        new Welcome(
                        config.nodeId(),
                        config.shardCount(),
                        config.layout(),
                        config.schema().getDescriptor(),
                        shard.getOwners())
                .write(writer);
        writer.endLengthPrefix(prefixOffset);
        return connection;
    }

    int getConnectionCount() {
        return connections.size();
    }

    void announceOwner(PartitionOwner owner) {
        for (ClientConnection connection : connections) {
            ByteWriter writer = connection.getResponseBuffer();
            int prefixOffset = FrameType.OWNER_CHANGED.beginFrame(writer);
            owner.write(writer);
            writer.endLengthPrefix(prefixOffset);
        }
    }

    /** Returns the number of connections that had responses. */
    int flushResponses() {
        int flushedCount = dirtyConnections.size();
        for (ClientConnection connection : dirtyConnections) {
            connection.flushResponses();
        }
        dirtyConnections.clear();
        return flushedCount;
    }

    void closeSlowClients(long nowNanos) {
        connections.stream()
                .filter(connection -> connection.isPausedTooLong(nowNanos))
                .toList()
                .forEach(ClientConnection::closeSlowClient);
    }
}
