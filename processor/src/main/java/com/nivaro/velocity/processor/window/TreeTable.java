package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.EntrySequence;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.SlotContents;
import com.nivaro.velocity.processor.window.tree.SortedEntries;
import java.util.function.LongConsumer;

/**
 * Maps keys to trees of {@link SortedEntries}. One key is open at a time. A slot holds a {@link Descriptor} and the
 * root's handle. If the only entry is (newest time, x, 0), as for most keys, it holds x and the key needs no block.
 */
final class TreeTable implements SlotContents {
    private static final int CONTENT_OFFSET = Long.BYTES;
    private static final int KIND_TREE = 0;
    private static final int KIND_INLINE = 1;

    private final int entryLongs;
    private final SortedEntries entries;
    private final KeyTable keys;
    private final TableSweeper sweeper;
    private final long[] inlineEntry = new long[3];
    private long openSequence;

    TreeTable(
            SortedEntries.Layout layout,
            TimeWindow window,
            SlabAllocator allocator,
            BlockCache blocks,
            LongConsumer entryReleaser) {
        entryLongs = layout.entryLongs();
        entries = new SortedEntries(layout, blocks, entryReleaser);
        keys = new KeyTable(allocator, blocks, this);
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
        openSequence = keys.findSequence(key.hash, key.array, key.offset, key.length);
        if (openSequence == KeyTable.NOT_FOUND || EntrySequence.getNewestEventTime(openSequence) <= cutoff) {
            return false;
        }
        long content = getLong(openSequence + CONTENT_OFFSET);
        if (isInline(openSequence)) {
            inlineEntry[0] = EntrySequence.getNewestEventTime(openSequence);
            inlineEntry[1] = content;
            entries.selectTree(NONE);
            entries.putEntry(inlineEntry);
        } else {
            entries.selectTree(content);
        }
        return true;
    }

    void closeUnchanged() {
        if (isInline(openSequence)) {
            entries.freeTree(entries.getRoot());
        }
    }

    /** Opens a key for {@link #closeChanged}. It is empty if it was absent or had no entry after {@code cutoff}. */
    void openOrCreateKey(WindowKey key, long cutoff) {
        if (tryOpenKey(key, cutoff)) {
            return;
        }
        if (openSequence == KeyTable.NOT_FOUND) {
            openSequence = keys.insertKey(key.hash, key.array, key.offset, key.length);
        } else {
            freeEntries(openSequence);
        }
        entries.selectTree(NONE);
    }

    /** Stores the open key, which must have an entry. It expires with {@code newestTime}. */
    void closeChanged(long newestTime) {
        long content = entries.getRoot();
        int kind = KIND_TREE;
        if (entries.hasOneEntry()) {
            long entry = entries.findFloor(Long.MAX_VALUE);
            if (getWord(entry, 0) == newestTime && (entryLongs == 2 || getWord(entry, 2) == 0)) {
                kind = KIND_INLINE;
                content = getWord(entry, 1);
                entries.freeTree(entries.getRoot());
            }
        }
        putLong(openSequence, Descriptor.encodeDescriptor(newestTime, kind, 0));
        putLong(openSequence + CONTENT_OFFSET, content);
    }

    /** Queues the long keys and the roots of the keys with these hashes, whose slots should be in the cache. */
    void prefetchBlocks(int[] hashes, int hashCount, Prefetcher prefetcher) {
        for (int index = 0; index < hashCount; index++) {
            long slot = keys.findSlotByHash(hashes[index]);
            if (slot == KeyTable.NOT_FOUND) {
                continue;
            }
            KeySlot.prefetchKey(slot, prefetcher);
            long sequence = slot + KeySlot.SEQUENCE_OFFSET;
            if (!isInline(sequence)) {
                prefetcher.queueRange(SlabAllocator.getAddress(getLong(sequence + CONTENT_OFFSET)), 4 * Long.BYTES);
            }
        }
    }

    boolean sweepSlice(long logTime, long cutoff) {
        return sweeper.sweepSlice(logTime, cutoff);
    }

    @Override
    public void freeEntries(long sequence) {
        if (!isInline(sequence)) {
            entries.freeTree(getLong(sequence + CONTENT_OFFSET));
        }
    }

    @Override
    public boolean freeDetachedNodes(int maxNodeCount) {
        return entries.freeDetachedNodes(maxNodeCount);
    }

    private static boolean isInline(long sequence) {
        return Descriptor.getKind(getLong(sequence)) == KIND_INLINE;
    }
}
