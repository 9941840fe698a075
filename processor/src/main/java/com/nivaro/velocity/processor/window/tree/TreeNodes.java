package com.nivaro.velocity.processor.window.tree;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.SlabAllocator.getAddress;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;

import java.util.Arrays;

/**
 * The layout of the nodes of {@link SortedEntries}, which are identified by their handles.
 *
 * <p>A node is {@code | height: 32 | record count: 32 |} and its records, in the smallest block that fits. A record of
 * a leaf is an entry. A record of an inner node is the sort key of a child's last entry, the child's 128-bit weight
 * and its handle.
 */
final class TreeNodes {
    private static final int HEADER_BYTES = Long.BYTES;

    private final int entryLongs;
    private final int sortLongs;
    private final boolean isWeighted;
    private final BlockCache blocks;
    private final long[] childWeight = new long[2];

    TreeNodes(SortedEntries.Layout layout, BlockCache blocks) {
        entryLongs = layout.entryLongs();
        sortLongs = layout.sortLongs();
        isWeighted = layout.isWeighted();
        this.blocks = blocks;
    }

    void describeChild(long node, int index, long child) {
        long record = getRecord(node, index);
        long weight = record + (long) sortLongs * Long.BYTES;
        moveBytes(getRecord(child, getCount(child) - 1), record, weight - record);
        Arrays.fill(childWeight, 0);
        sumRecords(child, 0, childWeight, 0);
        putLong(weight, childWeight[0]);
        putLong(weight + Long.BYTES, childWeight[1]);
        putLong(weight + 2 * Long.BYTES, child);
    }

    void sumRecords(long node, int fromIndex, long[] totals, int totalIndex) {
        int count = getCount(node);
        if (isLeaf(node) && !isWeighted) {
            Int128.addTo(totals, totalIndex, count - fromIndex, 0);
            return;
        }
        int recordBytes = getRecordBytes(getHeight(node));
        boolean hasHighWord = recordBytes > (sortLongs + 1) * Long.BYTES;
        long weight = getRecord(node, fromIndex) + (long) sortLongs * Long.BYTES;
        for (int index = fromIndex; index < count; index++, weight += recordBytes) {
            long low = getLong(weight);
            Int128.addTo(totals, totalIndex, low, hasHighWord ? getLong(weight + Long.BYTES) : low >> 63);
        }
    }

    /** Opens a gap at {@code index} if {@code change} is 1, or removes that record if -1. Returns the new handle. */
    long resizeNode(long node, int index, int change) {
        int height = getHeight(node);
        int count = getCount(node);
        if (count + change == 0) {
            freeNode(node);
            return NONE;
        }
        long resized = node;
        if (getBlockBytes(height, count + change) != getBlockBytes(height, count)) {
            resized = allocateNode(height, count + change);
            moveBytes(getRecord(node, 0), getRecord(resized, 0), (long) index * getRecordBytes(height));
        }
        int firstMoved = change > 0 ? index : index + 1;
        long source = getRecord(node, firstMoved);
        moveBytes(source, getRecord(resized, firstMoved + change), getRecord(node, count) - source);
        if (resized == node) {
            putLong(getAddress(node), encodeHeader(height, count + change));
        } else {
            freeNode(node);
        }
        return resized;
    }

    long copyNode(long node, int fromIndex, int toIndex) {
        long copy = allocateNode(getHeight(node), toIndex - fromIndex);
        long source = getRecord(node, fromIndex);
        moveBytes(source, getRecord(copy, 0), getRecord(node, toIndex) - source);
        return copy;
    }

    /** Returns the index of the first record whose sort key is at least that of {@code key}. */
    int findIndex(long node, long[] key) {
        int low = 0;
        int high = getCount(node);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKey(getRecord(node, middle), key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int compareKey(long record, long[] key) {
        for (int index = 0; index < sortLongs; index++) {
            int order = Long.compare(SortedEntries.getWord(record, index), key[index]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    long allocateNode(int height, int count) {
        long node = blocks.allocateBlock(getBlockBytes(height, count));
        putLong(getAddress(node), encodeHeader(height, count));
        return node;
    }

    void freeNode(long node) {
        blocks.freeBlock(node, getBlockBytes(getHeight(node), getCount(node)));
    }

    private int getBlockBytes(int height, int count) {
        return SlabAllocator.roundBlockBytes(HEADER_BYTES + Math.max(1, count) * getRecordBytes(height));
    }

    private int getRecordBytes(int height) {
        return (height == 0 ? entryLongs : sortLongs + 3) * Long.BYTES;
    }

    long getRecord(long node, int index) {
        return getAddress(node) + HEADER_BYTES + (long) index * getRecordBytes(getHeight(node));
    }

    long getChild(long node, int index) {
        return SortedEntries.getWord(getRecord(node, index), sortLongs + 2);
    }

    private static long encodeHeader(int height, int count) {
        return (long) height << Integer.SIZE | count;
    }

    static int getCount(long node) {
        return (int) getLong(getAddress(node));
    }

    static int getHeight(long node) {
        return (int) (getLong(getAddress(node)) >>> Integer.SIZE);
    }

    static boolean isLeaf(long node) {
        return getHeight(node) == 0;
    }

    /** The ranges may overlap. */
    private static void moveBytes(long source, long target, long byteCount) {
        for (long moved = 0; moved < byteCount; moved += Long.BYTES) {
            long offset = target > source ? byteCount - Long.BYTES - moved : moved;
            putLong(target + offset, getLong(source + offset));
        }
    }
}
