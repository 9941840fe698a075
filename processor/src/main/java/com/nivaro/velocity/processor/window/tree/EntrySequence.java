package com.nivaro.velocity.processor.window.tree;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.Descriptor.encodeDescriptor;
import static com.nivaro.velocity.processor.window.tree.Descriptor.getItemCount;
import static com.nivaro.velocity.processor.window.tree.Descriptor.getKind;
import static com.nivaro.velocity.processor.window.tree.Descriptor.getNewestTime;
import static com.nivaro.velocity.processor.window.tree.SlabAllocator.getAddress;

/**
 * Operations on the entries of one key. A sequence is 16 bytes in the key's slot: a {@link Descriptor}, then either its
 * only entry or the handle of a buffer. The buffer is unsorted, so an event of any lateness is appended without reading
 * it. When it is full, its expired entries are removed and it is resized; at the maximum size its entries move to an
 * {@link EntryTree}, whose root reference then precedes them in the block.
 *
 * <p>Time is divided into periods of half the codec's span. Buffered entries are always from the period of the newest
 * time or the one before, which keeps them decodable without tracking the oldest.
 */
public final class EntrySequence implements SlotContents {
    private static final int CONTENT_OFFSET = Long.BYTES;
    private static final int MAX_CAPACITY = 64;

    // A descriptor's kind is the capacity. These two are not the capacity of any plain block.
    private static final int INLINE_CAPACITY = 1;
    private static final int CAPACITY_WITH_TREE = MAX_CAPACITY - EntryTree.REFERENCE_BYTES / Long.BYTES;

    private final EntryCodec codec;
    private final BlockCache blocks;
    private final EntryBatch batch;
    private final EntryTree tree;
    private final TreePrefetcher treePrefetcher;
    private final long[] eventEntries;
    private final long periodMillis;

    public EntrySequence(EntryCodec codec, BlockCache blocks) {
        this.codec = codec;
        this.blocks = blocks;
        eventEntries = new long[codec.getMaxEntriesPerEvent()];
        batch = new EntryBatch(codec, MAX_CAPACITY + eventEntries.length);
        tree = new EntryTree(codec, blocks, batch);
        treePrefetcher = new TreePrefetcher(tree);
        periodMillis = codec.getSpanMillis() / 2;
    }

    public static void initializeSequence(long sequence, long time) {
        putLong(sequence, encodeDescriptor(time, INLINE_CAPACITY, 0));
    }

    public static long getNewestEventTime(long sequence) {
        return getNewestTime(getLong(sequence));
    }

    /** Queues the cache lines that the next {@link #addEvent}, and optionally {@link #sumEntries}, will access. */
    public void prefetchEntries(long sequence, boolean includesSum, Prefetcher prefetcher) {
        long descriptor = getLong(sequence);
        int capacity = getKind(descriptor);
        int entryCount = getItemCount(descriptor);
        if (capacity == INLINE_CAPACITY) {
            return;
        }
        long end = getBuffer(sequence, capacity) + (long) Math.min(entryCount + 1, capacity) * Long.BYTES;
        boolean readsAll = includesSum || entryCount == capacity;
        long start = readsAll ? getBlock(sequence) : end - Long.BYTES;
        prefetcher.queueRange(start, (int) (end - start));
        if (readsAll && capacity == CAPACITY_WITH_TREE) {
            treePrefetcher.queueRoot(start, entryCount == capacity);
        }
    }

    /** Loads all that {@link #prefetchEntries} has queued. */
    public void completePrefetch(long cutoff, Prefetcher prefetcher) {
        prefetcher.drainQueue();
        treePrefetcher.loadPaths(cutoff, prefetcher);
    }

