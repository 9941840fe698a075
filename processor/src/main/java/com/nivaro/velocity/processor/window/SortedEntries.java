package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.SlabAllocator.getAddress;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Operations on the selected B+ tree of fixed-size entries. An entry is 2 or 3 longs, of which the first {@code
 * sortLongs} order it. It has a 128-bit weight, and the weight of a suffix is found with one node per level.
 *
 * <p>A node is {@code | height: 32 | record count: 32 |} and its records, in the smallest block that fits. A record of
 * an inner node is the sort key of a child's last entry, the child's weight and its handle. Nodes are split when they
 * are full and freed when they are empty. An address is valid until the next change.
 */
final class SortedEntries {
    static final long NONE = 0;

    private static final int MAX_RECORD_COUNT = 32;
    private static final int HEADER_BYTES = Long.BYTES;

    /**
     * The shape of an entry.
     *
     * @param isWeighted whether the longs after the sort key are the weight; otherwise every entry weighs 1
     */
    record Layout(int entryLongs, int sortLongs, boolean isWeighted) {}

    private final int entryLongs;
    private final int sortLongs;
    private final boolean isWeighted;
    private final BlockCache blocks;
    private final LongConsumer entryReleaser;
    private final long[] searchKey;
    private final long[] childWeight = new long[2];
    private long[] detachedNodes = {};
    private int detachedCount;
    private long root;

    /** {@code entryReleaser} gets the address of every entry that is replaced or removed. */
    SortedEntries(Layout layout, BlockCache blocks, LongConsumer entryReleaser) {
        entryLongs = layout.entryLongs();
        sortLongs = layout.sortLongs();
        isWeighted = layout.isWeighted();
        this.blocks = blocks;
        this.entryReleaser = entryReleaser;
        searchKey = new long[sortLongs];
    }

    static long getWord(long entry, int index) {
        return getLong(entry + (long) index * Long.BYTES);
    }

    /** Selects the tree with this root handle, which is {@link #NONE} if it is empty. */
    void selectTree(long rootHandle) {
        root = rootHandle;
    }

    long getRoot() {
        return root;
    }

    boolean hasOneEntry() {
        return getLong(getAddress(root)) == 1;
    }

    /** Returns the first entry whose sort key is at least that of {@code key}, or {@link #NONE}. */
    long findCeiling(long[] key) {
        for (long node = root; node != NONE; ) {
            int index = findIndex(node, key);
            if (index == getCount(node)) {
                return NONE;
            }
            if (isLeaf(node)) {
                return getRecord(node, index);
            }
            node = getChild(node, index);
        }
        return NONE;
    }

    /** Returns the entry after {@code entry}, or {@link #NONE}. */
    long findNext(long entry) {
        copySortKey(entry, searchKey);
        for (int index = sortLongs - 1; index >= 0; index--) {
            if (++searchKey[index] != Long.MIN_VALUE) {
                return findCeiling(searchKey);
            }
        }
        return NONE;
    }

    void copySortKey(long entry, long[] key) {
        for (int index = 0; index < sortLongs; index++) {
            key[index] = getWord(entry, index);
        }
    }

    /** Returns the last entry whose first long is at most {@code time}, or {@link #NONE}. */
    long findFloor(long time) {
        return root == NONE ? NONE : findFloor(root, time);
    }

    /** Returns the first entry whose longs after the first equal those of {@code entry}. It visits every entry. */
    long scanForValue(long[] entry) {
        return root == NONE ? NONE : scanForValue(root, entry);
    }

    /** Adds the weight of the entries whose first long exceeds {@code cutoff} to the 128-bit total at {@code index}. */
    void sumWeights(long cutoff, long[] totals, int totalIndex) {
        for (long node = root; node != NONE; ) {
            int index = 0;
            while (index < getCount(node) && getLong(getRecord(node, index)) <= cutoff) {
                index++;
            }
            boolean descends = !isLeaf(node) && index < getCount(node);
            sumRecords(node, descends ? index + 1 : index, totals, totalIndex);
            node = descends ? getChild(node, index) : NONE;
        }
    }

    /** Inserts {@code entry}, or replaces the one with the same sort key. */
    void putEntry(long[] entry) {
        root = putEntry(root == NONE ? allocateNode(0, 0) : root, entry);
        if (getCount(root) > MAX_RECORD_COUNT) {
            root = replaceChild(allocateNode(getHeight(root) + 1, 1), 0, root);
        }
        // Frees faster than insertion allocates, so that memory stays bounded between sweeps.
        freeDetachedNodes(2);
    }

    void removeEntry(long entry) {
        copySortKey(entry, searchKey);
        root = removeFrom(root);
        while (root != NONE && !isLeaf(root) && getCount(root) == 1) {
            long child = getChild(root, 0);
            freeNode(root);
            root = child;
        }
    }

    /** Frees one node of a tree, and leaves its children to {@link #freeDetachedNodes}. */
    void freeTree(long node) {
        for (int index = 0; index < getCount(node); index++) {
            if (isLeaf(node)) {
                entryReleaser.accept(getRecord(node, index));
                continue;
            }
            if (detachedCount == detachedNodes.length) {
                detachedNodes = Arrays.copyOf(detachedNodes, 2 * detachedCount + MAX_RECORD_COUNT);
            }
            detachedNodes[detachedCount++] = getChild(node, index);
        }
        freeNode(node);
    }

