package com.nivaro.velocity.processor.window.tree;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.KeyRecord.getByteCount;
import static com.nivaro.velocity.processor.window.tree.KeyRecord.getLastWord;
import static com.nivaro.velocity.processor.window.tree.KeyRecord.getNewestTime;
import static com.nivaro.velocity.processor.window.tree.KeyRecord.getStart;
import static com.nivaro.velocity.processor.window.tree.KeyRecord.getState;

/**
 * Operations on the entries of one key. The content of its {@link KeyRecord} is a ring buffer in order of arrival. An
 * event of any lateness overwrites the entry at the cursor if that has expired or is empty (0), so expiry needs no work
 * of its own. Otherwise the ring is rebuilt without its expired entries, in a block of the size that it then needs.
 *
 * <p>A ring of the maximum size moves to an {@link EntryTree}, whose root reference follows the key. The ring is then a
 * short buffer that is inserted into the tree whenever the cursor reaches its end.
 *
 * <p>The state in the slot is {@code | has tree: 1 | cursor: 9 |}. The cursor counts the entries after it. An entry is
 * accessed as the high bytes of the word that ends with it.
 *
 * <p>Time is divided into periods of half the codec's span. A ring's entries are always from the period of the newest
 * time or the one before, which keeps them decodable. The first event of a period rebuilds the ring, which is also when
 * it shrinks. The key's hash shifts the periods, so that keys do not rebuild all at once.
 */
public final class EntryRings implements SlotContents {
    private static final int MAX_CAPACITY = 512;
    private static final int CURSOR_MASK = MAX_CAPACITY - 1;
    private static final int HAS_TREE = MAX_CAPACITY;
    private static final int TREE_BUFFER_CAPACITY = 64;

    private final EntryCodec codec;
    private final BlockCache blocks;
    private final EntryBatch batch;
    private final EntryTree tree;
    private final TreePrefetcher treePrefetcher;
    private final long[] eventEntries;
    private final long periodMillis;
    private final int entryBytes;
    private final long entryMask;

    /** That of the latest new key. It only guides prefetching. */
    private int typicalHeaderBytes;

    public EntryRings(EntryCodec codec, BlockCache blocks) {
        this.codec = codec;
        this.blocks = blocks;
        eventEntries = new long[codec.getMaxEntriesPerEvent()];
        batch = new EntryBatch(codec);
        tree = new EntryTree(codec, blocks, batch);
        treePrefetcher = new TreePrefetcher(tree);
        periodMillis = codec.getSpanMillis() / 2;
        entryBytes = codec.getPackedBytes();
        entryMask = EntryCodec.getEntryMask(entryBytes);
    }

    /** Gives an empty slot a record with no entry. */
    public void createRing(long slot, byte[] array, int offset, int length, long time) {
        typicalHeaderBytes = KeyRecord.getHeaderBytes(length);
        KeyRecord.createRecord(slot, array, offset, length, entryBytes, blocks);
        KeyRecord.setState(slot, time, getCapacity(slot, typicalHeaderBytes) - 1);
    }

    /** Queues the blocks that the next {@code keyCount} calls of {@link #createRing} will probably get. */
    public void prefetchNewRings(int keyCount, Prefetcher prefetcher) {
        blocks.prefetchBlocks(typicalHeaderBytes + entryBytes, keyCount, prefetcher);
    }

    /** Queues the cache lines that an {@link #addEvent} near {@code time}, and optionally {@link #sumEntries}, will access. */
    public void prefetchEntries(long slot, int hash, long time, boolean includesSum, Prefetcher prefetcher) {
        long start = getStart(slot);
        int state = getState(slot);
        if (includesSum || state == HAS_TREE || ((getNewestTime(slot) + hash) ^ (time + hash)) >= periodMillis) {
            prefetcher.queueRange(start, getByteCount(slot));
            if (state >= HAS_TREE) {
                treePrefetcher.queueKey(slot, state == HAS_TREE);
            }
        } else {
            prefetcher.queueRange(start, Math.clamp(typicalHeaderBytes, Long.BYTES, getByteCount(slot)));
            prefetcher.queueWord(getWordAddress(slot, state & CURSOR_MASK));
        }
    }

    /** Loads all that {@link #prefetchEntries} has queued. */
    public void completePrefetch(long cutoff, Prefetcher prefetcher) {
        prefetcher.drainQueue();
        treePrefetcher.loadPaths(cutoff, prefetcher);
    }

    /** Adds an event whose {@code time} exceeds {@code cutoff}. */
    public void addEvent(long slot, int hash, long time, long[] values, int firstColumn, long cutoff) {
        int addedCount = codec.encodeEvent(time, values, firstColumn, eventEntries);
        for (int index = 0; index < addedCount; index++) {
            if (!tryOverwriteEntry(slot, hash, time, eventEntries[index], cutoff)) {
                rebuildRing(slot, hash, time, eventEntries[index], cutoff);
            }
        }
    }

    /** Adds the entries whose time exceeds {@code cutoff} to the totals. */
    public void sumEntries(long slot, long cutoff, long[] totals, int totalsIndex) {
        int state = getState(slot);
        int capacity = getCapacity(slot, getRingOffset(slot, state));
        int entryCount = capacity;
        if (state >= HAS_TREE) {
            tree.sumEntries(getRoot(slot), cutoff, totals, totalsIndex);
            entryCount -= 1 + (state & CURSOR_MASK);
        }
        long firstWord = getWordAddress(slot, capacity - 1);
        codec.sumEntries(firstWord, entryCount, entryBytes, getNewestTime(slot), cutoff, totals, totalsIndex);
    }

