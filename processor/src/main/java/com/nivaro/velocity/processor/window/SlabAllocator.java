package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded allocator of blocks up to 64 KiB, with four size classes per power of two. A slab holds blocks of
 * one class. An empty slab can serve any class, and a chunk of empty slabs goes back to {@link NativeMemory}. Chunks
 * start small, so that a nearly empty store is cheap, and are huge pages from 2 MiB on.
 *
 * <p>A handle is never 0. It holds the slab's index above the block's address, so that access needs no lookup.
 */
final class SlabAllocator implements AutoCloseable {
    static final int MAX_BLOCK_BYTES = 64 << 10;

    private static final int ALIGNMENT_BITS = 4;
    private static final int ADDRESS_BITS = 48;
    private static final int SLAB_INDEX_SHIFT = ADDRESS_BITS - ALIGNMENT_BITS;
    private static final int MAX_SLAB_COUNT = 1 << (Long.SIZE - SLAB_INDEX_SHIFT);
    private static final int MIN_SLAB_BYTES = 1024;

    /** Per size class, a doubly linked list of the slabs that have a free block. */
    private final @Nullable Slab[] availableSlabs = new Slab[getSizeClass(MAX_BLOCK_BYTES) + 1];

    private final List<Slab> slabs = new ArrayList<>();
    private final ArrayDeque<Slab> unmappedSlabs = new ArrayDeque<>(0);
    private final SequencedSet<Slab> emptySlabs = new LinkedHashSet<>();
    private final SequencedSet<Chunk> chunks = new LinkedHashSet<>();
    private long allocatedBytes;

    private static final class Chunk {
        final MemorySegment memory;
        final List<Slab> slabs = new ArrayList<>();
        int usedSlabCount;

        Chunk(MemorySegment memory) {
            this.memory = memory;
        }
    }

    private static final class Slab {
        final int index;

        @Nullable
        Chunk chunk;

        @Nullable
        Slab previous;

        @Nullable
        Slab next;

        long address;
        int byteCount;
        int blockBytes;
        int blockCount;
        int usedBlockCount;

        /** The address of a freed block, which holds the address of the next; 0 ends the list. */
        long freeListHead;

        Slab(int index) {
            this.index = index;
        }
    }

    static long getAddress(long handle) {
        return (handle & ((1L << SLAB_INDEX_SHIFT) - 1)) << ALIGNMENT_BITS;
    }

    /** Returns the usable size of a block that was requested with {@code byteCount}. */
    static int roundBlockBytes(int byteCount) {
        return ((byteCount - 1) | ((1 << getStepBits(byteCount)) - 1)) + 1;
    }

    /** Returns the handle of a block with undefined content. */
    long allocateBlock(int byteCount) {
        Slab slab = availableSlabs[getSizeClass(byteCount)];
        if (slab == null) {
            slab = openSlab(roundBlockBytes(byteCount));
        }
        long address = slab.freeListHead;
        if (address == 0) {
            // With no freed block, the used blocks are a prefix of the slab.
            address = slab.address + (long) slab.usedBlockCount * slab.blockBytes;
        } else {
            slab.freeListHead = RawMemory.getLong(address);
        }
        if (++slab.usedBlockCount == slab.blockCount) {
            unlinkSlab(slab);
        }
        return (long) slab.index << SLAB_INDEX_SHIFT | address >>> ALIGNMENT_BITS;
    }

    void freeBlock(long handle) {
        Slab slab = slabs.get((int) (handle >>> SLAB_INDEX_SHIFT));
        long address = getAddress(handle);
        RawMemory.putLong(address, slab.freeListHead);
        slab.freeListHead = address;
        if (slab.usedBlockCount-- == slab.blockCount) {
            linkSlab(slab);
        }
        if (slab.usedBlockCount == 0) {
            closeSlab(slab);
        }
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    @Override
    public void close() {
        while (!chunks.isEmpty()) {
            freeChunk(chunks.getLast());
        }
    }

    private static int getStepBits(int byteCount) {
        return Math.max(ALIGNMENT_BITS, Integer.SIZE - 3 - Integer.numberOfLeadingZeros(byteCount - 1));
    }

    private static int getSizeClass(int byteCount) {
        int stepBits = getStepBits(byteCount);
        return 4 * (stepBits - ALIGNMENT_BITS) + ((byteCount - 1) >>> stepBits);
    }

    private Slab openSlab(int blockBytes) {
        if (emptySlabs.isEmpty()) {
            allocateChunk(blockBytes);
        }
        Slab slab = emptySlabs.removeLast();
        slab.blockBytes = blockBytes;
        slab.blockCount = slab.byteCount / blockBytes;
        slab.freeListHead = 0;
        getChunk(slab).usedSlabCount++;
        linkSlab(slab);
        return slab;
    }

    private void closeSlab(Slab slab) {
        unlinkSlab(slab);
        emptySlabs.addLast(slab);
        Chunk chunk = getChunk(slab);
        if (--chunk.usedSlabCount == 0) {
            freeChunk(chunk);
        }
    }

    /** A small chunk has one slab and is freed with it, so every slab that stays in emptySlabs fits any block. */
    private void allocateChunk(int blockBytes) {
        boolean isHugePage = allocatedBytes >= NativeMemory.HUGE_PAGE_BYTES;
        int slabBytes = Math.max(blockBytes, Math.clamp(allocatedBytes / 16, MIN_SLAB_BYTES, MAX_BLOCK_BYTES));
        var chunk = new Chunk(NativeMemory.allocate(isHugePage ? NativeMemory.HUGE_PAGE_BYTES : slabBytes));
        chunks.add(chunk);
        allocatedBytes += chunk.memory.byteSize();
        for (long offset = 0; offset < chunk.memory.byteSize(); offset += slabBytes) {
            if (unmappedSlabs.isEmpty()) {
                slabs.add(new Slab(slabs.size()));
                unmappedSlabs.add(slabs.getLast());
            }
            Slab slab = unmappedSlabs.removeLast();
            slab.chunk = chunk;
            slab.address = chunk.memory.address() + offset;
            slab.byteCount = slabBytes;
            if (slab.index >= MAX_SLAB_COUNT || slab.address >>> ADDRESS_BITS != 0) {
                throw new IllegalStateException(
                        "slabIndex=%d with address=%x does not fit in a handle".formatted(slab.index, slab.address));
            }
            chunk.slabs.add(slab);
            emptySlabs.addFirst(slab);
        }
    }

    private void freeChunk(Chunk chunk) {
        for (Slab slab : chunk.slabs) {
            emptySlabs.remove(slab);
            slab.chunk = null;
            unmappedSlabs.add(slab);
        }
        chunks.remove(chunk);
        allocatedBytes -= chunk.memory.byteSize();
        NativeMemory.free(chunk.memory);
    }

    private static Chunk getChunk(Slab slab) {
        if (slab.chunk == null) {
            throw new IllegalStateException("slabIndex=%d is not mapped".formatted(slab.index));
        }
        return slab.chunk;
    }

    private void linkSlab(Slab slab) {
        int sizeClass = getSizeClass(slab.blockBytes);
        slab.previous = null;
        slab.next = availableSlabs[sizeClass];
        if (slab.next != null) {
            slab.next.previous = slab;
        }
        availableSlabs[sizeClass] = slab;
    }

    private void unlinkSlab(Slab slab) {
        if (slab.previous == null) {
            availableSlabs[getSizeClass(slab.blockBytes)] = slab.next;
        } else {
            slab.previous.next = slab.next;
        }
        if (slab.next != null) {
            slab.next.previous = slab.previous;
        }
    }
}
