package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.KeyRecord;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SlotContents;
import com.nivaro.velocity.processor.window.tree.SortedEntries;
import java.util.function.LongConsumer;

/**
 * Maps keys to trees of {@link SortedEntries}. One key is open at a time. The content of its {@link KeyRecord} is the
 * root's handle. If the only entry is (newest time, x, 0), as for most keys, the content is x and the key needs no node.
 */
final class TreeTable implements SlotContents {
    private static final int STATE_TREE = 0;
    private static final int STATE_INLINE = 1;

    private final int entryLongs;
    private final SortedEntries entries;
    private final BlockCache blocks;
    private final KeyTable keys;
    private final TableSweeper sweeper;
    private final long[] inlineEntry = new long[3];
    private long openSlot;

    TreeTable(
            SortedEntries.Layout layout,
            TimeWindow window,
            SlabAllocator allocator,
            BlockCache blocks,
            LongConsumer entryReleaser) {
        this.blocks = blocks;
        entryLongs = layout.entryLongs();
        entries = new SortedEntries(layout, blocks, entryReleaser);
        keys = new KeyTable(allocator, this);
        sweeper = new TableSweeper(keys, this, blocks, window.getTypicalLengthMillis());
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
        openSlot = keys.findSlot(key.hash, key.array, key.offset, key.length);
        if (openSlot == KeyTable.NOT_FOUND || KeyRecord.getNewestTime(openSlot) <= cutoff) {
            return false;
        }
        long content = getLong(KeyRecord.getLastWord(openSlot));
        if (isInline(openSlot)) {
            inlineEntry[0] = KeyRecord.getNewestTime(openSlot);
            inlineEntry[1] = content;
            entries.selectTree(NONE);
            entries.putEntry(inlineEntry);
        } else {
            entries.selectTree(content);
        }
        return true;
    }

    void closeUnchanged() {
        if (isInline(openSlot)) {
            entries.freeTree(entries.getRoot());
        }
    }

    /** Opens a key for {@link #closeChanged}. It is empty if it was absent or had no entry after {@code cutoff}. */
    void openOrCreateKey(WindowKey key, long cutoff) {
        if (tryOpenKey(key, cutoff)) {
            return;
        }
        if (openSlot == KeyTable.NOT_FOUND) {
            openSlot = keys.insertSlot(key.hash);
            KeyRecord.createRecord(openSlot, key.array, key.offset, key.length, Long.BYTES, blocks);
        } else {
            freeTree(openSlot);
        }
        entries.selectTree(NONE);
    }

    /** Stores the open key, which must have an entry. It expires with {@code newestTime}. */
    void closeChanged(long newestTime) {
        long content = entries.getRoot();
        int state = STATE_TREE;
        if (entries.hasOneEntry()) {
            long entry = entries.findFloor(Long.MAX_VALUE);
            if (getWord(entry, 0) == newestTime && (entryLongs == 2 || getWord(entry, 2) == 0)) {
                state = STATE_INLINE;
                content = getWord(entry, 1);
                entries.freeTree(entries.getRoot());
            }
        }
        KeyRecord.setState(openSlot, newestTime, state);
        putLong(KeyRecord.getLastWord(openSlot), content);
    }

    /** Queues the records of the keys with these hashes, whose buckets should be in the cache. */
    void prefetchRecords(int[] hashes, int hashCount, Prefetcher prefetcher) {
        for (int index = 0; index < hashCount; index++) {
            long slot = keys.findSlotByHash(hashes[index]);
            if (slot != KeyTable.NOT_FOUND) {
                prefetcher.queueRange(KeyRecord.getStart(slot), KeyRecord.getByteCount(slot));
            }
        }
    }

    /** Queues the roots of the keys with these hashes, whose records should be in the cache. */
    void prefetchRoots(int[] hashes, int hashCount, Prefetcher prefetcher) {
        for (int index = 0; index < hashCount; index++) {
            long slot = keys.findSlotByHash(hashes[index]);
            if (slot != KeyTable.NOT_FOUND && !isInline(slot)) {
                prefetcher.queueRange(SlabAllocator.getAddress(getLong(KeyRecord.getLastWord(slot))), 4 * Long.BYTES);
            }
        }
    }

    boolean sweepSlice(long logTime, long cutoff) {
        return sweeper.sweepSlice(logTime, cutoff);
    }

    @Override
    public void freeEntries(long slot) {
        freeTree(slot);
        KeyRecord.freeRecord(slot, blocks);
    }

    @Override
    public boolean freeDetachedNodes(int maxNodeCount) {
        return entries.freeDetachedNodes(maxNodeCount);
    }

    private void freeTree(long slot) {
        if (!isInline(slot)) {
            entries.freeTree(getLong(KeyRecord.getLastWord(slot)));
        }
    }

    private static boolean isInline(long slot) {
        return KeyRecord.getState(slot) == STATE_INLINE;
    }
}
