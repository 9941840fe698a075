package com.nivaro.velocity.engine.write;

import com.nivaro.velocity.engine.context.RecordBudget;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.processor.PartitionState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored records of latched writes: at once if recent or filtered out, otherwise in batches off the shard's
 * thread. Writes wait here while the {@link RecordBudget} is exhausted.
 */
final class RecordLookups {
    /** This many writes are looked up together, so that their cache misses overlap. */
    static final int PREFETCH_COUNT = 64;

    private final PartitionState state;
    private final PartitionStorage storage;
    private final RecordBudget.Account budget;
    private final WriteSizes sizes;
    private final ArrayDeque<PendingWrite> latchedWrites = new ArrayDeque<>();

    private final ArrayDeque<PendingWrite> completed = new ArrayDeque<>();

    private final LookupQueue newRecordQueue;

    /** Apart from the others, so that no authorization waits for a months-old charge. */
    private final LookupQueue oldRecordQueue;

    private final List<PendingWrite> group = new ArrayList<>();
    private final List<byte[]> groupKeys = new ArrayList<>();
    private long[] groupHashes = new long[PREFETCH_COUNT];
    private long lastPollNanos = Long.MIN_VALUE;

    RecordLookups(PartitionState state, PartitionStorage storage, RecordBudget.Account budget) {
        this.budget = budget;
        sizes = new WriteSizes(state);
        this.state = state;
        this.storage = storage;
        newRecordQueue = new LookupQueue(
                /* isBatching= */ true,
                (batch, callback) -> storage.readRecords(
                        listMissingKeys(batch),
                        (@Nullable List<byte @Nullable []> values) -> completeBatch(batch, values, callback)),
                completed::add);
        oldRecordQueue = new LookupQueue(
                /* isBatching= */ false,
                (batch, callback) -> storage.readRecordsDeferred(
                        listMissingKeys(batch),
                        (@Nullable List<byte @Nullable []> values) -> completeBatch(batch, values, callback)),
                completed::add);
    }

    void addWrite(PendingWrite write) {
        latchedWrites.add(write);

        if (latchedWrites.size() >= PREFETCH_COUNT && canStartLookup()) {
            lookUpLatchedWrites();
        }
    }

    /** Starts a batch if one is due, and returns the next deadline. */
    long poll(long nowNanos) {
        lastPollNanos = nowNanos;
        return Math.min(newRecordQueue.poll(nowNanos), oldRecordQueue.poll(nowNanos));
    }

    /** Returns the next write whose records are all known and current, or null. Its command must be written at once. */
    @Nullable
    PendingWrite pollCompleted() {
        while (completed.isEmpty() && canStartLookup()) {
            lookUpLatchedWrites();
        }
        PendingWrite write = completed.poll();
        while (write != null && write.snapshotCount > 0 && write.lookupFailure == null && !tryRefreshSnapshots(write)) {
            lookUpInMemory(List.of(write));
            write = completed.poll();
        }
        return write;
    }

    /** Returns whether {@link #pollCompleted} has work to do. */
    boolean hasCompleted() {
        return !completed.isEmpty() || canStartLookup();
    }

    /** Returns for how long the oldest write has waited for the disk, or 0. */
    long getWaitNanos(long nowNanos) {
        return Math.max(newRecordQueue.getWaitNanos(nowNanos), oldRecordQueue.getWaitNanos(nowNanos));
    }

    void forEachWrite(Consumer<PendingWrite> action) {
        completed.forEach(action);
        latchedWrites.forEach(action);
        newRecordQueue.forEachWrite(action);
        oldRecordQueue.forEachWrite(action);
    }

    private boolean canStartLookup() {
        return !latchedWrites.isEmpty() && budget.hasRoom(0);
    }

    private void lookUpLatchedWrites() {
        int count = Math.min(latchedWrites.size(), budget.isExhausted() ? 1 : PREFETCH_COUNT);
        while (group.size() < count) {
            PendingWrite write = latchedWrites.remove();
            write.delaysOthers |= budget.isExhausted() && !latchedWrites.isEmpty();
            group.add(write);
        }
        lookUpInMemory(group);
        group.clear();
    }

