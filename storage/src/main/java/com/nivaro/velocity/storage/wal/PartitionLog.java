package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogStorage;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One partition's view of the shared log. Confined to the shard's thread. */
final class PartitionLog implements LogStorage {
    private final int partition;
    private final PartitionIndex index;
    private final ShardLog shard;
    private final MarkerFile marker;
    private final EntryReader reader;
    private final Executor shardExecutor;

    /** Unlike {@link #index}, this includes the writes that are not durable yet. */
    private final EpochHistory epochs;

    PartitionLog(
            int partition,
            PartitionIndex index,
            ShardLog shard,
            MarkerFile marker,
            EntryReader reader,
            Executor shardExecutor) {
        this.partition = partition;
        this.index = index;
        this.shard = shard;
        this.marker = marker;
        this.reader = reader;
        this.shardExecutor = shardExecutor;
        epochs = index.copyEpochs();
    }

    @Override
    public long appendEntry(LogEntry entry) {
        epochs.truncateAfter(entry.index() - 1);
        long previousEpoch = epochs.getLastEpoch();
        epochs.appendEpoch(entry.epoch());
        return shard.addRecord(new WalRecord(
                WalRecord.ENTRY, partition, entry.index(), entry.epoch(), previousEpoch, entry.payload()));
    }

    @Override
    public long saveHardState(byte[] hardState) {
        return shard.addRecord(WalRecord.createHardState(partition, hardState.clone()));
    }

    @Override
    public long resetLog(long checkpointIndex, long epoch) {
        epochs.restartAt(checkpointIndex, epoch);
        index.releaseEntries(checkpointIndex, checkpointIndex + 1);
        return shard.addRecord(WalRecord.createEndPosition(partition, checkpointIndex, epoch));
    }

    @Override
    public void setVerified(boolean verified) {
        marker.setVerified(partition, verified);
    }

    @Override
    public void setSuspended(int peerId) {
        marker.setSuspended(partition, peerId);
    }

    @Override
    public void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        reader.readEntries(
                partition,
                index,
                firstIndex,
                maxBytes,
                entries -> shardExecutor.execute(() -> callback.accept(dropReplacedEntries(entries))));
    }

    @Override
    public void releaseEntries(long checkpointIndex, long peerNeededIndex) {
        index.releaseEntries(checkpointIndex, peerNeededIndex);
    }

    private List<LogEntry> dropReplacedEntries(List<LogEntry> entries) {
        return entries.stream()
                .takeWhile(entry -> epochs.contains(entry.index(), entry.epoch()))
                .toList();
    }
}
