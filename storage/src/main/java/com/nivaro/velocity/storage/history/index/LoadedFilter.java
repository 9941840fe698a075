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
record LoadedFilter(FilterShape shape, int planeCount, long address) {
    private static final int GROUP_PLANE_COUNT = FilterShape.GROUP_PLANE_COUNT;

    /** The planes are filled by {@link #readPlanes} and {@link #copyPlanes}. */
    static LoadedFilter allocate(FilterShape shape, int planeCount) {
        long address = planeCount == 0
                ? 0
                : NativeMemory.allocateZeroed(computeBytes(shape, planeCount)).address();
        return new LoadedFilter(shape, planeCount, address);
    }

    /** A complete filter is rounded up to huge pages if that at most doubles it, which saves its probes a TLB miss. */
    static long computeBytes(FilterShape shape, int planeCount) {
        long byteCount = shape.getPlaneBytes() * planeCount;
        return planeCount == shape.planeCount() && byteCount >= NativeMemory.HUGE_PAGE_BYTES / 2
                ? Math.ceilDiv(byteCount, NativeMemory.HUGE_PAGE_BYTES) * NativeMemory.HUGE_PAGE_BYTES
                : byteCount;
    }

    /** Probes the group of {@code width} planes whose words for {@code startSlot} are at {@code address}. */
    static boolean provesAbsence(long address, int width, long startSlot, long coefficients) {
        long lowMask = coefficients << startSlot;
        long highMask = coefficients >>> 1 >>> ~startSlot;
        // A constant width lets the compiler unroll the usual case.
        return (width == GROUP_PLANE_COUNT
                        ? combineParities(address, GROUP_PLANE_COUNT, lowMask, highMask)
                        : combineParities(address, width, lowMask, highMask))
                != 0;
    }

    boolean mayContain(long startSlot, long coefficients) {
        for (int plane = 0; plane < planeCount; plane += GROUP_PLANE_COUNT) {
            if (provesAbsence(getAddress(plane, startSlot >>> 6), getGroupWidth(plane), startSlot, coefficients)) {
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
        return address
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
                long targetAddress = getAddress(plane, shard * wordCount);
                long strideBytes = (long) getGroupWidth(plane) * Long.BYTES;
                long word = shardWord + (long) plane * wordCount;
                for (long endWord = word + wordCount; word < endWord; ) {
                    byte[] page = input.readPage(word / FilterShape.PAGE_WORD_COUNT, endPageIndex);
                    int start = (int) (word % FilterShape.PAGE_WORD_COUNT);
                    int end = (int) Math.min(FilterShape.PAGE_WORD_COUNT, start + endWord - word);
                    for (int i = start; i < end; i++, targetAddress += strideBytes) {
                        RawMemory.putLong(targetAddress, LittleEndian.getLong(page, i * Long.BYTES));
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
                long targetAddress = getAddress(plane, shard * wordCount);
                long sourceAddress = source.getAddress(plane, shard * wordCount);
                long strideBytes = (long) getGroupWidth(plane) * Long.BYTES;
                long sourceStrideBytes = (long) source.getGroupWidth(plane) * Long.BYTES;
                for (int i = 0; i < wordCount; i++) {
                    RawMemory.putLong(
                            targetAddress + i * strideBytes, RawMemory.getLong(sourceAddress + i * sourceStrideBytes));
                }
            }
        }
    }

    long getByteCount() {
        return computeBytes(shape, planeCount);
    }

    void freeMemory() {
        if (planeCount > 0) {
            NativeMemory.free(MemorySegment.ofAddress(address).reinterpret(getByteCount()));
        }
    }

    private static int combineParities(long address, int width, long lowMask, long highMask) {
        int bitCounts = 0;
        for (int plane = 0; plane < width; plane++) {
            long lowWord = RawMemory.getLong(address + (long) plane * Long.BYTES);
            long highWord = RawMemory.getLong(address + (long) (width + plane) * Long.BYTES);
            bitCounts |= Long.bitCount((lowWord & lowMask) ^ (highWord & highMask));
        }
        return bitCounts & 1;
    }
}
