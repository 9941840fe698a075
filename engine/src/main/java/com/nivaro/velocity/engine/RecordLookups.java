package com.nivaro.velocity.engine;

import com.nivaro.velocity.processor.PartitionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the stored records of latched writes: at once if recent or filtered out, otherwise in batches off the shard's thread. */
final class RecordLookups {
    /** A batch that takes longer than this is reading the disk, so later writes do not wait for it. */
    private static final long SLOW_BATCH_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int MAX_RUNNING_BATCHES = 8;

    private final PartitionState state;
    private final PartitionStorage storage;
    private final List<List<PendingWrite>> runningBatches = new ArrayList<>();
    private final ArrayDeque<PendingWrite> completed = new ArrayDeque<>();
    private List<PendingWrite> queuedWrites = new ArrayList<>();
    private List<byte[]> queuedKeys = new ArrayList<>();
    private long lastStartNanos;

    RecordLookups(PartitionState state, PartitionStorage storage) {
        this.state = state;
        this.storage = storage;
    }

    /**
     * A record that is in no generation now is either in storage or absent: a generation is freed only after its
     * checkpoint is installed, and the latch keeps the record unchanged.
     */
    void addWrite(PendingWrite write) {
        boolean needsStorage = false;
        for (int index = 0; index < write.keys.length; index++) {
            byte[] key = write.keys[index].bytes;
            write.stored[index] = state.findRecentRecord(key);
            needsStorage |= write.stored[index] == null && storage.mayContainRecord(key);
        }
        if (!needsStorage) {
            completed.add(write);
            return;
        }
        queuedWrites.add(write);
        for (int index = 0; index < write.keys.length; index++) {
            if (write.stored[index] == null) {
                queuedKeys.add(write.keys[index].bytes);
            }
        }
    }

    /** Starts a batch if one is due, and returns the next deadline. */
    long poll(long nowNanos) {
        if (queuedWrites.isEmpty() || runningBatches.size() == MAX_RUNNING_BATCHES) {
            return Shard.NO_DEADLINE;
        }
        if (!runningBatches.isEmpty() && nowNanos < lastStartNanos + SLOW_BATCH_NANOS) {
            return lastStartNanos + SLOW_BATCH_NANOS;
        }
        List<PendingWrite> batch = queuedWrites;
        List<byte[]> keys = queuedKeys;
        queuedWrites = new ArrayList<>(batch.size());
        queuedKeys = new ArrayList<>(keys.size());
        runningBatches.add(batch);
        lastStartNanos = nowNanos;
        storage.readRecords(keys, values -> completeBatch(batch, values));
        return Shard.NO_DEADLINE;
    }

    /** Returns the next write whose records are all known, or null. */
    @Nullable
    PendingWrite pollCompleted() {
        return completed.poll();
    }

    boolean hasCompleted() {
        return !completed.isEmpty();
    }

    void forEachWrite(Consumer<PendingWrite> action) {
        completed.forEach(action);
        runningBatches.forEach(batch -> batch.forEach(action));
        queuedWrites.forEach(action);
    }

    private void completeBatch(List<PendingWrite> batch, List<byte @Nullable []> values) {
        runningBatches.remove(batch);
        int valueIndex = 0;
        for (PendingWrite write : batch) {
            for (int index = 0; index < write.stored.length; index++) {
                if (write.stored[index] == null) {
                    write.stored[index] = values.get(valueIndex++);
                }
            }
            completed.add(write);
        }
    }
}