    /** Frees up to {@code maxNodeCount} nodes, and returns whether any remain. */
    boolean freeDetachedNodes(int maxNodeCount) {
        for (int nodeCount = 0; nodeCount < maxNodeCount && detachedCount > 0; nodeCount++) {
            freeTree(detachedNodes[--detachedCount]);
        }
        return detachedCount > 0;
    }

    private long findFloor(long node, long time) {
        int index = getCount(node);
        while (index > 0 && getLong(getRecord(node, index - 1)) > time) {
            index--;
        }
        if (isLeaf(node)) {
            return index == 0 ? NONE : getRecord(node, index - 1);
        }
        long entry = index < getCount(node) ? findFloor(getChild(node, index), time) : NONE;
        return entry == NONE && index > 0 ? findFloor(getChild(node, index - 1), time) : entry;
    }

    private long scanForValue(long node, long[] entry) {
        for (int index = 0; index < getCount(node); index++) {
            long record = isLeaf(node) ? getRecord(node, index) : scanForValue(getChild(node, index), entry);
            if (record != NONE && getWord(record, 1) == entry[1] && getWord(record, 2) == entry[2]) {
                return record;
            }
        }
        return NONE;
    }

    /** Returns the node's new handle. It may have one record too many. */
    private long putEntry(long node, long[] entry) {
        int index = findIndex(node, entry);
        if (!isLeaf(node)) {
            index = Math.min(index, getCount(node) - 1);
            return replaceChild(node, index, putEntry(getChild(node, index), entry));
        }
        if (index < getCount(node) && compareKey(getRecord(node, index), entry) == 0) {
            entryReleaser.accept(getRecord(node, index));
        } else {
            node = resizeNode(node, index, 1);
        }
        for (int word = 0; word < entryLongs; word++) {
            putLong(getRecord(node, index) + (long) word * Long.BYTES, entry[word]);
        }
        return node;
    }

    private long removeFrom(long node) {
        int index = findIndex(node, searchKey);
        if (isLeaf(node)) {
            entryReleaser.accept(getRecord(node, index));
            return resizeNode(node, index, -1);
        }
        long child = removeFrom(getChild(node, index));
        return child == NONE ? resizeNode(node, index, -1) : replaceChild(node, index, child);
    }

    private long replaceChild(long node, int index, long child) {
        int childCount = getCount(child);
        if (childCount <= MAX_RECORD_COUNT) {
            describeChild(node, index, child);
            return node;
        }
        node = resizeNode(node, index, 1);
        describeChild(node, index, copyNode(child, 0, childCount / 2));
        describeChild(node, index + 1, copyNode(child, childCount / 2, childCount));
        freeNode(child);
        return node;
    }

    private void describeChild(long node, int index, long child) {
        long record = getRecord(node, index);
        long weight = record + (long) sortLongs * Long.BYTES;
        moveBytes(getRecord(child, getCount(child) - 1), record, weight - record);
        Arrays.fill(childWeight, 0);
        sumRecords(child, 0, childWeight, 0);
        putLong(weight, childWeight[0]);
        putLong(weight + Long.BYTES, childWeight[1]);
        putLong(weight + 2 * Long.BYTES, child);
    }

    private void sumRecords(long node, int fromIndex, long[] totals, int totalIndex) {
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
    private long resizeNode(long node, int index, int change) {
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

    private long copyNode(long node, int fromIndex, int toIndex) {
        long copy = allocateNode(getHeight(node), toIndex - fromIndex);
        long source = getRecord(node, fromIndex);
        moveBytes(source, getRecord(copy, 0), getRecord(node, toIndex) - source);
        return copy;
    }

    /** Returns the index of the first record whose sort key is at least that of {@code key}. */
    private int findIndex(long node, long[] key) {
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

    private int compareKey(long record, long[] key) {
        for (int index = 0; index < sortLongs; index++) {
            int order = Long.compare(getWord(record, index), key[index]);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    private long allocateNode(int height, int count) {
        long node = blocks.allocateBlock(getBlockBytes(height, count));
        putLong(getAddress(node), encodeHeader(height, count));
        return node;
    }

    private void freeNode(long node) {
        blocks.freeBlock(node, getBlockBytes(getHeight(node), getCount(node)));
    }

    private int getBlockBytes(int height, int count) {
        return SlabAllocator.roundBlockBytes(HEADER_BYTES + Math.max(1, count) * getRecordBytes(height));
    }

    private int getRecordBytes(int height) {
        return (height == 0 ? entryLongs : sortLongs + 3) * Long.BYTES;
    }

    private long getRecord(long node, int index) {
        return getAddress(node) + HEADER_BYTES + (long) index * getRecordBytes(getHeight(node));
    }

    private long getChild(long node, int index) {
        return getWord(getRecord(node, index), sortLongs + 2);
    }

    private static long encodeHeader(int height, int count) {
        return (long) height << Integer.SIZE | count;
    }

    private static int getCount(long node) {
        return (int) getLong(getAddress(node));
    }

    private static int getHeight(long node) {
        return (int) (getLong(getAddress(node)) >>> Integer.SIZE);
    }

    private static boolean isLeaf(long node) {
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
