package com.nivaro.velocity.processor.window.tree;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.Descriptor.encodeDescriptor;
import static com.nivaro.velocity.processor.window.tree.Descriptor.getHeight;
import static com.nivaro.velocity.processor.window.tree.Descriptor.getItemCount;
import static com.nivaro.velocity.processor.window.tree.Descriptor.getNewestTime;
import static com.nivaro.velocity.processor.window.tree.SlabAllocator.getAddress;

import java.util.Arrays;

/**
 * Operations on B+ trees of entries in time order. A sum at any cutoff visits one node per level.
 *
 * <p>A reference to a node is a {@link Descriptor} and a handle; the handle of an empty tree is 0. A leaf is an array
 * of entries. An inner node is an array of records: a reference to a child, then per column the 128-bit sum of that
 * child and all later ones.
 *
 * <p>Nodes are never updated. Inserting a batch replaces the nodes on its paths with blocks of the exact size, so no
 * node has unused capacity, and splitting and expiry are part of the same pass.
 */
final class EntryTree {
    static final int REFERENCE_BYTES = 2 * Long.BYTES;

    private static final int MAX_LEAF_ENTRIES = 64;
    private static final int MAX_CHILD_COUNT = 16;
    private static final int HANDLE_OFFSET = Long.BYTES;

    /** The index of the first sum in a record. */
    private static final int SUMS_INDEX = 2;

    /** A detached inner node reuses its first sum for a reference to the next detached node. */
    private static final int NEXT_DETACHED_OFFSET = REFERENCE_BYTES;

    private final EntryCodec codec;
    private final BlockCache blocks;
    private final EntryBatch batch;
    private final EntryBatch leafEntries;
    private final int recordLongs;
    private final long recordBytes;

    /** The records of the nodes being built. Here a record has the sums of its own child only. */
    private long[] stack = new long[0];

    private int stackTop;
    private long detachedDescriptor;
    private long detachedHandle;

    EntryTree(EntryCodec codec, BlockCache blocks, EntryBatch batch) {
        this.codec = codec;
        this.blocks = blocks;
        this.batch = batch;
        leafEntries = new EntryBatch(codec);
        recordLongs = SUMS_INDEX + 2 * codec.getColumnCount();
        recordBytes = (long) recordLongs * Long.BYTES;
    }

    static boolean hasEntriesAfter(long root, long cutoff) {
        return getLong(root + HANDLE_OFFSET) != 0 && getNewestTime(getLong(root)) > cutoff;
    }

    static void initializeTree(long root) {
        putLong(root, 0);
        putLong(root + HANDLE_OFFSET, 0);
    }

    static boolean isLeaf(long reference) {
        return getHeight(getLong(reference)) == 0;
    }

    static long getNode(long reference) {
        return getAddress(getLong(reference + HANDLE_OFFSET));
    }

    int getNodeBytes(long descriptor) {
        return getItemCount(descriptor) * Long.BYTES * (getHeight(descriptor) == 0 ? 1 : recordLongs);
    }

    /** The inner node must have an entry after {@code cutoff}. */
    long findOldestLiveChild(long reference, long cutoff) {
        long child = getNode(reference);
        while (getNewestTime(getLong(child)) <= cutoff) {
            child += recordBytes;
        }
        return child;
    }

    long getLastChild(long reference) {
        return getNode(reference) + (getItemCount(getLong(reference)) - 1) * recordBytes;
    }

    /** Adds the entries whose time exceeds {@code cutoff} to the totals. */
    void sumEntries(long root, long cutoff, long[] totals, int totalsIndex) {
        if (!hasEntriesAfter(root, cutoff)) {
            return;
        }
        long reference = root;
        while (!isLeaf(reference)) {
            long child = findOldestLiveChild(reference, cutoff);
            for (int index = SUMS_INDEX; index < recordLongs && child != getLastChild(reference); index += 2) {
                long sum = child + recordBytes + (long) index * Long.BYTES;
                Int128.addTo(totals, totalsIndex + index - SUMS_INDEX, getLong(sum), getLong(sum + Long.BYTES));
            }
            reference = child;
        }
        long leaf = getLong(reference);
        codec.sumEntries(
                getNode(reference), getItemCount(leaf), Long.BYTES, getNewestTime(leaf), cutoff, totals, totalsIndex);
    }