    /** Frees the record and detaches the tree. */
    @Override
    public void freeEntries(long slot) {
        if (getState(slot) >= HAS_TREE) {
            tree.detachTree(getRoot(slot));
        }
        KeyRecord.freeRecord(slot, blocks);
    }

    @Override
    public boolean freeDetachedNodes(int maxNodeCount) {
        return tree.freeDetachedNodes(maxNodeCount);
    }

    static long getRoot(long slot) {
        return getStart(slot) + KeyRecord.getHeaderBytes(KeyRecord.getKeyLength(slot));
    }

    private boolean tryOverwriteEntry(long slot, int hash, long time, long entry, long cutoff) {
        long newestTime = getNewestTime(slot);
        int state = getState(slot);
        long address = getWordAddress(slot, state & CURSOR_MASK);
        long word = getLong(address);
        long previous = word & entryMask;
        // One branch, because whether a free entry is empty or expired is unpredictable.
        boolean isLive = ((previous | -previous) & (cutoff - codec.decodeTime(word, newestTime))) < 0;
        long timeInSpan = time - getEarliestTime(newestTime, hash);
        if (isLive || state == HAS_TREE || (timeInSpan & -2 * periodMillis) != 0) {
            return false;
        }
        putLong(address, (word ^ previous) | entry);
        int capacityIfWrapped = getCapacity(slot, getRingOffset(slot, state)) & ((state - 1) >> 31);
        KeyRecord.setState(slot, Math.max(newestTime, time), state - 1 + capacityIfWrapped);
        return true;
    }

    private void rebuildRing(long slot, int hash, long time, long entry, long cutoff) {
        int state = getState(slot);
        int capacity = getCapacity(slot, getRingOffset(slot, state));
        int cursor = state & CURSOR_MASK;
        long newestTime = getNewestTime(slot);
        batch.clearEntries(capacity + 1);
        batch.loadEntries(getWordAddress(slot, cursor), cursor + 1, newestTime, cutoff);
        batch.loadEntries(getWordAddress(slot, capacity - 1), capacity - 1 - cursor, newestTime, cutoff);
        batch.appendEntry(time, entry);
        newestTime = Math.max(newestTime, time);

        int headerBytes = KeyRecord.getHeaderBytes(KeyRecord.getKeyLength(slot));
        // The unused entries amortize the next rebuild.
        int requiredCapacity = batch.getSize() + batch.getSize() / 8;
        if (requiredCapacity >= MAX_CAPACITY
                || (state >= HAS_TREE && EntryTree.hasEntriesAfter(getRoot(slot), cutoff))
                || batch.getOldestTime() < getEarliestTime(newestTime, hash)) {
            int ringOffset = headerBytes + EntryTree.REFERENCE_BYTES;
            if (state < HAS_TREE) {
                KeyRecord.resizeRecord(slot, headerBytes, ringOffset + TREE_BUFFER_CAPACITY * entryBytes, blocks);
                EntryTree.initializeTree(getRoot(slot));
            }
            tree.insertBatch(getRoot(slot), cutoff);
            KeyRecord.setState(slot, newestTime, HAS_TREE | storeEntries(slot, ringOffset, 0));
            return;
        }
        if (state >= HAS_TREE) {
            tree.detachTree(getRoot(slot));
        }
        if (requiredCapacity > capacity || 3 * (requiredCapacity + 1) <= 2 * capacity || state >= HAS_TREE) {
            KeyRecord.resizeRecord(slot, headerBytes, headerBytes + requiredCapacity * entryBytes, blocks);
        }
        KeyRecord.setState(slot, newestTime, storeEntries(slot, headerBytes, batch.getSize()));
    }

    /** Fills the ring with the first {@code entryCount} entries of the batch and empty ones. Returns the cursor. */
    private int storeEntries(long slot, int ringOffset, int entryCount) {
        int capacity = getCapacity(slot, ringOffset);
        long firstWord = getWordAddress(slot, capacity - 1);
        long bytesBeforeRing = getLong(firstWord) & ~entryMask;
        // Descending, because each store overwrites the end of the entry before it.
        KeyRecord.zeroWords(firstWord, getLastWord(slot) + Long.BYTES);
        putLong(firstWord, 0);
        for (int index = entryCount - 1; index >= 0; index--) {
            putLong(firstWord + (long) index * entryBytes, batch.getEntry(index));
        }
        putLong(firstWord, (entryCount == 0 ? 0 : batch.getEntry(0)) | bytesBeforeRing);
        return entryCount == capacity ? capacity - 1 : capacity - 1 - entryCount;
    }

    private long getEarliestTime(long newestTime, int hash) {
        return ((newestTime + hash) & -periodMillis) - periodMillis - hash;
    }

    private static int getRingOffset(long slot, int state) {
        return KeyRecord.getHeaderBytes(KeyRecord.getKeyLength(slot)) + state / HAS_TREE * EntryTree.REFERENCE_BYTES;
    }

    private int getCapacity(long slot, int ringOffset) {
        return Math.min(MAX_CAPACITY, (getByteCount(slot) - ringOffset) / entryBytes);
    }

    private long getWordAddress(long slot, int cursor) {
        return getLastWord(slot) - (long) cursor * entryBytes;
    }
}
