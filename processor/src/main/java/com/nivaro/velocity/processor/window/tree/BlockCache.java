package com.nivaro.velocity.processor.window.tree;

import java.util.Arrays;

/**
 * A bounded stack of free blocks per size class in front of a {@link SlabAllocator}. Allocation and freeing balance in
 * steady state, so they rarely reach the slabs, whose metadata and free lists are not in the processor's cache.
 */
public final class BlockCache {
    private static final int MAX_BLOCKS_PER_CLASS = 256;
    private static final long[] NO_HANDLES = {};

    private final SlabAllocator slabs;
    // By size class, up to the largest that has been freed.
    private long[][] handles = {};
    private int[] handleCounts = {};
    private int unflushedClassCount;

    public BlockCache(SlabAllocator slabs) {
        this.slabs = slabs;
    }

    /** Returns the handle of a block with undefined content. */
    public long allocateBlock(int byteCount) {
        int sizeClass = SlabAllocator.getSizeClass(byteCount);
        if (sizeClass >= handleCounts.length || handleCounts[sizeClass] == 0) {
            return slabs.allocateBlock(byteCount);
        }
        return handles[sizeClass][--handleCounts[sizeClass]];
    }

    /** {@code byteCount} is the requested or the usable size of the block. */
    public void freeBlock(long handle, int byteCount) {
        int sizeClass = SlabAllocator.getSizeClass(byteCount);
        if (sizeClass >= handleCounts.length) {
            handles = Arrays.copyOf(handles, sizeClass + 1);
            Arrays.fill(handles, handleCounts.length, handles.length, NO_HANDLES);
            handleCounts = Arrays.copyOf(handleCounts, sizeClass + 1);
        }
        int handleCount = handleCounts[sizeClass];
        // Reusing a block would keep it in its slab, which must not happen while the allocator can shrink.
        if (handleCount == MAX_BLOCKS_PER_CLASS || slabs.isSparse()) {
            slabs.freeBlock(handle);
            return;
        }
        if (handleCount == handles[sizeClass].length) {
            handles[sizeClass] = Arrays.copyOf(handles[sizeClass], Math.max(1, 2 * handleCount));
        }
        handles[sizeClass][handleCounts[sizeClass]++] = handle;
    }

    /** Schedules the return of all cached blocks, which would otherwise keep their slabs allocated for ever. */
    public void requestFlush() {
        unflushedClassCount = handles.length;
    }

    /** For an owner that has no periodic {@link #requestFlush}: flushes a slice while the allocator can shrink. */
    public void flushIfSparse() {
        if (slabs.isSparse()) {
            requestFlush();
            flushSlice();
        }
    }

    /** Returns the blocks of one size class to the slabs if a flush is in progress, and whether it did. */
    public boolean flushSlice() {
        while (unflushedClassCount > 0) {
            int sizeClass = --unflushedClassCount;
            if (handleCounts[sizeClass] > 0) {
                while (handleCounts[sizeClass] > 0) {
                    slabs.freeBlock(handles[sizeClass][--handleCounts[sizeClass]]);
                }
                return true;
            }
        }
        return false;
    }
}
