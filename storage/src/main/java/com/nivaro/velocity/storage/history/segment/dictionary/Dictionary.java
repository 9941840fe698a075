package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The resident form of the dictionary to which a stream's open segment refers. It numbers texts in the order of their first
 * use, and has the newest block of each primary key. Confined to the writing thread, except where noted.
 */
public final class Dictionary {
    public static final int NO_BLOCK = -1;
    public static final int NO_ORDINAL = -1;
    public static final int MAX_TEXT_BYTES = 1024;

    /** The average size of an entry's slots and its index by ordinal. */
    private static final int INDEX_BYTES_PER_ENTRY = 12;

    final EntryArena arena;

    private final EntryTable table;
    private final long maxValueBytes;
    private final Map<Integer, RepetitionEstimator> estimatorsByColumn = new HashMap<>();
    private long[] hashes = {};
    private long valueBytes;
    private boolean isFull;
    private boolean isReleased;
    private volatile @Nullable HeadLog headLog;

    Dictionary(EntryArena arena, long hashSeed, long valueBytes, long maxValueBytes) {
        this.arena = arena;
        this.valueBytes = valueBytes;
        this.maxValueBytes = maxValueBytes;
        table = new EntryTable(arena, hashSeed);
    }

    /** Finds or adds each primary key in {@code references} to the padded {@code data}, and stores their handles and ordinals. A new key of a full dictionary gets 0 and {@link #NO_ORDINAL}. */
    public void addKeys(byte[] data, long[] references, int count, int[] handles, int[] ordinals) {
        computeHashes(data, references, count);
        for (int start = 0; start < count; start += EntryTable.BATCH_SIZE) {
            findEntries(
                    data,
                    references,
                    start,
                    Math.min(count, start + EntryTable.BATCH_SIZE),
                    handles,
                    ordinals,
                    !isFull);
        }
    }

    /**
     * As {@link #addKeys}, for the values of a string field. A new value is added only if the field's values repeat and
     * values have not used up their share of the memory. Otherwise its ordinal is {@link #NO_ORDINAL}.
     */
    public void addValues(int columnId, byte[] data, long[] references, int count, int[] handles, int[] ordinals) {
        computeHashes(data, references, count);
        RepetitionEstimator estimator = estimatorsByColumn.computeIfAbsent(columnId, _ -> new RepetitionEstimator());
        boolean isRepeating = estimator.addValues(hashes, count);
        for (int start = 0; start < count; start += EntryTable.BATCH_SIZE) {
            int end = Math.min(count, start + EntryTable.BATCH_SIZE);
            int oldCount = arena.getEntryCount();
            int oldBytes = arena.getUsedBytes();
            int foundCount = findEntries(
                    data,
                    references,
                    start,
                    end,
                    handles,
                    ordinals,
                    isRepeating && valueBytes < maxValueBytes && !isFull && !arena.isFull());
            int addedCount = arena.getEntryCount() - oldCount;
            estimator.addFoundCount(foundCount - addedCount);
            valueBytes += arena.getUsedBytes() - oldBytes + (long) addedCount * INDEX_BYTES_PER_ENTRY;
        }
    }

    /**
     * Returns the published entry of the {@code text} primary key, or null once the memory has been released. Its newest block
     * can be one that is not published. Thread-safe.
     */
    public synchronized @Nullable KeyEntry findKey(byte[] primaryKey) {
        if (isReleased) {
            return null;
        }
        int handle = table.findPublishedEntry(primaryKey);
        return handle == 0 ? KeyEntry.ABSENT : new KeyEntry(arena.getOrdinal(handle), arena.getNewestBlock(handle));
    }

    /**
     * Returns an upper bound of the newest block below {@code endBlockNumber} that has the key with a published {@code ordinal}.
     * It is exact if the append that is not published yet has that key, and began at or after that block. Thread-safe.
     */
    public int findEarlierBlock(int ordinal, int endBlockNumber) {
        HeadLog log = headLog;
        int handle;
        synchronized (this) {
            handle = isReleased ? 0 : arena.getHandle(ordinal);
        }
        return log == null || handle == 0 || log.firstBlockNumber < endBlockNumber
                ? endBlockNumber - 1
                : Math.min(endBlockNumber - 1, log.findBlockNumber(handle, endBlockNumber));
    }

    /** Reports that every block so far has been published. */
    void clearHeadLog() {
        headLog = null;
    }

    public int getNewestBlock(int handle) {
        return handle == 0 ? NO_BLOCK : arena.getNewestBlock(handle);
    }

    public void setNewestBlock(int handle, int blockNumber) {
        if (handle == 0) {
            return;
        }
        HeadLog log = headLog;
        if (log == null) {
            log = new HeadLog(blockNumber);
            headLog = log;
        }
        int previousNumber = arena.getNewestBlock(handle);
        if (previousNumber < log.firstBlockNumber) {
            log.addEntry(handle, previousNumber);
        }
        arena.setNewestBlock(handle, blockNumber);
    }

    /** Returns whether the handles are nearly used up. */
    public boolean hasMaximumSize() {
        return arena.isFull();
    }

    /** Adds no text any more. */
    public void markFull() {
        isFull = true;
    }

    public long getAllocatedBytes() {
        return arena.getAllocatedBytes() + table.getAllocatedBytes();
    }

    long getValueBytes() {
        return valueBytes;
    }

    synchronized void releaseMemory() {
        isReleased = true;
        table.freeSlots();
        arena.releaseReference();
    }

    private void computeHashes(byte[] data, long[] references, int count) {
        if (hashes.length < count) {
            hashes = new long[RowBuffer.MAX_ROW_COUNT];
        }
        for (int index = 0; index < count; index++) {
            hashes[index] = table.computeHash(
                    data, RowBuffer.getOffset(references[index]), RowBuffer.getLength(references[index]));
        }
    }

    /** Returns the number of texts that have an entry afterwards. */
    private int findEntries(
            byte[] data, long[] references, int start, int end, int[] handles, int[] ordinals, boolean shouldAdd) {
        if (shouldAdd) {
            table.ensureCapacity(arena.getEntryCount() + end - start);
        }
        table.prefetchEntries(hashes, handles, start, end);
        int foundCount = 0;
        for (int index = start; index < end; index++) {
            int offset = RowBuffer.getOffset(references[index]);
            int length = RowBuffer.getLength(references[index]);
            if (handles[index] == 0 || !arena.hasText(handles[index], data, offset, length)) {
                handles[index] = table.findEntry(hashes[index], data, offset, length, shouldAdd);
            }
            ordinals[index] = arena.getOrdinal(handles[index]);
            foundCount += Integer.signum(handles[index]);
        }
        return foundCount;
    }
}
