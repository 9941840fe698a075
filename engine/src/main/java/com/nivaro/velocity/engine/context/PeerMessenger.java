package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.function.Consumer;

/** Frames messages to partition replicas on any node, this one included. One message is open at a time. */
public final class PeerMessenger {
    private final ShardConfig config;
    private final LayoutHolder layoutHolder;
    private final ShardHost host;
    private ByteWriter openWriter = new ByteWriter(0);
    private int openPrefixOffset;
    private List<Integer> suspectedNodeIds = List.of();

    /** One bit for each node id modulo 64. A collision only adds heartbeats. */
    private long replicationTrafficBits;

    public PeerMessenger(ShardConfig config, LayoutHolder layoutHolder, ShardHost host) {
        this.layoutHolder = layoutHolder;
        this.config = config;
        this.host = host;
    }

    /** Starts a message and returns the writer for its body, which ends with {@link #endMessage}. */
    public ByteWriter beginMessage(PeerMessageType type, int nodeId, int partition) {
        if (type == PeerMessageType.REPLICATION || type == PeerMessageType.FORWARDED_WRITES) {
            replicationTrafficBits |= 1L << nodeId;
        }
        return beginFrame(type, config.nodeId(), nodeId, partition);
    }

    public void endMessage() {
        openWriter.endLengthPrefix(openPrefixOffset);
    }

    /** Sends the rest of {@code body} as a message from {@code fromNodeId}. */
    public void sendMessage(PeerMessageType type, int fromNodeId, int toNodeId, int partition, ByteReader body) {
        beginFrame(type, fromNodeId, toNodeId, partition)
                .writeBytes(body.getArray(), body.getOffset(), body.getRemaining());
        endMessage();
    }

    /** Sends a message to every shard of {@code nodeId}, each of which must start with {@link #acceptBroadcast}. */
    public void broadcastMessage(PeerMessageType type, int nodeId, Consumer<ByteWriter> bodyEncoder) {
        if (nodeId != config.nodeId()) {
            bodyEncoder.accept(beginMessage(type, nodeId, 0).writeBoolean(false));
            endMessage();
            return;
        }
        for (int shardIndex = 0; shardIndex < config.shardCount(); shardIndex++) {
            bodyEncoder.accept(
                    beginFrame(type, nodeId, host.getShardBuffer(shardIndex), 0).writeBoolean(true));
            endMessage();
        }
    }

    /** Advances to the body of a broadcast. The shard at which it has entered this node copies it to the others. */
    public void acceptBroadcast(PeerMessageType type, int fromNodeId, ByteReader frame) {
        boolean isCopy = frame.readBoolean();
        for (int shardIndex = 0; !isCopy && shardIndex < config.shardCount(); shardIndex++) {
            if (shardIndex != config.shardIndex()) {
                beginFrame(type, fromNodeId, host.getShardBuffer(shardIndex), 0)
                        .writeBoolean(true)
                        .writeBytes(frame.getArray(), frame.getOffset(), frame.getRemaining());
                endMessage();
            }
        }
    }

    public boolean isWritable(int nodeId) {
        return nodeId == config.nodeId() || host.isWritable(nodeId);
    }

    /** Returns whether a replica has written to {@code nodeId} since the last call for that node. */
    public boolean takeReplicationTraffic(int nodeId) {
        boolean hasTraffic = (replicationTrafficBits & 1L << nodeId) != 0;
        replicationTrafficBits &= ~(1L << nodeId);
        return hasTraffic;
    }

    /** Returns whether the reply of {@code nodeId} to a heartbeat of this shard is overdue. */
    public boolean isSuspected(int nodeId) {
        return !suspectedNodeIds.isEmpty() && suspectedNodeIds.contains(nodeId);
    }

    /** Returns whether {@code nodeIds} differs from the previous value. */
    public boolean setSuspectedNodeIds(List<Integer> nodeIds) {
        boolean hasChanged = !nodeIds.equals(suspectedNodeIds);
        suspectedNodeIds = nodeIds;
        return hasChanged;
    }

    public boolean isConnected(int nodeId) {
        return nodeId == config.nodeId() || (host.isWritable(nodeId) && host.isReachable(nodeId));
    }

    private ByteWriter beginFrame(PeerMessageType type, int fromNodeId, int toNodeId, int partition) {
        ByteWriter writer = toNodeId == config.nodeId()
                ? host.getShardBuffer(layoutHolder.getLayout().getShardIndex(partition, toNodeId, config.shardCount()))
                : host.getPeerBuffer(toNodeId);
        return beginFrame(type, fromNodeId, writer, partition);
    }

    private ByteWriter beginFrame(PeerMessageType type, int fromNodeId, ByteWriter writer, int partition) {
        openWriter = writer;
        openPrefixOffset = openWriter.beginLengthPrefix();
        return openWriter.writeByte(type.code).writeVarLong(fromNodeId).writeVarLong(partition);
    }
}
