package com.nivaro.velocity.processor.window.tree;

import com.nivaro.velocity.processor.memory.RawMemory;

/** Descends several {@link EntryTree}s level by level, so that their dependent cache misses overlap. */
final class TreePrefetcher {
    private static final int MAX_PATH_COUNT = 64;

    /** A sum reads the first records of an inner node only. */
    private static final int SUMMED_NODE_BYTES = 192;

    private final EntryTree tree;
    private final long[] references = new long[MAX_PATH_COUNT];

    /** An insertion follows the newest children and copies whole nodes; a sum follows the oldest live children. */
    private final boolean[] isInsertion = new boolean[MAX_PATH_COUNT];

    private int pathCount;

    TreePrefetcher(EntryTree tree) {
        this.tree = tree;
    }

    /** The key's record must be in the cache by the time of {@link #loadPaths}. */
    void queueKey(long slot, boolean expectsInsertion) {
        if (pathCount < MAX_PATH_COUNT) {
            references[pathCount] = slot;
            isInsertion[pathCount++] = expectsInsertion;
        }
    }

    void loadPaths(long cutoff, Prefetcher prefetcher) {
        for (int path = 0; path < pathCount; path++) {
            references[path] = EntryRings.getRoot(references[path]);
        }
        while (pathCount > 0) {
            int innerCount = 0;
            for (int path = 0; path < pathCount; path++) {
                long reference = references[path];
                if (!EntryTree.hasEntriesAfter(reference, cutoff)) {
                    continue;
                }
                int byteCount = tree.getNodeBytes(RawMemory.getLong(reference));
                if (!EntryTree.isLeaf(reference)) {
                    byteCount = isInsertion[path] ? byteCount : Math.min(byteCount, SUMMED_NODE_BYTES);
                    references[innerCount] = reference;
                    isInsertion[innerCount++] = isInsertion[path];
                }
                prefetcher.queueRange(EntryTree.getNode(reference), byteCount);
            }
            prefetcher.drainQueue();
            pathCount = innerCount;
            for (int path = 0; path < pathCount; path++) {
                references[path] = isInsertion[path]
                        ? tree.getLastChild(references[path])
                        : tree.findOldestLiveChild(references[path], cutoff);
            }
        }
    }
}
