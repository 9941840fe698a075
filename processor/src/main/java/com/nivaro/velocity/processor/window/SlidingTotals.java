package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.RecordPool.NO_ID;

import com.nivaro.velocity.processor.window.expiry.ExpiryQueue;
import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Int128;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Running totals per key of values that fit a {@linkplain EntryCodec digit}. An event adds its values to its key's
 * record, and leaves entries in an {@link ExpiryQueue} that subtract them again. A record has totals for both edges of
 * the queue: each set covers the entries that its edge has not passed. Its content, 64 bytes with the key for two
 * columns, is:
 *
 * <pre>
 * 0: | id of the predecessor: 30 | number of entries in the queue: 34 |; the key is removed when this is 0
 * 8: a 64-bit total per column for the log edge, then one per column for the read edge
 * </pre>
 *
 * Entries refer to their record, so it cannot move. To let memory shrink, a key gets a second record instead, and the
 * first remains as its predecessor until its entries have expired.
 */
final class SlidingTotals implements AutoCloseable {
    private static final int PREDECESSOR_SHIFT = Long.SIZE - RecordPool.ID_BITS;
    private static final int LOG_TOTALS_OFFSET = Long.BYTES;

    private final SlabAllocator allocator = new SlabAllocator();
    private final BlockCache blocks = new BlockCache(allocator);
    private final ExpiryQueue queue;
    private final KeyTable keys;
    private final PageChecksums checksums;
    private final EntryCodec codec;
    private final Prefetcher prefetcher;
    private final long[] buffer;
    private final long[] times;
    private final TimeChecksums logTimeChecksums;
    private final TimeChecksums readTimeChecksums;
    private final int columnCount;
    private final int readTotalsOffset;
    private long latestTime = Long.MIN_VALUE;
    private @Nullable ExpiredTotals expiredTotals;
    private int digitIndex;

    /** The length of {@code buffer} and {@code times} is the number of entries in a slice. They and {@code prefetcher} may be shared. */
    SlidingTotals(EntryCodec codec, long[] buffer, long[] times, Prefetcher prefetcher) {
        this.codec = codec;
        this.buffer = buffer;
        this.times = times;
        this.prefetcher = prefetcher;
        queue = new ExpiryQueue(allocator, times);
        logTimeChecksums = new TimeChecksums(codec);
        readTimeChecksums = new TimeChecksums(codec);
        columnCount = codec.getColumnCount();
        readTotalsOffset = LOG_TOTALS_OFFSET + columnCount * Long.BYTES;
        keys = new KeyTable(allocator, blocks, readTotalsOffset + columnCount * Long.BYTES);
        checksums = new PageChecksums(keys, LOG_TOTALS_OFFSET, 2 * columnCount);
    }

    /** See {@link PageChecksums#verifyNextPage}. */
    boolean verifyNextPage() {
        return checksums.verifyNextPage();
    }

    /** Passes the entries that expire from now on to {@code target}, as the digits at {@code index}. */
    void setExpiredTotals(@Nullable ExpiredTotals target, int index) {
        expiredTotals = target;
        digitIndex = index;
    }

    KeyTable getKeys() {
        return keys;
    }

    long getUsedBytes() {
        return allocator.getUsedBytes();
    }

    long getAllocatedBytes() {
        return allocator.getAllocatedBytes();
    }

    /** Returns the latest time of any event so far. */
    long getLatestTime() {
        return latestTime;
    }

    /** Adds the event that the codec has encoded, which has an entry, and returns the key's id. {@code time} exceeds {@code logCutoff}. */
    int addEvent(WindowKey key, long time, long logCutoff) {
        int id = keys.findKey(key);
        if (id == NO_ID) {
            id = keys.insertKey(key);
        } else if (keys.getRecords().isExcess(id) && getPredecessor(id) == NO_ID) {
            long predecessor = id;
            id = keys.relocateKey(id);
            putLong(keys.getContent(id), predecessor << PREDECESSOR_SHIFT);
        }
        latestTime = Math.max(latestTime, time);
        long content = keys.getContent(id);
        int index = 0;
        do {
            long entry = codec.getEntry(index, id);
            addToTotals(id, content + LOG_TOTALS_OFFSET, entry, 1);
            addToTotals(id, content + readTotalsOffset, entry, 1);
            logTimeChecksums.addEntry(time, entry, 1);
            readTimeChecksums.addEntry(time, entry, 1);
            queue.addEntry(time, entry, logCutoff);
        } while (++index < codec.getEntryCount());
        addToWord(content, index);
        return id;
    }

    /**
     * Moves an edge to {@code cutoff}, and returns the argument of {@link #sumTotals} for it. Only the cutoff of log time
     * may move the log edge. After a jump of log time the read edge, which has followed the clock, is closer.
     */
    int moveEdge(long cutoff, boolean isLogCutoff) {
        if (queue.getNextLogTime() > cutoff || (isLogCutoff && !expireSlice(cutoff))) {
            return LOG_TOTALS_OFFSET;
        }
        if (isLogCutoff && cutoff + (cutoff - queue.getNextLogTime()) < queue.getPassedReadTime()) {
            while (expireSlice(cutoff)) {}
            return LOG_TOTALS_OFFSET;
        }
        while (moveReadEdge(cutoff)) {}
        return readTotalsOffset;
    }