    /** Counts the records that {@code write} holds, those that it will read if {@code needsStorage}, and its answer. */
    private void updateBudget(PendingWrite write, boolean needsStorage) {
        long byteCount = sizes.estimateAnswerBytes(write);
        for (int index = 0; index < write.keys.length; index++) {
            byte[] value = write.stored[index];
            if (value != null) {
                byteCount += value.length;
            } else if (needsStorage) {
                byteCount += sizes.estimateRecordBytes(write.keys[index]);
            }
        }
        budget.addBytes(byteCount - write.budgetBytes);
        write.budgetBytes = byteCount;
    }

    /**
     * A record that is in no generation now is either in storage or absent: a generation is freed only after its
     * checkpoint is installed, and the latch keeps the record unchanged.
     */
    private void lookUpInMemory(List<PendingWrite> writes) {
        for (PendingWrite write : writes) {
            if (groupKeys.size() + write.keys.length > groupHashes.length) {
                groupHashes = Arrays.copyOf(groupHashes, 2 * (groupKeys.size() + write.keys.length));
            }
            for (int index = 0; index < write.keys.length; index++) {
                groupHashes[groupKeys.size()] = write.latches[index];
                groupKeys.add(write.keys[index]);
            }
        }
        byte[] @Nullable [] recentValues = new byte[groupKeys.size()][];
        state.findRecentRecords(groupKeys, groupHashes, recentValues);
        boolean[] filterMatches = storage.queryRecordFilter(groupKeys);
        groupKeys.clear();
        int keyIndex = 0;
        for (PendingWrite write : writes) {
            boolean needsStorage = false;
            for (int index = 0; index < write.keys.length; index++, keyIndex++) {
                write.stored[index] = recentValues[keyIndex];
                needsStorage |= write.stored[index] == null && filterMatches[keyIndex];
            }
            continueLookup(write, needsStorage);
        }
    }

    private void continueLookup(PendingWrite write, boolean needsStorage) {
        write.checkpointCount = state.getCompletedCheckpointCount();
        updateBudget(write, needsStorage);
        if (!needsStorage) {
            completed.add(write);
        } else if (!write.tryStartWork(lastPollNanos)) {
            write.lookupFailure = PendingWrite.TIMED_OUT;
            completed.add(write);
        } else {
            (write.expectsRecord ? oldRecordQueue : newRecordQueue).addWrite(write);
        }
    }

    /**
     * A record with a shared latch may have changed since the lookup. The change is then in a generation, unless a
     * checkpoint has completed meanwhile; in that case the lookup must be repeated.
     */
    private boolean tryRefreshSnapshots(PendingWrite write) {
        for (int index = write.keys.length - write.snapshotCount; index < write.keys.length; index++) {
            byte[] recent = state.findRecentRecord(write.keys[index]);
            if (recent != null) {
                write.stored[index] = recent;
            } else if (write.checkpointCount != state.getCompletedCheckpointCount()) {
                return false;
            }
        }
        return true;
    }

    private static List<byte[]> listMissingKeys(List<PendingWrite> batch) {
        List<byte[]> keys = new ArrayList<>();
        for (PendingWrite write : batch) {
            for (int index = 0; index < write.keys.length; index++) {
                if (write.stored[index] == null) {
                    keys.add(write.keys[index]);
                }
            }
        }
        return keys;
    }

    private void completeBatch(List<PendingWrite> batch, @Nullable List<byte @Nullable []> values, Runnable callback) {
        int valueIndex = 0;
        for (PendingWrite write : batch) {
            write.lookupFailure = values == null ? "the owner cannot read its stored records" : null;
            for (int index = 0; values != null && index < write.stored.length; index++) {
                if (write.stored[index] == null) {
                    write.stored[index] = values.get(valueIndex++);
                }
            }
            updateBudget(write, false);
            completed.add(write);
        }
        callback.run();
    }
}
