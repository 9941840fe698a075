package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.RecordPool.NO_ID;

import com.nivaro.velocity.processor.window.expiry.ExpiryQueue;
import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Int128;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Running totals per key of values that fit a {@linkplain EntryCodec digit}. An event adds its values to its key's
 * record, and leaves entries in an {@link ExpiryQueue} that subtract them again. A record has the totals of the entries that
 * the log edge has not passed. A read at a later time subtracts those in between: it scans them if they are few, as on a busy
 * partition, and otherwise moves the read edge, whose totals the record has too. Its content, 64 bytes with the key for two
 * columns, is:
 *
 * <pre>
 * 0: | id of the predecessor: 30 | number of entries in the queue: 34 |; the key is removed when this is 0
 * 8: a 64-bit total per column for the log edge, then one per column of the entries between the edges
 * </pre>
 *
 * Entries refer to their record, so it cannot move. To let memory shrink, a key gets a second record instead, and the
 * first remains as its predecessor until its entries have expired.
 */
final class SlidingTotals implements AutoCloseable {
    private static final int PREDECESSOR_SHIFT = Long.SIZE - RecordPool.ID_BITS;
    private static final int LOG_TOTALS_OFFSET = Long.BYTES;

    /** A read this far ahead of the log edge tries a scan, which spares every entry a second access to its record. */
    private static final long MAX_SCANNED_MILLIS = 16;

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

    /** By column, of one record's entries between the log edge and the cutoff of a read. */
    private final long[] expiredSums;

    private final int columnCount;
    private final int readTotalsOffset;
    private long latestTime = Long.MIN_VALUE;

    /** The cutoff of the last scan that found too many entries. */
    private long failedScanCutoff = Long.MIN_VALUE / 2;

    private @Nullable ExpiredTotals expiredTotals;
    private int digitIndex;

