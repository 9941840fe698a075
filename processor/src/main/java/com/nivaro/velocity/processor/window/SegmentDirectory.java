package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import java.util.Arrays;

/**
 * The directory of an extendible hash table. It maps each position in {@code [0, POSITION_COUNT)} to a segment; one of
 * depth d covers an aligned range of {@code POSITION_COUNT >> d} positions.
 *
 * <p>All that a lookup or insertion needs is in one array, because an object per segment costs two cache misses.
 */
final class SegmentDirectory {
    static final long POSITION_COUNT = 1L << 32;

    private static final int MAX_DEPTH = 22;
    private static final int KEY_COUNT_BITS = 14;
    private static final int DEPTH_BITS = 6;

    /** The bits above an address that is aligned to 16 bytes; see {@link SlabAllocator#getAddress}. */
    private static final int DEPTH_SHIFT = Long.SIZE - KEY_COUNT_BITS - DEPTH_BITS;

    private static final int KEY_COUNT_SHIFT = DEPTH_SHIFT + DEPTH_BITS;

    private final SlabAllocator allocator;

    /** {@code | key count: 14 | depth: 6 | address / 16: 44 |}; only a segment's first element has its key count. */
    private long[] elements = new long[1];

    private long[] handles = new long[1];
    private int directoryDepth;

    SegmentDirectory(SlabAllocator allocator) {
        this.allocator = allocator;
    }

    /**
     * Maps the hash u in [0, 1) to (2u + u * u) / 3. Keys are then twice as dense at the first position as at the last,
     * so segments fill at different times and the table grows smoothly instead of doubling at once.
     */
    static long getPosition(int hash) {
        long fraction = Integer.toUnsignedLong(hash);
        return ((2 * fraction + ((fraction * fraction) >>> 32)) * 0x5555_5555L) >>> 32;
    }

    long getAddress(long position) {
        return SlabAllocator.getAddress(elements[getIndex(position)]);
    }

    long getHandle(long position) {
        return handles[getIndex(position)];
    }

    int getDepth(long position) {
        return (int) (elements[getIndex(position)] >>> DEPTH_SHIFT) & ((1 << DEPTH_BITS) - 1);
    }

    long getPositionCount(long position) {
        return POSITION_COUNT >> getDepth(position);
    }

    long getFirstPosition(long position) {
        return position & -getPositionCount(position);
    }

    int getKeyCount(long position) {
        return (int) (elements[getIndex(getFirstPosition(position))] >>> KEY_COUNT_SHIFT);
    }

    void addKeyCount(long position, int difference) {
        elements[getIndex(getFirstPosition(position))] += (long) difference << KEY_COUNT_SHIFT;
    }

    /** Maps a range to a new segment of zeros. The caller frees the segments that it replaces. */
    void installSegment(long firstPosition, int depth, int byteCount) {
        if (depth > directoryDepth) {
            doubleDirectory();
        }
        long handle = allocator.allocateBlock(byteCount);
        RawMemory.zeroBytes(SlabAllocator.getAddress(handle), byteCount);
        int fromIndex = getIndex(firstPosition);
        int toIndex = fromIndex + (1 << (directoryDepth - depth));
        Arrays.fill(elements, fromIndex, toIndex, (long) depth << DEPTH_SHIFT | (handle & ((1L << DEPTH_SHIFT) - 1)));
        Arrays.fill(handles, fromIndex, toIndex, handle);
    }

    /** Replaces the segment that starts at {@code firstPosition} with a copy, if a lower slab has room for that. */
    void compactSegment(long firstPosition, int byteCount) {
        long handle = getHandle(firstPosition);
        if (allocator.hasLowerRoom(allocator.getId(handle))) {
            int keyCount = getKeyCount(firstPosition);
            installSegment(firstPosition, getDepth(firstPosition), byteCount);
            addKeyCount(firstPosition, keyCount);
            RawMemory.copyBytes(SlabAllocator.getAddress(handle), getAddress(firstPosition), byteCount);
            allocator.freeBlock(handle);
        }
    }

    /** Frees all segments. */
    void clearDirectory() {
        for (long position = 0; position < POSITION_COUNT; position += getPositionCount(position)) {
            allocator.freeBlock(getHandle(position));
        }
        elements = new long[1];
        handles = new long[1];
        directoryDepth = 0;
    }

    private int getIndex(long position) {
        return (int) (position >>> (Integer.SIZE - directoryDepth));
    }

    private void doubleDirectory() {
        if (directoryDepth == MAX_DEPTH) {
            throw new IllegalStateException("a key table needs a directory depth above " + MAX_DEPTH);
        }
        directoryDepth++;
        elements = Arrays.copyOf(elements, 1 << directoryDepth);
        handles = Arrays.copyOf(handles, elements.length);
        for (int index = elements.length - 1; index > 0; index--) {
            elements[index] = elements[index / 2];
            handles[index] = handles[index / 2];
        }
    }
}
