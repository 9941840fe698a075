package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Frames messages to partition replicas on any node, this one included. One message is open at a time. */
public final class PeerMessenger {
    private final ShardConfig config;
    private final LayoutHolder layoutHolder;
    private final ShardHost host;
    private ByteWriter openWriter = new ByteWriter(0);
    private int openPrefixOffset;

    public PeerMessenger(ShardConfig config, LayoutHolder layoutHolder, ShardHost host) {
        this.layoutHolder = layoutHolder;
        this.config = config;
        this.host = host;
    }

    /** Starts a message and returns the writer for its body, which ends with {@link #endMessage}. */
    public ByteWriter beginMessage(PeerMessageType type, int nodeId, int partition) {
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

    public boolean isWritable(int nodeId) {
        return nodeId == config.nodeId() || host.isWritable(nodeId);
    }

    public boolean isConnected(int nodeId) {
        return nodeId == config.nodeId() || (host.isWritable(nodeId) && host.isReachable(nodeId));
    }

    private ByteWriter beginFrame(PeerMessageType type, int fromNodeId, int toNodeId, int partition) {
        openWriter = toNodeId == config.nodeId()
                ? host.getShardBuffer(layoutHolder.getLayout().getShardIndex(partition, toNodeId, config.shardCount()))
                : host.getPeerBuffer(toNodeId);
        openPrefixOffset = openWriter.beginLengthPrefix();
        return openWriter.writeByte(type.code).writeVarLong(fromNodeId).writeVarLong(partition);
    }
}
