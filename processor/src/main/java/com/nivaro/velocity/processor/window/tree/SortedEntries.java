package com.nivaro.velocity.processor.window.tree;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.TreeNodes.getCount;
import static com.nivaro.velocity.processor.window.tree.TreeNodes.getHeight;
import static com.nivaro.velocity.processor.window.tree.TreeNodes.isLeaf;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Operations on the selected B+ tree of fixed-size entries. An entry is 2 or 3 longs, of which the first {@code
 * sortLongs} order it. It has a 128-bit weight, and the weight of a suffix is found with one node per level.
 *
 * <p>Nodes are split when they are full and freed when they are empty. An address is valid until the next change.
 */
public final class SortedEntries {
    public static final long NONE = 0;

    private static final int MAX_RECORD_COUNT = 32;

    /**
     * The shape of an entry.
     *
     * @param isWeighted whether the longs after the sort key are the weight; otherwise every entry weighs 1
     */
    public record Layout(int entryLongs, int sortLongs, boolean isWeighted) {}

    private final int entryLongs;
    private final int sortLongs;
    private final TreeNodes nodes;
    private final LongConsumer entryReleaser;
    private final long[] searchKey;
    private long[] detachedNodes = {};
    private int detachedCount;
    private long root;
    private long foundLeafEnd;

    /** {@code entryReleaser} gets the address of every entry that is replaced or removed. */
    public SortedEntries(Layout layout, BlockCache blocks, LongConsumer entryReleaser) {
        entryLongs = layout.entryLongs();
        sortLongs = layout.sortLongs();
        nodes = new TreeNodes(layout, blocks);
        this.entryReleaser = entryReleaser;
        searchKey = new long[sortLongs];
    }

    public static long getWord(long entry, int index) {
        return getLong(entry + (long) index * Long.BYTES);
    }

    /** Selects the tree with this root handle, which is {@link #NONE} if it is empty. */
    public void selectTree(long rootHandle) {
        root = rootHandle;
    }

    /** Selects a new tree that has only {@code entry}. */
    public void selectNewTree(long[] entry) {
        root = nodes.allocateNode(0, 1);
        storeEntry(getOnlyEntry(), entry);
    }

    /** Requires {@link #hasOneEntry}. */
    public long getOnlyEntry() {
        return nodes.getRecord(root, 0);
    }

    public long getRoot() {
        return root;
    }

    public boolean hasOneEntry() {
        return isLeaf(root) && getCount(root) == 1;
    }

    /** Returns the first entry whose sort key is at least that of {@code key}, or {@link #NONE}. */
    public long findCeiling(long[] key) {
        for (long node = root; node != NONE; ) {
            int index = nodes.findIndex(node, key);
            if (index == getCount(node)) {
                return NONE;
            }
            if (isLeaf(node)) {
                foundLeafEnd = nodes.getRecord(node, getCount(node));
                return nodes.getRecord(node, index);
            }
            node = nodes.getChild(node, index);
        }
        return NONE;
    }

    /** Returns the entry after the last result of this method or of {@link #findCeiling}, or {@link #NONE}. */
    public long findNext(long entry) {
        long next = entry + (long) entryLongs * Long.BYTES;
        if (next < foundLeafEnd) {
            return next;
        }
        copySortKey(entry, searchKey);
        return tryIncrementSortKey(searchKey) ? findCeiling(searchKey) : NONE;
    }

    /** Replaces {@code key} with the next higher one, and returns false if there is none. */
    public static boolean tryIncrementSortKey(long[] key) {
        for (int index = key.length - 1; index >= 0; index--) {
            if (++key[index] != Long.MIN_VALUE) {
                return true;
            }
        }
        return false;
    }

    public void copySortKey(long entry, long[] key) {
        for (int index = 0; index < sortLongs; index++) {
            key[index] = getWord(entry, index);
        }
    }

    /** Returns the last entry whose first long is at most {@code time}, or {@link #NONE}. */
    public long findFloor(long time) {
        return root == NONE ? NONE : findFloor(root, time);
    }

    /** Returns the first entry whose longs after the first equal those of {@code entry}. It visits every entry. */
    public long scanForValue(long[] entry) {
        return root == NONE ? NONE : scanForValue(root, entry);
    }

    /** Adds the weight of the entries whose first long exceeds {@code cutoff} to the 128-bit total at {@code index}. */
    public void sumWeights(long cutoff, long[] totals, int totalIndex) {
        for (long node = root; node != NONE; ) {
            int index = 0;
            while (index < getCount(node) && getLong(nodes.getRecord(node, index)) <= cutoff) {
                index++;
            }
            boolean descends = !isLeaf(node) && index < getCount(node);
            nodes.sumRecords(node, descends ? index + 1 : index, totals, totalIndex);
            node = descends ? nodes.getChild(node, index) : NONE;
        }
    }

    /** Inserts {@code entry}, or replaces the one with the same sort key. */
    public void putEntry(long[] entry) {
        root = putEntry(root == NONE ? nodes.allocateNode(0, 0) : root, entry);
        if (getCount(root) > MAX_RECORD_COUNT) {
            root = replaceChild(nodes.allocateNode(getHeight(root) + 1, 1), 0, root);
        }
        // Frees faster than insertion allocates, so that memory stays bounded between sweeps.
        freeDetachedNodes(2);
    }

