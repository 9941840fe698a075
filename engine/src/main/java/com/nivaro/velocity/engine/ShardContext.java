package com.nivaro.velocity.engine;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.util.SplittableRandom;

/** What the replicas of one shard share. */
record ShardContext(
        ShardConfig config,
        LayoutHolder layoutHolder,
        SchemaHolder schemas,
        BackfillPacer backfillPacer,
        ShardHost host,
        PeerMessenger messenger,
        ClockSampler clockSampler,
        SourceProofRounds sourceProofRounds,
        SplittableRandom random) {
    ClusterClock clock() {
        return clockSampler.getClock();
    }

    ClusterLayout getLayout() {
        return layoutHolder.getLayout();
    }

    /** Reads a partition number from another node's message. */
    int readPartition(ByteReader reader) {
        int partition = reader.readVarInt();
        if (partition >= getLayout().getPartitionCount()) {
            throw new MalformedDataException("partition=%d does not exist".formatted(partition));
        }
        return partition;
    }
}