    /** The length of {@code buffer} and {@code times} is the number of entries in a slice. They and {@code prefetcher} may be shared. */
    SlidingTotals(EntryCodec codec, long[] buffer, long[] times, Prefetcher prefetcher) {
        this.codec = codec;
        this.buffer = buffer;
        this.times = times;
        this.prefetcher = prefetcher;
        queue = new ExpiryQueue(allocator, times, EntryCodec.ID_SHIFT);
        logTimeChecksums = new TimeChecksums(codec);
        readTimeChecksums = new TimeChecksums(codec);
        columnCount = codec.getColumnCount();
        expiredSums = new long[columnCount];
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

            logTimeChecksums.addEntry(time, entry, 1);

            queue.addEntry(time, entry, logCutoff);
        } while (++index < codec.getEntryCount());
        addToWord(content, index);
        return id;
    }

    /**
     * Moves the log edge towards the cutoff of log time, which can remove keys. After a jump of log time it stops after a slice,
     * unless the read edge, which has followed the clock, is further away.
     */
    void moveLogEdge(long logCutoff) {
        if (queue.getNextLogTime() <= logCutoff
                && expireSlice(logCutoff)
                && logCutoff + (logCutoff - queue.getNextLogTime()) < queue.getPassedReadTime()) {
            while (expireSlice(logCutoff)) {}
        }
    }

    /** Adds a key's totals after {@code cutoff}, shifted left, to 128-bit totals. {@code id} may be {@link RecordPool#NO_ID}. */
    void sumTotals(int id, long cutoff, int shift, long[] totals, int totalsIndex) {
        for (; id != NO_ID; id = getPredecessor(id)) {
            boolean hasExpiredEntries = queue.getNextLogTime() <= cutoff;
            if (hasExpiredEntries && !tryScanEntries(id, cutoff)) {
                loadReadTotals(id, cutoff);
            }
            long address = keys.getContent(id) + LOG_TOTALS_OFFSET;
            for (int column = 0; column < columnCount; column++) {
                long total =
                        getLong(address + (long) column * Long.BYTES) - (hasExpiredEntries ? expiredSums[column] : 0);
                Int128.addTo(totals, totalsIndex + 2 * column, total << shift, total >> 1 >> (Long.SIZE - 1 - shift));
            }
        }
    }

    /** Returns the {@link TimeChecksums checksum} of a column's entries after {@code logCutoff}. */
    long computeTimeChecksum(int column, long logCutoff) {
        moveLogEdge(logCutoff);
        if (queue.getNextLogTime() > logCutoff) {
            return logTimeChecksums.getChecksum(column);
        }
        while (moveReadEdge(logCutoff)) {}
        return logTimeChecksums.getChecksum(column) - readTimeChecksums.getChecksum(column);
    }

    /** Does a slice of the work that a read at {@code cutoff} would otherwise do, and returns whether more remains. */
    boolean prepareReads(long cutoff) {
        return !isScanPromising(cutoff) && moveReadEdge(cutoff);
    }

    private boolean isScanPromising(long cutoff) {
        return cutoff - MAX_SCANNED_MILLIS < queue.getNextLogTime()
                && Math.abs(cutoff - failedScanCutoff) > MAX_SCANNED_MILLIS;
    }

    /** Sums the record's entries through {@code cutoff} in {@link #expiredSums}, unless the queue has too many. */
    private boolean tryScanEntries(int id, long cutoff) {
        if (!isScanPromising(cutoff)) {
            return false;
        }
        int entryCount = queue.findEntries(cutoff, id, buffer);
        if (entryCount == ExpiryQueue.TOO_MANY_ENTRIES) {
            failedScanCutoff = cutoff;
            return false;
        }
        Arrays.fill(expiredSums, 0);
        for (int index = 0; index < entryCount; index++) {
            expiredSums[codec.getDigitColumn(buffer[index])] += codec.getDigit(buffer[index]);
            expiredSums[codec.getUnitColumn(buffer[index])] += EntryCodec.getUnit(buffer[index]);
        }
        return true;
    }

    /** Like {@link #tryScanEntries}, for any number of entries. */
    private void loadReadTotals(int id, long cutoff) {
        while (moveReadEdge(cutoff)) {}
        for (int column = 0; column < columnCount; column++) {
            expiredSums[column] = getLong(keys.getContent(id) + readTotalsOffset + (long) column * Long.BYTES);
        }
    }

    /** Moves the read edge towards {@code cutoff} by a slice, and returns whether it has further to go. */
    private boolean moveReadEdge(long cutoff) {
        if (queue.getPassedReadTime() > cutoff) {
            updateReadTotals(queue.rewindReadEdge(cutoff, buffer), -1);
        } else if (queue.getNextReadTime() <= cutoff) {
            updateReadTotals(queue.advanceReadEdge(cutoff, buffer, prefetcher), 1);
        }
        return queue.getPassedReadTime() > cutoff || queue.getNextReadTime() <= cutoff;
    }

    /** Removes a slice of the entries through {@code logCutoff}, and returns whether any remain. */
    boolean expireSlice(long logCutoff) {
        if (queue.isReadEdgeAhead() && queue.getNextReadTime() <= logCutoff) {
            updateReadTotals(queue.advanceReadEdge(logCutoff, buffer, prefetcher), 1);
        }
        boolean isRead = queue.isReadEdgeAhead();
        if (queue.getNextLogTime() <= logCutoff && (!isRead || queue.getNextReadTime() > logCutoff)) {
            if (expiredTotals == null) {
                queue.prefetchLogEdge(logCutoff, prefetcher);
                prefetcher.drainQueue();
                removeEntries(queue.advanceLogEdge(logCutoff, buffer), isRead);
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
            boolean isRead = queue.isReadEdgeAhead();
            int entryCount = queue.advanceLogEdge(time, buffer);
            for (int index = 0; index < entryCount; index++) {
                target.addEntry(keys, buffer[index], digitIndex, time, logCutoff);
            }
            removeEntries(entryCount, isRead);
            movedCount += entryCount;
        }
    }

    private void prefetchContents(int entryCount) {
        keys.getRecords().loadRecords(buffer, entryCount, EntryCodec.ID_SHIFT, KeyRecord.BYTES + LOG_TOTALS_OFFSET);
        prefetcher.drainQueue();
    }

    private void addToTotals(int id, long totals, long entry, long sign) {
        addToWord(totals + (long) codec.getDigitColumn(entry) * Long.BYTES, sign * codec.getDigit(entry));
        addToWord(totals + (long) codec.getUnitColumn(entry) * Long.BYTES, sign * EntryCodec.getUnit(entry));
        keys.getRecords().addToPageSum(id, sign * codec.getDigit(entry) + sign * EntryCodec.getUnit(entry));
    }

    /** Adds the first entries of the buffer, times {@code sign}, to the totals between the edges. */
    private void updateReadTotals(int entryCount, long sign) {
        prefetchContents(entryCount);
        for (int index = 0; index < entryCount; index++) {
            int id = EntryCodec.getId(buffer[index]);
            addToTotals(id, keys.getContent(id) + readTotalsOffset, buffer[index], sign);
            readTimeChecksums.addEntry(times[index], buffer[index], sign);
        }
    }

    /**
     * Subtracts the first entries of the buffer for the log edge, and removes the records that then have none.
     *
     * @param isRead whether the read edge has passed them
     */
    private void removeEntries(int entryCount, boolean isRead) {
        if (isRead) {
            updateReadTotals(entryCount, -1);
        } else {
            prefetchContents(entryCount);
        }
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
