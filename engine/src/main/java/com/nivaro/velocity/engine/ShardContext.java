package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.NodeAddress;
import java.util.List;
import java.util.SplittableRandom;

/** What the replicas of one shard share. */
record ShardContext(
        ShardConfig config,
        ShardHost host,
        PeerMessenger messenger,
        ClusterClock clock,
        SourceProofRounds sourceProofRounds,
        SplittableRandom random) {
    ClusterLayout getLayout() {
        return config.layout();
    }

    /** Reads a partition number from another node's message. */
    int readPartition(ByteReader reader) {
        int partition = reader.readVarInt();
        if (partition >= getLayout().getPartitionCount()) {
            throw new MalformedDataException("partition=%d does not exist".formatted(partition));
        }
        return partition;
    }

    /** Returns the zone index of {@code nodeId} if it holds {@code partition}, and -1 otherwise. */
    int findReplicaIndex(int partition, int nodeId) {
        List<NodeAddress> replicas = getLayout().getReplicas(partition);
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).id() == nodeId) {
                return index;
            }
        }
        return -1;
    }
}
