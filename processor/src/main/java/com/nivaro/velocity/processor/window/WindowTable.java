package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.EntryCodec;
import com.nivaro.velocity.processor.window.tree.EntryRings;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.util.BitSet;

/** The state of all keys for one window length. */
final class WindowTable implements AutoCloseable {
    private final long windowMillis;
    private final int firstColumn;
    private final int columnCount;
    private final SlabAllocator allocator = new SlabAllocator();
    private final BlockCache blocks = new BlockCache(allocator);
    private final EntryRings rings;
    private final KeyTable keys;
    private final TableSweeper sweeper;
    private final TableClock clock;

    /** {@code firstColumn} is the index of this window's first column among those of its store. */
    WindowTable(WindowSpec window, int firstColumn) {
        this.firstColumn = firstColumn;
        windowMillis = window.windowMillis();
        columnCount = window.columnCount();
        clock = new TableClock(new TimeWindow.Sliding(windowMillis, 1));
        rings = new EntryRings(new EntryCodec(window), blocks);
        keys = new KeyTable(allocator, rings);
        sweeper = new TableSweeper(keys, rings, blocks, windowMillis);
    }

    boolean hasAnyColumn(BitSet columns) {
        return !columns.get(firstColumn, firstColumn + columnCount).isEmpty();
    }

    TableClock getClock() {
        return clock;
    }

    KeyTable getKeys() {
        return keys;
    }

    /** Loads the records of the keys with these hashes, whose buckets should be in the cache. */
    void prefetchRecords(int[] hashes, int hashCount, boolean includesSum, long asOf, Prefetcher prefetcher) {
        int absentCount = 0;
        for (int index = 0; index < hashCount; index++) {
            long slot = keys.findSlotByHash(hashes[index]);
            if (slot == KeyTable.NOT_FOUND) {
                absentCount++;
            } else {
                rings.prefetchEntries(slot, hashes[index], asOf, includesSum, prefetcher);
            }
        }
        rings.prefetchNewRings(absentCount, prefetcher);
        rings.completePrefetch(getCutoff(asOf), prefetcher);
    }

    long getAllocatedBytes() {
        return allocator.getAllocatedBytes();
    }

    /** Returns the key's slot, or {@link KeyTable#NOT_FOUND} if the key is absent and the event has expired. */
    long addEvent(int hash, byte[] array, int offset, int length, long eventTime, long[] values, long logTime) {
        clock.addEventTime(eventTime);
        long cutoff = getCutoff(logTime);
        long slot = keys.findSlot(hash, array, offset, length);
        if (eventTime > cutoff) {
            if (slot == KeyTable.NOT_FOUND) {
                slot = keys.insertSlot(hash);
                rings.createRing(slot, array, offset, length, eventTime);
            }
            rings.addEvent(slot, hash, eventTime, values, firstColumn, cutoff);
        }
        return slot;
    }

    /** Adds a key's totals at {@code asOf} to this window's columns of {@code totals}. */
    void sumEntries(long slot, long asOf, long[] totals) {
        if (slot != KeyTable.NOT_FOUND) {
            rings.sumEntries(slot, getCutoff(asOf), totals, 2 * firstColumn);
        }
    }

    boolean sweepSlice(long logTime) {
        return sweeper.sweepSlice(logTime, getCutoff(logTime));
    }

    @Override
    public void close() {
        allocator.close();
    }

    private long getCutoff(long asOf) {
        return Math.clamp(
                Math.subtractExact(clock.getTime(asOf), windowMillis), Descriptor.MIN_TIME, Descriptor.MAX_TIME);
    }
}
