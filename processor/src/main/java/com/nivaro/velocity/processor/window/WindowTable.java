package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.EntryCodec;
import com.nivaro.velocity.processor.window.tree.EntrySequence;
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
    private final EntrySequence sequences;
    private final KeyTable keys;
    private final TableSweeper sweeper;
    private final TableClock clock;

    /** {@code firstColumn} is the index of this window's first column among those of its store. */
    WindowTable(WindowSpec window, int firstColumn) {
        this.firstColumn = firstColumn;
        windowMillis = window.windowMillis();
        columnCount = window.columnCount();
        clock = new TableClock(new TimeWindow.Sliding(windowMillis, 1));
        sequences = new EntrySequence(new EntryCodec(window), blocks);
        keys = new KeyTable(allocator, blocks, sequences);
        sweeper = new TableSweeper(keys, sequences, blocks, windowMillis);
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

    /** Loads the blocks of the keys with these hashes, whose slots should be in the cache. */
    void prefetchBlocks(int[] hashes, int hashCount, boolean includesSum, long asOf, Prefetcher prefetcher) {
        for (int index = 0; index < hashCount; index++) {
            long slot = keys.findSlotByHash(hashes[index]);
            if (slot != KeyTable.NOT_FOUND) {
                KeySlot.prefetchKey(slot, prefetcher);
                sequences.prefetchEntries(slot + KeySlot.SEQUENCE_OFFSET, includesSum, prefetcher);
            }
        }
        sequences.completePrefetch(getCutoff(asOf), prefetcher);
    }

    long getAllocatedBytes() {
        return allocator.getAllocatedBytes();
    }

    /** Returns the key's sequence, or {@link KeyTable#NOT_FOUND} if the key is absent and the event has expired. */
    long addEvent(int hash, byte[] array, int offset, int length, long eventTime, long[] values, long logTime) {
        clock.addEventTime(eventTime);
        long cutoff = getCutoff(logTime);
        long sequence = keys.findSequence(hash, array, offset, length);
        if (eventTime > cutoff) {
            if (sequence == KeyTable.NOT_FOUND) {
                sequence = keys.insertKey(hash, array, offset, length);
                EntrySequence.initializeSequence(sequence, eventTime);
            }
            sequences.addEvent(sequence, eventTime, values, firstColumn, cutoff);
        }
        return sequence;
    }

    /** Adds a sequence's totals at {@code asOf} to this window's columns of {@code totals}. */
    void sumEntries(long sequence, long asOf, long[] totals) {
        if (sequence != KeyTable.NOT_FOUND) {
            sequences.sumEntries(sequence, getCutoff(asOf), totals, 2 * firstColumn);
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
