package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SortedEntries;
import java.util.function.LongConsumer;

/**
 * Maps keys to trees of {@link SortedEntries}. One key is open at a time. A record holds a {@link Descriptor} and the
 * root's handle. If the only entry is (newest time, x, 0 or 1), as for most keys, it holds x and the key needs no block.
 */
final class TreeTable {
    private static final int VALUE_OFFSET = Long.BYTES;
    private static final int KIND_TREE = 0;

    /** The third long of the entry is added to this. */
    private static final int KIND_INLINE = 1;

    private final int entryLongs;
    private final SortedEntries entries;
    private final KeyTable keys;
    private final TableSweeper sweeper;
    private final long[] inlineEntry = new long[3];
    private long openContent;
    private boolean trimsKeys;

    TreeTable(
            SortedEntries.Layout layout,
            TimeWindow window,
            SlabAllocator allocator,
            BlockCache blocks,
            LongConsumer entryReleaser) {
        entryLongs = layout.entryLongs();
        entries = new SortedEntries(layout, blocks, entryReleaser);
        keys = new KeyTable(allocator, blocks, VALUE_OFFSET + Long.BYTES);
        sweeper = new TableSweeper(this, keys.getRecords(), blocks, window.getTypicalLengthMillis());
    }

    KeyTable getKeys() {
        return keys;
    }

    /** Returns the entries of the open key. */
    SortedEntries getEntries() {
        return entries;
    }

    /** Opens a key for reading if it has an entry after {@code cutoff}; the caller then calls {@link #closeUnchanged}. */
    boolean tryOpenKey(WindowKey key, long cutoff) {
        return tryOpenRecord(keys.findKey(key), cutoff);
    }

    /** Like {@link #tryOpenKey}, for the id of a key or {@link RecordPool#NO_ID}. */
    boolean tryOpenRecord(int id, long cutoff) {
        openContent = id == RecordPool.NO_ID ? NONE : keys.getContent(id);
        if (openContent == NONE || getNewestTime(openContent) <= cutoff) {
            return false;
        }
        long value = getLong(openContent + VALUE_OFFSET);
        if (isInline(openContent)) {
            inlineEntry[0] = getNewestTime(openContent);
            inlineEntry[1] = value;
            inlineEntry[2] = (long) Descriptor.getKind(getLong(openContent)) - KIND_INLINE;
            entries.selectNewTree(inlineEntry);
        } else {
            entries.selectTree(value);
        }
        return true;
    }

    void closeUnchanged() {
        if (isInline(openContent)) {
            entries.freeTree(entries.getRoot());
        }
    }

    /** Opens a key for {@link #closeChanged}. It is empty if it was absent or had no entry after {@code cutoff}. */
    void openOrCreateKey(WindowKey key, long cutoff) {
        if (tryOpenKey(key, cutoff)) {
            return;
        }
        if (openContent == NONE) {
            openContent = keys.getContent(keys.insertKey(key));
        } else {
            freeEntries(openContent);
        }
        entries.selectTree(NONE);
    }

    /** Stores the open key, which must have an entry. It expires with {@code newestTime}. */
    void closeChanged(long newestTime) {
        long value = entries.getRoot();
        int kind = KIND_TREE;
        if (entries.hasOneEntry()) {
            long entry = entries.getOnlyEntry();
            long thirdWord = entryLongs == 2 ? 0 : getWord(entry, 2);
            if (getWord(entry, 0) == newestTime && (thirdWord == 0 || thirdWord == 1)) {
                kind = KIND_INLINE + (int) thirdWord;
                value = getWord(entry, 1);
                entries.freeTree(entries.getRoot());
            }
        }
        putLong(openContent, Descriptor.encodeDescriptor(newestTime, kind));
        putLong(openContent + VALUE_OFFSET, value);
    }

    /** Like {@link KeyTable#prefetchKeys}; the last step includes the roots. */
    void prefetchKeys(KeyTable.PrefetchStep step, int[] hashes, int hashCount, Prefetcher prefetcher) {
        keys.prefetchKeys(step, hashes, hashCount, prefetcher);
        for (int index = 0; step == KeyTable.PrefetchStep.BLOCKS && index < hashCount; index++) {
            prefetchRoot(keys.getPrefetchedId(index), prefetcher);
        }
    }

    /** {@code id} may also be a free record or {@link RecordPool#NO_ID}. */
    void prefetchRoot(int id, Prefetcher prefetcher) {
        if (id != RecordPool.NO_ID && keys.hasKey(id) && !isInline(keys.getContent(id))) {
            prefetcher.queueRange(
                    SlabAllocator.getAddress(getLong(keys.getContent(id) + VALUE_OFFSET)), 4 * Long.BYTES);
        }
    }

    /** Returns the first entry of a key that {@link #prefetchKeys} has found, or {@link SortedEntries#NONE}. Its root is a leaf. */
    long findPrefetchedEntry(int position) {
        int id = keys.getPrefetchedId(position);
        if (id == RecordPool.NO_ID || isInline(keys.getContent(id))) {
            return NONE;
        }
        entries.selectTree(getLong(keys.getContent(id) + VALUE_OFFSET));
        return entries.getOnlyEntry();
    }

    /** With {@code trimsKeys}, sweeps also remove the expired entries of live keys, which otherwise wait for events. */
    void shortenWindow(TimeWindow window, boolean trimsKeys) {
        this.trimsKeys = trimsKeys;
        sweeper.shortenWindow(window.getTypicalLengthMillis());
    }

    boolean sweepSlice(long logTime, long cutoff) {
        return sweeper.sweepSlice(logTime, cutoff);
    }

    /** Frees a record's key if it has expired, or moves it to a lower page if it should. Returns whether it did. */
    boolean sweepRecord(int id, long cutoff) {
        if (!keys.hasKey(id)) {
            return false;
        }
        if (getNewestTime(keys.getContent(id)) <= cutoff) {
            freeEntries(keys.getContent(id));
            keys.removeKey(id);
            return true;
        }
        if (trimsKeys && tryTrimKey(id, cutoff)) {
            return true;
        }
        if (keys.getRecords().isExcess(id)) {
            long target = keys.getContent(keys.relocateKey(id));
            RawMemory.copyBytes(keys.getContent(id), target, VALUE_OFFSET + Long.BYTES);
            keys.getRecords().freeRecord(id);
            return true;
        }
        return false;
    }

    /** The key has an entry after {@code cutoff}. Returns whether it had another. */
    private boolean tryTrimKey(int id, long cutoff) {
        if (isInline(keys.getContent(id)) || !tryOpenRecord(id, cutoff) || entries.findFloor(cutoff) == NONE) {
            return false;
        }
        entries.removeRange(Long.MIN_VALUE, cutoff);
        closeChanged(getNewestTime(openContent));
        return true;
    }

    private void freeEntries(long content) {
        if (!isInline(content)) {
            entries.freeTree(getLong(content + VALUE_OFFSET));
        }
    }

    private static long getNewestTime(long content) {
        return Descriptor.getNewestTime(getLong(content));
    }

    private static boolean isInline(long content) {
        return Descriptor.getKind(getLong(content)) != KIND_TREE;
    }
}