    /** Adds an event whose {@code time} exceeds {@code cutoff}. */
    public void addEvent(long sequence, long time, long[] values, int firstColumn, long cutoff) {
        int addedCount = codec.encodeEvent(time, values, firstColumn, eventEntries);
        long descriptor = getLong(sequence);
        long newestTime = getNewestTime(descriptor);
        int capacity = getKind(descriptor);
        int entryCount = getItemCount(descriptor);
        long earliestTime = getEarliestBufferedTime(newestTime);
        boolean isInSpan = time >= earliestTime && time < earliestTime + 2 * periodMillis;
        if (isInSpan && entryCount + addedCount <= capacity) {
            long end = getBuffer(sequence, capacity) + (long) entryCount * Long.BYTES;
            for (int index = 0; index < addedCount; index++) {
                putLong(end + (long) index * Long.BYTES, eventEntries[index]);
            }
            putLong(sequence, encodeDescriptor(Math.max(newestTime, time), capacity, entryCount + addedCount));
        } else if (addedCount > 0) {
            batch.loadEntries(getBuffer(sequence, capacity), entryCount, newestTime, cutoff);
            for (int index = 0; index < addedCount; index++) {
                batch.appendEntry(time, eventEntries[index]);
            }
            newestTime = Math.max(newestTime, time);
            boolean isDecodable = isInSpan || batch.getOldestTime() >= getEarliestBufferedTime(newestTime);
            storeBatch(sequence, capacity, newestTime, isDecodable, cutoff);
        }
    }

    /** Adds the entries whose time exceeds {@code cutoff} to the totals. */
    public void sumEntries(long sequence, long cutoff, long[] totals, int totalsIndex) {
        long descriptor = getLong(sequence);
        int capacity = getKind(descriptor);
        long buffer = getBuffer(sequence, capacity);
        if (capacity == CAPACITY_WITH_TREE) {
            tree.sumEntries(getBlock(sequence), cutoff, totals, totalsIndex);
        }
        codec.sumEntries(buffer, getItemCount(descriptor), getNewestTime(descriptor), cutoff, totals, totalsIndex);
    }

    /** Frees the buffer and detaches the tree. */
    @Override
    public void freeEntries(long sequence) {
        int capacity = getKind(getLong(sequence));
        if (capacity == CAPACITY_WITH_TREE) {
            tree.detachTree(getBlock(sequence));
        }
        if (capacity != INLINE_CAPACITY) {
            int longCount = capacity == CAPACITY_WITH_TREE ? MAX_CAPACITY : capacity;
            blocks.freeBlock(getLong(sequence + CONTENT_OFFSET), longCount * Long.BYTES);
        }
    }

    @Override
    public boolean freeDetachedNodes(int maxNodeCount) {
        return tree.freeDetachedNodes(maxNodeCount);
    }

    /** Replaces the buffered entries with the batch. */
    private void storeBatch(long sequence, int capacity, long newestTime, boolean isDecodable, long cutoff) {
        int entryCount = batch.getSize();
        // The unused fifth amortises the scan for expired entries.
        int requiredCapacity = entryCount + entryCount / 4;
        if (!isDecodable
                || requiredCapacity > MAX_CAPACITY
                || (capacity == CAPACITY_WITH_TREE && EntryTree.hasEntriesAfter(getBlock(sequence), cutoff))) {
            if (capacity != CAPACITY_WITH_TREE) {
                replaceBlock(sequence, MAX_CAPACITY);
                EntryTree.initializeTree(getBlock(sequence));
            }
            tree.insertBatch(getBlock(sequence), cutoff);
            putLong(sequence, encodeDescriptor(newestTime, CAPACITY_WITH_TREE, 0));
            return;
        }
        if (requiredCapacity > capacity || 2 * requiredCapacity <= capacity || capacity == CAPACITY_WITH_TREE) {
            capacity = requiredCapacity == INLINE_CAPACITY
                    ? INLINE_CAPACITY
                    : SlabAllocator.roundBlockBytes(requiredCapacity * Long.BYTES) / Long.BYTES;
            replaceBlock(sequence, capacity);
        }
        batch.storeEntries(0, entryCount, getBuffer(sequence, capacity));
        putLong(sequence, encodeDescriptor(newestTime, capacity, entryCount));
    }

    private void replaceBlock(long sequence, int capacity) {
        freeEntries(sequence);
        if (capacity != INLINE_CAPACITY) {
            putLong(sequence + CONTENT_OFFSET, blocks.allocateBlock(capacity * Long.BYTES));
        }
    }

    private long getEarliestBufferedTime(long newestTime) {
        return (newestTime & -periodMillis) - periodMillis;
    }

    private static long getBlock(long sequence) {
        return getAddress(getLong(sequence + CONTENT_OFFSET));
    }

    private static long getBuffer(long sequence, int capacity) {
        if (capacity == INLINE_CAPACITY) {
            return sequence + CONTENT_OFFSET;
        }
        return getBlock(sequence) + (capacity == CAPACITY_WITH_TREE ? EntryTree.REFERENCE_BYTES : 0);
    }
}
