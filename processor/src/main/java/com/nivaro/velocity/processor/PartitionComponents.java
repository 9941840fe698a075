package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;

/** The replicated state of one partition, by responsibility. */
record PartitionComponents(
        ApplyProgress progress,
        StateDigest digest,
        RecentRecords records,
        PartitionWindows windows,
        WindowInputLog inputLog,
        Outbox outbox,
        Inbox inbox,
        OutcomeFeed feed,
        KeyStateUpdates stateUpdates,
        RestoreGuard restoreGuard)
        implements AutoCloseable {

    static PartitionComponents createEmpty(Schema schema, int partition, int partitionCount, long hashSeed) {
        StateDigest digest = new StateDigest(partition);
        WindowInputLog inputLog = new WindowInputLog(schema.getVersion());
        PartitionWindows windows = new PartitionWindows(schema, hashSeed, inputLog, digest);
        return new PartitionComponents(
                new ApplyProgress(),
                digest,
                new RecentRecords(hashSeed, digest),
                windows,
                inputLog,
                new Outbox(partition, partitionCount, schema.getVersion()),
                new Inbox(partition, partitionCount, schema.getVersion(), windows),
                new OutcomeFeed(schema.getStreams().size()),
                new KeyStateUpdates(),
                new RestoreGuard());
    }

    @Override
    public void close() {
        records.close();
        windows.close();
    }
}
