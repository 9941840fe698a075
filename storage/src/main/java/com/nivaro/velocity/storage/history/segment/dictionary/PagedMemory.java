package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.processor.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * An off-heap range that grows without moving. It is contiguous within each aligned {@link #SLICE_BYTES}. One thread
 * grows it, and others may read what that thread has published.
 */
final class PagedMemory {
    static final int SLICE_BYTES = 64 << 10;
    static final int MAX_BYTES = 256 << 20;

    private static final int SLICE_BITS = Integer.numberOfTrailingZeros(SLICE_BYTES);

    private final long[] sliceAddresses = new long[MAX_BYTES / SLICE_BYTES];
    private final List<MemorySegment> blocks = new ArrayList<>();
    private int capacity;

    long getAddress(int offset) {
        return sliceAddresses[offset >>> SLICE_BITS] + (offset & (SLICE_BYTES - 1));
    }

    /** Doubles the capacity up to a huge page, so that a small dictionary stays small, and then adds huge pages. */
    void ensureCapacity(int byteCount) {
        while (capacity < byteCount) {
            if (capacity == MAX_BYTES) {
                throw new IllegalStateException("byteCount=%s exceeds %s".formatted(byteCount, MAX_BYTES));
            }
            MemorySegment block =
                    NativeMemory.allocateZeroed(Math.clamp(capacity, SLICE_BYTES, NativeMemory.HUGE_PAGE_BYTES));
            blocks.add(block);
            for (int offset = 0; offset < block.byteSize(); offset += SLICE_BYTES) {
                sliceAddresses[capacity >>> SLICE_BITS] = block.address() + offset;
                capacity += SLICE_BYTES;
            }
        }
    }

    int getCapacity() {
        return capacity;
    }

    void freeBlocks() {
        blocks.forEach(NativeMemory::free);
        blocks.clear();
    }
}