    /** Inserts the batch, which is not empty and has no expired entry, and removes the leaves that have expired. */
    void insertBatch(long root, long cutoff) {
        if (!hasEntriesAfter(root, cutoff)) {
            detachTree(root);
        }
        batch.sortEntries();
        stackTop = 0;
        int height = getHeight(getLong(root));
        rewriteNode(root, 0, batch.getSize(), cutoff, true);
        while (stackTop > recordLongs) {
            packRecords(0, ++height);
        }
        long descriptor = stack[0];
        long handle = stack[1];
        while (getHeight(descriptor) > 0 && getItemCount(descriptor) == 1) {
            long record = getAddress(handle);
            long childDescriptor = getLong(record);
            long childHandle = getLong(record + HANDLE_OFFSET);
            freeNode(descriptor, handle);
            descriptor = childDescriptor;
            handle = childHandle;
        }
        putLong(root, descriptor);
        putLong(root + HANDLE_OFFSET, handle);
        // Frees faster than insertion allocates, so that memory stays bounded between sweeps.
        freeDetachedNodes(2);
    }

    /** Empties a tree in constant time; {@link #freeDetachedNodes} frees its nodes. */
    void detachTree(long reference) {
        long descriptor = getLong(reference);
        long handle = getLong(reference + HANDLE_OFFSET);
        if (getHeight(descriptor) > 0) {
            putLong(getAddress(handle) + NEXT_DETACHED_OFFSET, detachedDescriptor);
            putLong(getAddress(handle) + NEXT_DETACHED_OFFSET + HANDLE_OFFSET, detachedHandle);
            detachedDescriptor = descriptor;
            detachedHandle = handle;
        } else if (handle != 0) {
            freeNode(descriptor, handle);
        }
        initializeTree(reference);
    }

    /** Frees up to {@code maxNodeCount} detached inner nodes with their leaves. Returns whether any remain. */
    boolean freeDetachedNodes(int maxNodeCount) {
        for (int nodeCount = 0; nodeCount < maxNodeCount && detachedHandle != 0; nodeCount++) {
            long handle = detachedHandle;
            long descriptor = detachedDescriptor;
            detachedDescriptor = getLong(getAddress(handle) + NEXT_DETACHED_OFFSET);
            detachedHandle = getLong(getAddress(handle) + NEXT_DETACHED_OFFSET + HANDLE_OFFSET);
            for (int child = 0; child < getItemCount(descriptor); child++) {
                detachTree(getAddress(handle) + child * recordBytes);
            }
            freeNode(descriptor, handle);
        }
        return detachedHandle != 0;
    }

    private void freeNode(long descriptor, long handle) {
        blocks.freeBlock(handle, getNodeBytes(descriptor));
    }

    /** Frees a node and pushes the records of its replacements, which include a range of the batch. */
    private void rewriteNode(long reference, int fromIndex, int toIndex, long cutoff, boolean isOldest) {
        long descriptor = getLong(reference);
        long handle = getLong(reference + HANDLE_OFFSET);
        long address = getAddress(handle);
        int firstRecord = stackTop;
        if (getHeight(descriptor) == 0) {
            leafEntries.loadUnion(
                    address, getItemCount(descriptor), getNewestTime(descriptor), batch, fromIndex, toIndex);
        } else {
            rewriteChildren(descriptor, address, fromIndex, toIndex, cutoff, isOldest);
        }
        // Freeing first lets the replacement reuse the block while it is in the cache.
        if (handle != 0) {
            freeNode(descriptor, handle);
        }
        if (getHeight(descriptor) == 0) {
            packEntries();
        } else {
            packRecords(firstRecord, getHeight(descriptor));
        }
    }

    private void rewriteChildren(
            long descriptor, long address, int fromIndex, int toIndex, long cutoff, boolean isOldest) {
        long lastRecord = address + (getItemCount(descriptor) - 1) * recordBytes;
        for (long record = address; record <= lastRecord; record += recordBytes) {
            long child = getLong(record);
            if (getNewestTime(child) <= cutoff) {
                detachTree(record);
                continue;
            }
            int endIndex = record == lastRecord ? toIndex : fromIndex;
            while (endIndex < toIndex && batch.getTime(endIndex) <= getNewestTime(child)) {
                endIndex++;
            }
            if (endIndex > fromIndex || (isOldest && hasExpiredLeaf(record, cutoff))) {
                rewriteNode(record, fromIndex, endIndex, cutoff, isOldest);
            } else {
                pushUnchangedRecord(record, record == lastRecord);
            }
            fromIndex = endIndex;
            isOldest = false;
        }
    }