    public void removeEntry(long entry) {
        copySortKey(entry, searchKey);
        replaceRoot(removeFrom(root));
    }

    /** Removes the entries whose first long is from {@code fromTime} to {@code toTime}, without visiting each. */
    public void removeRange(long fromTime, long toTime) {
        replaceRoot(removeRange(root, fromTime, toTime));
    }

    /** Frees one node of a tree, and leaves its children to {@link #freeDetachedNodes}. */
    public void freeTree(long node) {
        for (int index = 0; index < getCount(node); index++) {
            if (isLeaf(node)) {
                entryReleaser.accept(nodes.getRecord(node, index));
                continue;
            }
            if (detachedCount == detachedNodes.length) {
                detachedNodes = Arrays.copyOf(detachedNodes, 2 * detachedCount + MAX_RECORD_COUNT);
            }
            detachedNodes[detachedCount++] = nodes.getChild(node, index);
        }
        nodes.freeNode(node);
    }

    /** Frees up to {@code maxNodeCount} nodes, and returns whether any remain. */
    public boolean freeDetachedNodes(int maxNodeCount) {
        for (int nodeCount = 0; nodeCount < maxNodeCount && detachedCount > 0; nodeCount++) {
            freeTree(detachedNodes[--detachedCount]);
        }
        return detachedCount > 0;
    }

    private long findFloor(long node, long time) {
        int index = getCount(node);
        while (index > 0 && getLong(nodes.getRecord(node, index - 1)) > time) {
            index--;
        }
        if (isLeaf(node)) {
            return index == 0 ? NONE : nodes.getRecord(node, index - 1);
        }
        long entry = index < getCount(node) ? findFloor(nodes.getChild(node, index), time) : NONE;
        return entry == NONE && index > 0 ? findFloor(nodes.getChild(node, index - 1), time) : entry;
    }

    private long scanForValue(long node, long[] entry) {
        for (int index = 0; index < getCount(node); index++) {
            long record =
                    isLeaf(node) ? nodes.getRecord(node, index) : scanForValue(nodes.getChild(node, index), entry);
            if (record != NONE && getWord(record, 1) == entry[1] && getWord(record, 2) == entry[2]) {
                return record;
            }
        }
        return NONE;
    }

    /** Returns the node's new handle. It may have one record too many. */
    private long putEntry(long node, long[] entry) {
        int index = nodes.findIndex(node, entry);
        if (!isLeaf(node)) {
            index = Math.min(index, getCount(node) - 1);
            return replaceChild(node, index, putEntry(nodes.getChild(node, index), entry));
        }
        if (index < getCount(node) && nodes.compareKey(nodes.getRecord(node, index), entry) == 0) {
            entryReleaser.accept(nodes.getRecord(node, index));
        } else {
            node = nodes.resizeNode(node, index, 1);
        }
        storeEntry(nodes.getRecord(node, index), entry);
        return node;
    }

    private void storeEntry(long address, long[] entry) {
        for (int word = 0; word < entryLongs; word++) {
            putLong(address + (long) word * Long.BYTES, entry[word]);
        }
    }

    private long removeFrom(long node) {
        int index = nodes.findIndex(node, searchKey);
        if (isLeaf(node)) {
            entryReleaser.accept(nodes.getRecord(node, index));
            return nodes.resizeNode(node, index, -1);
        }
        long child = removeFrom(nodes.getChild(node, index));
        return child == NONE ? nodes.resizeNode(node, index, -1) : replaceChild(node, index, child);
    }

    private long removeRange(long node, long fromTime, long toTime) {
        for (int index = getCount(node) - 1; index >= 0; index--) {
            long lastTime = getLong(nodes.getRecord(node, index));
            long previousTime = index == 0 ? Long.MIN_VALUE : getLong(nodes.getRecord(node, index - 1));
            if (lastTime < fromTime || previousTime > toTime || (isLeaf(node) && lastTime > toTime)) {
                continue;
            }
            long child = NONE;
            if (isLeaf(node)) {
                entryReleaser.accept(nodes.getRecord(node, index));
            } else if (previousTime >= fromTime && lastTime <= toTime) {
                freeTree(nodes.getChild(node, index));
            } else {
                child = removeRange(nodes.getChild(node, index), fromTime, toTime);
            }
            node = child == NONE ? nodes.resizeNode(node, index, -1) : replaceChild(node, index, child);
        }
        return node;
    }

    private void replaceRoot(long node) {
        root = node;
        while (root != NONE && !isLeaf(root) && getCount(root) == 1) {
            long child = nodes.getChild(root, 0);
            nodes.freeNode(root);
            root = child;
        }
    }

    private long replaceChild(long node, int index, long child) {
        int childCount = getCount(child);
        if (childCount <= MAX_RECORD_COUNT) {
            nodes.describeChild(node, index, child);
            return node;
        }
        node = nodes.resizeNode(node, index, 1);
        nodes.describeChild(node, index, nodes.copyNode(child, 0, childCount / 2));
        nodes.describeChild(node, index + 1, nodes.copyNode(child, childCount / 2, childCount));
        nodes.freeNode(child);
        return node;
    }
}
