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
        RestoreGuard restoreGuard,
        PartitionLineage lineage)
        implements AutoCloseable {

    static PartitionComponents createEmpty(Schema schema, int partition, int partitionCount, long hashSeed) {
        StateDigest digest = new StateDigest(partition);
        WindowInputLog inputLog = new WindowInputLog();
        PartitionWindows windows = new PartitionWindows(schema, partitionCount, hashSeed, inputLog, digest);
        return new PartitionComponents(
                new ApplyProgress(),
                digest,
                new RecentRecords(hashSeed, digest),
                windows,
                inputLog,
                new Outbox(partition, partitionCount, schema.getRevision()),
                new Inbox(partition, partitionCount, windows),
                new OutcomeFeed(schema.getStreams().size()),
                new KeyStateUpdates(),
                new RestoreGuard(),
                new PartitionLineage());
    }

    Schema getSchema() {
        return windows.getSchema();
    }

    /** Gives every component the shape of a later revision of the schema. */
    void changeSchema(Schema next) {
        windows.changeSchema(next);
        outbox.setSchemaVersion(next.getRevision());
        feed.setStreamCount(next.getStreams().size());
    }

    @Override
    public void close() {
        records.close();
        windows.close();
    }
}