    /** Adds the totals of a key, shifted left, to 128-bit totals. {@code id} may be {@link RecordPool#NO_ID}. */
    void sumTotals(int id, int totalsOffset, int shift, long[] totals, int totalsIndex) {
        for (; id != NO_ID; id = getPredecessor(id)) {
            long address = keys.getContent(id) + totalsOffset;
            for (int column = 0; column < columnCount; column++) {
                long total = getLong(address + (long) column * Long.BYTES);
                Int128.addTo(totals, totalsIndex + 2 * column, total << shift, total >> 1 >> (Long.SIZE - 1 - shift));
            }
        }
    }

    /** Returns the checksums of the entries that the totals at {@code totalsOffset} cover. */
    TimeChecksums getTimeChecksums(int totalsOffset) {
        return totalsOffset == LOG_TOTALS_OFFSET ? logTimeChecksums : readTimeChecksums;
    }

    /** Moves the read edge towards {@code cutoff} by a slice, and returns whether it has further to go. */
    boolean moveReadEdge(long cutoff) {
        if (queue.getPassedReadTime() > cutoff) {
            updateReadTotals(queue.rewindReadEdge(cutoff, buffer), 1);
        } else if (queue.getNextReadTime() <= cutoff) {
            updateReadTotals(queue.advanceReadEdge(cutoff, buffer, prefetcher), -1);
        }
        return queue.getPassedReadTime() > cutoff || queue.getNextReadTime() <= cutoff;
    }

    /** Removes a slice of the entries through {@code logCutoff}, and returns whether any remain. */
    boolean expireSlice(long logCutoff) {
        if (queue.getNextReadTime() <= logCutoff) {
            updateReadTotals(queue.advanceReadEdge(logCutoff, buffer, prefetcher), -1);
        }
        if (queue.getNextReadTime() > logCutoff && queue.getNextLogTime() <= logCutoff) {
            if (expiredTotals == null) {
                removeEntries(queue.advanceLogEdge(logCutoff, buffer));
            } else {
                moveEntries(expiredTotals, logCutoff);
            }
        }
        return queue.getNextLogTime() <= logCutoff;
    }

    @Override
    public void close() {
        allocator.close();
    }

    /** An entry does not contain its time, so the log edge moves by one millisecond at a time. */
    private void moveEntries(ExpiredTotals target, long logCutoff) {
        for (int movedCount = 0; movedCount < buffer.length && queue.getNextLogTime() <= logCutoff; ) {
            long time = queue.getNextLogTime();
            int entryCount = queue.advanceLogEdge(time, buffer);
            for (int index = 0; index < entryCount; index++) {
                target.addEntry(keys, buffer[index], digitIndex, time, logCutoff);
            }
            removeEntries(entryCount);
            movedCount += entryCount;
        }
    }

    private void prefetchContents(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            prefetcher.queueWord(keys.getContent(EntryCodec.getId(buffer[index])) + LOG_TOTALS_OFFSET);
        }
        prefetcher.drainQueue();
    }

    private void addToTotals(int id, long totals, long entry, long sign) {
        addToWord(totals + (long) codec.getDigitColumn(entry) * Long.BYTES, sign * codec.getDigit(entry));
        addToWord(totals + (long) codec.getUnitColumn(entry) * Long.BYTES, sign * EntryCodec.getUnit(entry));
        checksums.addDifference(id, sign * codec.getDigit(entry) + sign * EntryCodec.getUnit(entry));
    }

    /** Adds the first entries of the buffer, times {@code sign}, to the totals of the read edge. */
    private void updateReadTotals(int entryCount, long sign) {
        prefetchContents(entryCount);
        for (int index = 0; index < entryCount; index++) {
            int id = EntryCodec.getId(buffer[index]);
            addToTotals(id, keys.getContent(id) + readTotalsOffset, buffer[index], sign);
            readTimeChecksums.addEntry(times[index], buffer[index], sign);
        }
    }

    /** Subtracts the first entries of the buffer for the log edge, and removes the records that then have none. */
    private void removeEntries(int entryCount) {
        prefetchContents(entryCount);
        int unusedCount = 0;
        for (int index = 0; index < entryCount; index++) {
            int id = EntryCodec.getId(buffer[index]);
            long content = keys.getContent(id);
            addToTotals(id, content + LOG_TOTALS_OFFSET, buffer[index], -1);
            logTimeChecksums.addEntry(times[index], buffer[index], -1);
            long references = addToWord(content, -1);
            buffer[unusedCount] = id;
            // Without a branch, because whether an entry is the last of its key is unpredictable.
            unusedCount += (int) (~(references | -references) >>> 63);
        }
        for (int index = 0; index < unusedCount; index++) {
            keys.prefetchRemoval((int) buffer[index], prefetcher);
        }
        prefetcher.drainQueue();
        for (int index = 0; index < unusedCount; index++) {
            removeRecord((int) buffer[index]);
        }
        if (unusedCount > 0) {
            blocks.flushIfSparse();
        }
    }

    /** The totals of the record are all 0, as the next key that gets it expects. */
    private void removeRecord(int id) {
        if (keys.hasKey(id)) {
            keys.removeKey(id);
            return;
        }
        int successor = keys.getSuccessor(id);
        keys.getRecords().freeRecord(id);
        if (addToWord(keys.getContent(successor), -((long) id << PREDECESSOR_SHIFT)) == 0) {
            keys.removeKey(successor);
        }
    }

    private int getPredecessor(int id) {
        return (int) (getLong(keys.getContent(id)) >>> PREDECESSOR_SHIFT);
    }

    private static long addToWord(long address, long difference) {
        long sum = getLong(address) + difference;
        putLong(address, sum);
        return sum;
    }
}
