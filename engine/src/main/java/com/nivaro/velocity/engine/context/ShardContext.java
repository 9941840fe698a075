package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.engine.host.ShardConfig;
import com.nivaro.velocity.engine.host.ShardHost;
import com.nivaro.velocity.processor.packing.EntryPacker;
import com.nivaro.velocity.processor.packing.EntryUnpacker;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.SplittableRandom;

/** What the replicas of one shard share. */
public record ShardContext(
        ShardConfig config,
        LayoutHolder layoutHolder,
        SchemaHolder schemas,
        BackfillPacer backfillPacer,
        ShardHost host,
        PeerMessenger messenger,
        ClockSampler clockSampler,
        SplittableRandom random,
        EntryPacker packer,
        EntryUnpacker unpacker,
        RecordBudget writeBudget,
        RecordBudget readBudget,
        TimelineIds timelineIds,
        AcceptedLossTracker lossTracker,
        PollSchedule pollSchedule,
        CatchUpBudget catchUpBudget,
        EntryPacer entryPacer) {

    public ShardContext(
            ShardConfig config,
            LayoutHolder layoutHolder,
            SchemaHolder schemas,
            BackfillPacer backfillPacer,
            ShardHost host,
            PeerMessenger messenger,
            ClockSampler clockSampler,
            SplittableRandom random) {
        this(
                config,
                layoutHolder,
                schemas,
                backfillPacer,
                host,
                messenger,
                clockSampler,
                random,
                new EntryPacker(),
                new EntryUnpacker(),
                new RecordBudget(),
                new RecordBudget(),
                new TimelineIds(),
                new AcceptedLossTracker(),
                new PollSchedule(config.layout().getPartitionCount()),
                new CatchUpBudget(),
                new EntryPacer());
    }

    public ClusterClock clock() {
        return clockSampler.getClock();
    }

    public ClusterLayout getLayout() {
        return layoutHolder.getLayout();
    }

    /** Reads a partition number from another node's message. */
    public int readPartition(ByteReader reader) {
        int partition = reader.readVarInt();
        if (partition >= getLayout().getPartitionCount()) {
            throw new MalformedDataException("partition=%s does not exist".formatted(partition));
        }
        return partition;
    }
}
