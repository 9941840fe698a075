package com.nivaro.velocity.processor.memory;

import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * Divides huge pages into the blocks of all record generations and window inputs, so that a small set of them stays small and a large one
 * takes no page faults. A page returns to {@link NativeMemory} with its last block. Thread-safe.
 */
public final class BlockPool {
    public static final int BLOCK_BYTES = NativeMemory.HUGE_PAGE_BYTES / Long.SIZE;

    private static final Map<Long, Page> PAGES_BY_ADDRESS = new HashMap<>();
    private static final SequencedSet<Page> PAGES_WITH_FREE_BLOCKS = new LinkedHashSet<>();

    private static final class Page {
        final MemorySegment segment = NativeMemory.allocate(NativeMemory.HUGE_PAGE_BYTES);
        long freeBlockMask = -1;
    }

    private BlockPool() {}

    /** Returns the address of a block with undefined content. Only blocks of {@link #BLOCK_BYTES} are pooled. */
    public static long acquireBlock(int byteCount) {
        return byteCount == BLOCK_BYTES
                ? acquirePooledBlock()
                : NativeMemory.allocate(byteCount).address();
    }

    public static void releaseBlock(long address, int byteCount) {
        if (byteCount == BLOCK_BYTES) {
            releasePooledBlock(address);
        } else {
            NativeMemory.free(MemorySegment.ofAddress(address).reinterpret(byteCount));
        }
    }

    private static synchronized long acquirePooledBlock() {
        if (PAGES_WITH_FREE_BLOCKS.isEmpty()) {
            Page page = new Page();
            PAGES_BY_ADDRESS.put(page.segment.address(), page);
            PAGES_WITH_FREE_BLOCKS.add(page);
        }
        Page page = PAGES_WITH_FREE_BLOCKS.getFirst();
        int blockIndex = Long.numberOfTrailingZeros(page.freeBlockMask);
        page.freeBlockMask &= ~(1L << blockIndex);
        if (page.freeBlockMask == 0) {
            PAGES_WITH_FREE_BLOCKS.remove(page);
        }
        return page.segment.address() + (long) blockIndex * BLOCK_BYTES;
    }

    private static synchronized void releasePooledBlock(long address) {
        // Huge pages are aligned to their size.
        long pageAddress = address & -NativeMemory.HUGE_PAGE_BYTES;
        Page page = Objects.requireNonNull(PAGES_BY_ADDRESS.get(pageAddress));
        page.freeBlockMask |= 1L << ((address - pageAddress) / BLOCK_BYTES);
        if (page.freeBlockMask == -1) {
            PAGES_BY_ADDRESS.remove(pageAddress);
            PAGES_WITH_FREE_BLOCKS.remove(page);
            NativeMemory.free(page.segment);
        } else {
            PAGES_WITH_FREE_BLOCKS.add(page);
        }
    }
}
