package com.nivaro.velocity.storage.wal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;

/** Group commit with no linger: each write holds whatever the shards submitted during the previous one. */
final class CommitLoop {
    private static final int QUEUE_CAPACITY = 4096;
    private static final int TARGET_GROUP_BYTES = 4 << 20;

    /** Consecutive records of one shard. */
    record Batch(ShardLog shard, List<WalRecord> records, long storedBytes, long lastSequence) {}

    private final Queue<Batch> queue = new MpscArrayQueue<>(QUEUE_CAPACITY);
    private final GroupWriter writer;
    private final List<WalRecord> groupRecords = new ArrayList<>();
    private final List<Batch> groupBatches = new ArrayList<>();
    private volatile @Nullable Thread parkedThread;
    private volatile boolean stopping;

    CommitLoop(GroupWriter writer) {
        this.writer = writer;
    }

    /** Returns false if the queue is full. Thread-safe. */
    boolean offerBatch(Batch batch) {
        boolean accepted = queue.offer(batch);
        LockSupport.unpark(parkedThread);
        return accepted;
    }

    /** Makes {@link #runLoop} return once the queue is empty. Thread-safe. */
    void requestStop() {
        stopping = true;
        LockSupport.unpark(parkedThread);
    }

    /** Makes an idle loop check {@link GroupWriter#isSwitchDue}. Thread-safe. */
    void wakeLoop() {
        LockSupport.unpark(parkedThread);
    }

    void runLoop() throws IOException {
        while (!stopping || !queue.isEmpty()) {
            if (queue.isEmpty() && !writer.isSwitchDue()) {
                parkedThread = Thread.currentThread();
                if (queue.isEmpty() && !stopping) {
                    LockSupport.park(this);
                }
                parkedThread = null;
            } else {
                commitGroup();
            }
        }
    }

    private void commitGroup() throws IOException {
        long groupBytes = 0;
        Batch batch;
        while (groupBytes < TARGET_GROUP_BYTES && (batch = queue.poll()) != null) {
            groupBatches.add(batch);
            groupRecords.addAll(batch.records());
            groupBytes += batch.storedBytes();
        }
        writer.writeGroup(groupRecords);
        // Newest first, so that each shard is woken once, with its highest sequence.
        for (Batch written : groupBatches.reversed()) {
            written.shard().reportDurable(written.lastSequence());
        }
        groupBatches.clear();
        groupRecords.clear();
    }
}