    private static boolean hasExpiredLeaf(long reference, long cutoff) {
        while (!isLeaf(reference)) {
            reference = getNode(reference);
        }
        return getNewestTime(getLong(reference)) <= cutoff;
    }

    private void pushUnchangedRecord(long record, boolean isLast) {
        int target = pushRecord(getLong(record), getLong(record + HANDLE_OFFSET));
        for (int index = SUMS_INDEX; index < recordLongs; index += 2) {
            long sum = record + (long) index * Long.BYTES;
            stack[target + index] = getLong(sum);
            stack[target + index + 1] = getLong(sum + Long.BYTES);
            if (!isLast) {
                long laterSum = sum + recordBytes;
                Int128.subtractFrom(stack, target + index, getLong(laterSum), getLong(laterSum + Long.BYTES));
            }
        }
    }

    /** Writes {@link #leafEntries} to leaves of even size and pushes their records. */
    private void packEntries() {
        for (int fromIndex = 0; fromIndex < leafEntries.getSize(); ) {
            int toIndex = fromIndex + splitEvenly(leafEntries.getSize() - fromIndex, MAX_LEAF_ENTRIES);
            while (leafEntries.getTime(toIndex - 1) - leafEntries.getTime(fromIndex) >= codec.getSpanMillis()) {
                toIndex--;
            }
            int entryCount = toIndex - fromIndex;
            long newestTime = leafEntries.getTime(toIndex - 1);
            long handle = blocks.allocateBlock(entryCount * Long.BYTES);
            leafEntries.storeEntries(fromIndex, toIndex, getAddress(handle));
            int record = pushRecord(encodeDescriptor(newestTime, 0, entryCount), handle);
            Arrays.fill(stack, record + SUMS_INDEX, record + recordLongs, 0);
            codec.sumEntries(
                    getAddress(handle),
                    entryCount,
                    Long.BYTES,
                    newestTime,
                    Descriptor.MIN_TIME,
                    stack,
                    record + SUMS_INDEX);
            fromIndex = toIndex;
        }
    }

    /** Moves the records from {@code firstRecord} on to inner nodes of even size and pushes those nodes' records. */
    private void packRecords(int firstRecord, int height) {
        int end = stackTop;
        stackTop = firstRecord;
        for (int start = firstRecord; start < end; ) {
            int childCount = splitEvenly((end - start) / recordLongs, MAX_CHILD_COUNT);
            int longCount = childCount * recordLongs;
            int lastRecord = start + longCount - recordLongs;
            for (int later = lastRecord; later > start; later -= recordLongs) {
                for (int index = later + SUMS_INDEX; index < later + recordLongs; index += 2) {
                    Int128.addTo(stack, index - recordLongs, stack[index], stack[index + 1]);
                }
            }
            long handle = blocks.allocateBlock(longCount * Long.BYTES);
            for (int index = 0; index < longCount; index++) {
                putLong(getAddress(handle) + (long) index * Long.BYTES, stack[start + index]);
            }
            int record = pushRecord(encodeDescriptor(getNewestTime(stack[lastRecord]), height, childCount), handle);
            System.arraycopy(stack, start + SUMS_INDEX, stack, record + SUMS_INDEX, recordLongs - SUMS_INDEX);
            start += longCount;
        }
    }

    /** Returns the index of a new record, whose sums are undefined. */
    private int pushRecord(long descriptor, long handle) {
        int record = stackTop;
        stackTop += recordLongs;
        if (stackTop > stack.length) {
            stack = Arrays.copyOf(stack, 2 * stackTop);
        }
        stack[record] = descriptor;
        stack[record + 1] = handle;
        return record;
    }

    private static int splitEvenly(int itemCount, int maxPartSize) {
        return Math.ceilDiv(itemCount, Math.ceilDiv(itemCount, maxPartSize));
    }
}
