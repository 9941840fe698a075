package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.context.PeerMessageType;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.feature.SecondaryKeyQuery;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Collects a shard's queries for secondary keys, and sends those of one poll for one partition as one message. A {@link
 * PeerMessageType#KEY_QUERIES} has a {@code var} partition of the sending shard, to which replies are addressed, the {@code
 * u8} number of zones that were tried before, and {@link KeyQuery}s.
 */
final class KeyQueries {
    private static final int MAX_MESSAGE_BYTES = 32 * 1024;

    private final ShardContext context;
    private final @Nullable ByteWriter[] messagesByPartition;
    private final IntArrayList openPartitions = new IntArrayList();

    /** The partition of the last call. */
    private int ownPartition;

    KeyQueries(ShardContext context) {
        this.context = context;
        messagesByPartition = new ByteWriter[context.getLayout().getPartitionCount()];
    }

    void addQuery(FeatureCall call, int slot, ByteWriter keyValue) {
        int partition =
                ClusterLayout.findPartition(keyValue.getArray(), 0, keyValue.getSize(), messagesByPartition.length);
        ByteWriter message = messagesByPartition[partition];
        if (message == null) {
            message = new ByteWriter();
            messagesByPartition[partition] = message;
        }
        if (message.isEmpty()) {
            openPartitions.addInt(partition);
        }
        KeyQuery.writeHeader(call.id, slot, call.partition, message);
        SecondaryKeyQuery.write(
                call.set.getStreamId(),
                call.set.getKey(slot).index(),
                keyValue.getArray(),
                keyValue.getSize(),
                message);
        ownPartition = call.partition;
        if (message.getSize() >= MAX_MESSAGE_BYTES) {
            sendMessages();
        }
    }

    /** A query that reaches no replica is lost, and its call ends at its timeout. */
    void sendMessages() {
        for (int index = 0; index < openPartitions.size(); index++) {
            int partition = openPartitions.getInt(index);
            ByteWriter message = Objects.requireNonNull(messagesByPartition[partition]);
            trySendQueries(partition, 0, new ByteReader(message.getArray(), 0, message.getSize()));
            message.clear();
        }
        openPartitions.clear();
    }

    /**
     * Sends {@code queries}, which is not advanced, to a replica of {@code partition}. It tries the zones in turn from this
     * node's own, and skips the first {@code triedZoneCount}. Returns false if no other is connected.
     */
    boolean trySendQueries(int partition, int triedZoneCount, ByteReader queries) {
        ClusterLayout layout = context.getLayout();
        int ownNodeId = context.config().nodeId();
        int ownZoneIndex = layout.findNode(ownNodeId) == null ? 0 : layout.getZoneIndex(ownNodeId);
        List<NodeAddress> replicas = layout.getReplicas(partition);
        for (int count = triedZoneCount; count < replicas.size(); count++) {
            int nodeId = replicas.get((ownZoneIndex + count) % replicas.size()).id();
            if (context.messenger().isConnected(nodeId)) {
                context.messenger()
                        .beginMessage(PeerMessageType.KEY_QUERIES, nodeId, partition)
                        .writeVarLong(ownPartition)
                        .writeByte(count)
                        .writeBytes(queries.getArray(), queries.getOffset(), queries.getRemaining());
                context.messenger().endMessage();
                return true;
            }
        }
        return false;
    }
}
