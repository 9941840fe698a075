package com.nivaro.velocity.storage.wal;

import com.nivaro.velocity.raft.log.LogStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

/** One shard's access to the write-ahead log. It collects the writes of the shard's partitions into batches. */
public final class ShardLog {
    private record Deletion(long sequence, Runnable callback) {}

    private final WriteAheadLog log;
    private final Executor shardExecutor;
    private final Runnable durabilityListener;
    private final List<PartitionIndex> indexes = new ArrayList<>();
    private final Queue<Deletion> deletions = new ArrayDeque<>();
    private List<WalRecord> openRecords = new ArrayList<>();
    private long openBytes;
    private long lastSequence;
    private long submittedSequence;
    private volatile long durableSequence;

    ShardLog(WriteAheadLog log, Executor shardExecutor, Runnable durabilityListener) {
        this.log = log;
        this.shardExecutor = shardExecutor;
        this.durabilityListener = durabilityListener;
    }

    /** Returns the log of {@code partition}. Call it once for each, on the shard's thread or before that starts. */
    public LogStorage openPartition(int partition) {
        PartitionIndex index = log.getIndex(partition);
        indexes.add(index);
        return new PartitionLog(partition, index, this, log.getMarker(), log.getReader(), shardExecutor);
    }

    /** Discards the log of a replica that writes no more. Once {@code callback} runs, it can be created again. */
    public void deletePartition(int partition, Runnable callback) {
        indexes.remove(log.getIndex(partition));
        log.getMarker().setVerified(partition, false);
        deletions.add(new Deletion(addRecord(WalRecord.createRemoval(partition)), callback));
    }

    /** Hands the writes since the last call to the writer thread. If its queue is full, they stay for the next call. */
    public void submitBatch() {
        while (!deletions.isEmpty() && deletions.element().sequence() <= durableSequence) {
            shardExecutor.execute(deletions.remove().callback());
        }
        if (!openRecords.isEmpty()
                && log.getCommitLoop().offerBatch(new CommitLoop.Batch(this, openRecords, openBytes, lastSequence))) {
            submittedSequence = lastSequence;
            openRecords = new ArrayList<>();
            openBytes = 0;
        }
    }

    public long getDurableSequence() {
        return durableSequence;
    }

    public long getSubmittedSequence() {
        return submittedSequence;
    }

    /** Returns the size of the sealed segments that cannot be released until this shard's partitions checkpoint. */
    public long getPinnedBytes() {
        int oldestNumber = indexes.stream()
                .mapToInt(PartitionIndex::findUncheckpointedSegment)
                .min()
                .orElse(PartitionIndex.NO_SEGMENT);
        return log.getSegments().getSealedBytesFrom(oldestNumber);
    }

    long addRecord(WalRecord record) {
        openRecords.add(record);
        openBytes += record.getStoredBytes();
        return ++lastSequence;
    }

    /** Called only by the writer thread. */
    void reportDurable(long sequence) {
        if (sequence > durableSequence) {
            durableSequence = sequence;
            durabilityListener.run();
        }
    }
}
