package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.aggregate.WindowProbes;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.schema.Schema;

/** The replicated state of one partition, by responsibility. */
public record PartitionComponents(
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
        ArchiveProgress archive,
        ArchivedDecisions archivedDecisions,
        Erasures erasures,
        PartitionLineage lineage)
        implements AutoCloseable {

    public static PartitionComponents createEmpty(Schema schema, int partition, int partitionCount, long hashSeed) {
        StateDigest digest = new StateDigest();
        WindowInputLog inputLog = new WindowInputLog(digest);
        PartitionLineage lineage = new PartitionLineage();
        PartitionWindows windows = new PartitionWindows(
                schema,
                partitionCount,
                hashSeed,
                inputLog,
                () -> lineage.getEpochs().isRecording());
        RecentRecords records = new RecentRecords(hashSeed, digest);
        ApplyProgress progress = new ApplyProgress();
        digest.setWindows(new WindowProbes(windows, progress::getLogTime));
        Erasures erasures = new Erasures(partition, partitionCount);
        windows.setTombstoneSource(erasures::getTombstones);
        return new PartitionComponents(
                progress,
                digest,
                records,
                windows,
                inputLog,
                new Outbox(partition, partitionCount, schema.getRevision(), records::putLocalRecord),
                new Inbox(partition, partitionCount, windows),
                new OutcomeFeed(schema.getStreams().size(), records),
                new KeyStateUpdates(),
                new RestoreGuard(),
                new ArchiveProgress(),
                new ArchivedDecisions(),
                erasures,
                lineage);
    }

    public Schema getSchema() {
        return windows.getSchema();
    }

    /** Returns whether the outcomes of {@code decision} need the archive. An offline run has none, and can lose nothing. */
    public boolean waitsForArchive(DecisionDefinition decision) {
        return decision.isArchived() && windows().findOfflineOutput() == null;
    }

    /** Gives every component the shape of a later revision of the schema. */
    public void changeSchema(Schema next) {
        windows.changeSchema(next);
        outbox.setSchemaVersion(next.getRevision());
        feed.setStreamCount(next.getStreams().size());
    }

    /** Adds the records and window inputs of the applied commands to the digest and to the next checkpoint. */
    public void flushOutput() {
        records.flushRecords();
        inputLog.flushInputs(progress.getLogTime());
    }

    @Override
    public void close() {
        records.close();
        windows.close();
        inputLog.close();
        outbox.close();
    }
}
