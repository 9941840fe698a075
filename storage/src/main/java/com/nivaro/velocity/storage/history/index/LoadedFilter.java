package com.nivaro.velocity.storage.history.index;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * The first {@code planeCount} planes of a filter, off the heap. The words of each group of planes are interleaved, so a
 * probe of a group reads 64 consecutive bytes, and only one in 16 goes on to the next group.
 */
record LoadedFilter(FilterShape shape, int planeCount, MemorySegment memory) {
    private static final int GROUP_PLANE_COUNT = FilterShape.GROUP_PLANE_COUNT;

    /** The planes are filled by {@link #readPlanes} and {@link #copyPlanes}. */
    static LoadedFilter allocate(FilterShape shape, int planeCount) {
        MemorySegment memory =
                planeCount == 0 ? MemorySegment.NULL : NativeMemory.allocateZeroed(computeBytes(shape, planeCount));
        return new LoadedFilter(shape, planeCount, memory);
    }

    /** A complete filter is rounded up to huge pages if that at most doubles it, which saves its probes a TLB miss. */
    static long computeBytes(FilterShape shape, int planeCount) {
        long byteCount = shape.getPlaneBytes() * planeCount;
        return planeCount == shape.planeCount() && byteCount >= NativeMemory.HUGE_PAGE_BYTES / 2
                ? Math.ceilDiv(byteCount, NativeMemory.HUGE_PAGE_BYTES) * NativeMemory.HUGE_PAGE_BYTES
                : byteCount;
    }

    /** Returns 1 if a plane of the group of {@code width} planes at {@code address} proves a key absent, or else 0. */
    static int probeGroup(long address, int width, long startSlot, long coefficients) {
        long lowMask = coefficients << startSlot;
        long highMask = coefficients >>> 1 >>> ~startSlot;
        if (width == GROUP_PLANE_COUNT) {
            return (countBits(address, GROUP_PLANE_COUNT, lowMask, highMask)
                            | countBits(address + Long.BYTES, GROUP_PLANE_COUNT, lowMask, highMask)
                            | countBits(address + 2 * Long.BYTES, GROUP_PLANE_COUNT, lowMask, highMask)
                            | countBits(address + 3 * Long.BYTES, GROUP_PLANE_COUNT, lowMask, highMask))
                    & 1;
        }
        int bitCounts = 0;
        for (long plane = 0; plane < width; plane++) {
            bitCounts |= countBits(address + plane * Long.BYTES, width, lowMask, highMask);
        }
        return bitCounts & 1;
    }

    boolean mayContain(long startSlot, long coefficients) {
        for (int plane = 0; plane < planeCount; plane += GROUP_PLANE_COUNT) {
            if (probeGroup(getAddress(plane, startSlot >>> 6), getGroupWidth(plane), startSlot, coefficients) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the number of loaded planes in the group of {@code plane}. */
    int getGroupWidth(int plane) {
        return Math.min(GROUP_PLANE_COUNT, planeCount - (plane & -GROUP_PLANE_COUNT));
    }

    long getAddress(int plane, long wordIndex) {
        return memory.address()
                + (plane & -GROUP_PLANE_COUNT) * shape.getPlaneBytes()
                + (wordIndex * getGroupWidth(plane) + (plane & (GROUP_PLANE_COUNT - 1))) * Long.BYTES;
    }

    /** Reads the planes from {@code firstPlane} on. */
    void readPlanes(int firstPlane, PageInput input) throws IOException {
        int wordCount = shape.shardWordCount();
        for (long shard = 0; shard < shape.shardCount(); shard++) {
            long shardWord = shard * shape.planeCount() * wordCount;
            long endPageIndex = Math.ceilDiv(shardWord + (long) planeCount * wordCount, FilterShape.PAGE_WORD_COUNT);
            for (int plane = firstPlane; plane < planeCount; plane++) {
                long address = getAddress(plane, shard * wordCount);
                long strideBytes = (long) getGroupWidth(plane) * Long.BYTES;
                long word = shardWord + (long) plane * wordCount;
                for (long endWord = word + wordCount; word < endWord; ) {
                    byte[] page = input.readPage(word / FilterShape.PAGE_WORD_COUNT, endPageIndex);
                    int start = (int) (word % FilterShape.PAGE_WORD_COUNT);
                    int end = (int) Math.min(FilterShape.PAGE_WORD_COUNT, start + endWord - word);
                    for (int i = start; i < end; i++, address += strideBytes) {
                        RawMemory.putLong(address, LittleEndian.getLong(page, i * Long.BYTES));
                    }
                    word += end - start;
                }
            }
        }
    }

    /** Copies the planes that both filters have. */
    void copyPlanes(LoadedFilter source) {
        int wordCount = shape.shardWordCount();
        for (long shard = 0; shard < shape.shardCount(); shard++) {
            for (int plane = 0; plane < Math.min(planeCount, source.planeCount); plane++) {
                long address = getAddress(plane, shard * wordCount);
                long sourceAddress = source.getAddress(plane, shard * wordCount);
                long strideBytes = (long) getGroupWidth(plane) * Long.BYTES;
                long sourceStrideBytes = (long) source.getGroupWidth(plane) * Long.BYTES;
                for (int i = 0; i < wordCount; i++) {
                    RawMemory.putLong(
                            address + i * strideBytes, RawMemory.getLong(sourceAddress + i * sourceStrideBytes));
                }
            }
        }
    }

    void freeMemory() {
        if (planeCount > 0) {
            NativeMemory.free(memory);
        }
    }

    private static int countBits(long address, int width, long lowMask, long highMask) {
        long highWord = RawMemory.getLong(address + (long) width * Long.BYTES);
        return Long.bitCount((RawMemory.getLong(address) & lowMask) ^ (highWord & highMask));
    }
}
