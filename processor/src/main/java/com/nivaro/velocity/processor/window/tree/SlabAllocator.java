package com.nivaro.velocity.processor.window.tree;

import com.nivaro.velocity.processor.memory.NativeMemory;
import com.nivaro.velocity.processor.memory.RawMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded allocator of blocks up to 64 KiB, with four size classes per power of two. A slab holds blocks of
 * one class. An empty slab can serve any class, and a chunk of empty slabs goes back to {@link NativeMemory}. Chunks
 * start small, so that a nearly empty store is cheap, and are huge pages from 2 MiB on.
 *
 * <p>Blocks never move. Allocation prefers the slab with the lowest index, so that after a peak the other chunks become
 * empty as their blocks are replaced.
 *
 * <p>A handle is never 0. It holds the slab's index above the block's address, so that access needs no lookup.
 */
public final class SlabAllocator implements AutoCloseable {
    public static final int MAX_BLOCK_BYTES = 64 << 10;

    private static final int ALIGNMENT_BITS = 4;
    private static final int ADDRESS_BITS = 48;
    private static final int SLAB_INDEX_SHIFT = ADDRESS_BITS - ALIGNMENT_BITS;
    private static final int MAX_SLAB_COUNT = (1 << (Long.SIZE - SLAB_INDEX_SHIFT)) - 1;
    private static final int MIN_SLAB_BYTES = 1024;
    private static final int ID_OFFSET_BITS = Integer.numberOfTrailingZeros(MAX_BLOCK_BYTES) - ALIGNMENT_BITS;

    /** More than the slabs of the small chunks, and one for each size class. */
    private static final int MIN_EXCESS_SLAB_INDEX = 256;

    /** A slab is sparse if more than one of this many blocks is free. */
    private static final int SPARSE_SLAB_DIVISOR = 8;

    private final List<Slab> slabs = new ArrayList<>(0);
    private final BitSet mappedSlabs = new BitSet(0);
    private final BitSet emptySlabs = new BitSet(0);

    /** Per size class, the slabs that have both used and free blocks. */
    private @Nullable BitSet[] partialSlabs = {};

    /** Per size class, the last result of {@link #selectSlab} while it has a free block. */
    private @Nullable Slab[] currentSlabs = {};

    /** Repeats what the slabs say, in an array that stays in the cache. It may have an empty slab. */
    private final BitSet sparseSlabs = new BitSet(0);

    private long[] addressBySlab = {};
    private long allocatedBytes;
    private long usedBytes;

    private static final class Chunk {
        final MemorySegment memory;
        final List<Slab> slabs = new ArrayList<>(0);
        int usedSlabCount;

        Chunk(MemorySegment memory) {
            this.memory = memory;
        }
    }

    private static final class Slab {
        final int index;

        @Nullable
        Chunk chunk;

        long address;
        int byteCount;
        int blockBytes;
        int blockCount;
        int usedBlockCount;

        /** The slab is sparse with fewer used blocks. */
        int minDenseBlockCount;

        /** The address of a freed block, which holds the address of the next; 0 ends the list. */
        long freeListHead;

        Slab(int index) {
            this.index = index;
        }
    }

    public static long getAddress(long handle) {
        return (handle & ((1L << SLAB_INDEX_SHIFT) - 1)) << ALIGNMENT_BITS;
    }

    /** Returns the usable size of a block that was requested with {@code byteCount}. */
    public static int roundBlockBytes(int byteCount) {
        return ((byteCount - 1) | ((1 << getStepBits(byteCount)) - 1)) + 1;
    }

    /** Returns the handle of a block with undefined content. */
    public long allocateBlock(int byteCount) {
        int sizeClass = getSizeClass(byteCount);
        if (sizeClass >= currentSlabs.length) {
            currentSlabs = Arrays.copyOf(currentSlabs, sizeClass + 1);
            partialSlabs = Arrays.copyOf(partialSlabs, sizeClass + 1);
        }
        Slab slab = currentSlabs[sizeClass];
        if (slab == null) {
            slab = selectSlab(roundBlockBytes(byteCount));
            currentSlabs[sizeClass] = slab;
        }
        usedBytes += slab.blockBytes;
        long address = slab.freeListHead;
        if (address == 0) {
            // With no freed block, the used blocks are a prefix of the slab.
            address = slab.address + (long) slab.usedBlockCount * slab.blockBytes;
        } else {
            slab.freeListHead = RawMemory.getLong(address);
        }
        if (++slab.usedBlockCount == slab.minDenseBlockCount) {
            sparseSlabs.clear(slab.index);
        }
        if (slab.usedBlockCount == slab.blockCount) {
            ensurePartialSlabs(slab.blockBytes).clear(slab.index);
            currentSlabs[sizeClass] = null;
        }
        return (long) slab.index << SLAB_INDEX_SHIFT | address >>> ALIGNMENT_BITS;
    }

    public void freeBlock(long handle) {
        Slab slab = slabs.get((int) (handle >>> SLAB_INDEX_SHIFT));
        long address = getAddress(handle);
        RawMemory.putLong(address, slab.freeListHead);
        slab.freeListHead = address;
        usedBytes -= slab.blockBytes;
        if (slab.usedBlockCount == slab.minDenseBlockCount) {
            sparseSlabs.set(slab.index);
        }
        if (slab.usedBlockCount-- == slab.blockCount) {
            ensurePartialSlabs(slab.blockBytes).set(slab.index);
            currentSlabs[getSizeClass(slab.blockBytes)] = null;
        }
        if (slab.usedBlockCount == 0) {
            closeSlab(slab);
        }
    }

    /** Returns the id of a block, which is not 0: {@code | index of its slab + 1: 20 | offset in the slab / 16: 12 |}. */
    public int getId(long handle) {
        int slabIndex = (int) (handle >>> SLAB_INDEX_SHIFT);
        int offset = (int) (getAddress(handle) - addressBySlab[slabIndex]);
        return (slabIndex + 1) << ID_OFFSET_BITS | offset >>> ALIGNMENT_BITS;
    }

    public long getAddressOfId(int id) {
        return addressBySlab[getSlabIndex(id)] + ((long) (id & ((1 << ID_OFFSET_BITS) - 1)) << ALIGNMENT_BITS);
    }

    public long getHandle(int id) {
        return (long) getSlabIndex(id) << SLAB_INDEX_SHIFT | getAddressOfId(id) >>> ALIGNMENT_BITS;
    }

    /** Returns whether a block should be replaced by a new one, so that chunks become empty. */
    public boolean isExcess(int id) {
        return getSlabIndex(id) > MIN_EXCESS_SLAB_INDEX + (usedBytes + usedBytes / 4) / MAX_BLOCK_BYTES;
    }

    /**
     * Returns whether a block should be replaced by one of {@link #allocateBlock}, so that its slab becomes empty. Blocks
     * that grow leave gaps in the slabs of their earlier classes, which no other class can use.
     */
    public boolean isInSparseSlab(int id) {
        int slabIndex = getSlabIndex(id);
        return sparseSlabs.get(slabIndex)
                && ensurePartialSlabs(slabs.get(slabIndex).blockBytes).nextSetBit(0) < slabIndex;
    }

    /** Returns whether a slab before that of the block has room for it. */
    public boolean hasLowerRoom(int id) {
        int slabIndex = getSlabIndex(id);
        int emptyIndex = emptySlabs.nextSetBit(0);
        int partialIndex = ensurePartialSlabs(slabs.get(slabIndex).blockBytes).nextSetBit(0);
        return (emptyIndex >= 0 && emptyIndex < slabIndex) || (partialIndex >= 0 && partialIndex < slabIndex);
    }

    /** Returns a number above the index of every slab. */
    public int getSlabLimit() {
        return mappedSlabs.length();
    }

    /** Returns the fraction of all possible slabs that the blocks would fill. */
    public double getFillRatio() {
        return (double) usedBytes / MAX_BLOCK_BYTES / MAX_SLAB_COUNT;
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the size of all blocks. */
    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns whether less than half of the allocated memory is in blocks. */
    boolean isSparse() {
        return 2 * usedBytes < allocatedBytes;
    }

    @Override
    public void close() {
        while (!mappedSlabs.isEmpty()) {
            freeChunk(getChunk(slabs.get(mappedSlabs.length() - 1)));
        }
    }

    public static int getSlabIndex(int id) {
        return (id >>> ID_OFFSET_BITS) - 1;
    }

    private static int getStepBits(int byteCount) {
        return Math.max(ALIGNMENT_BITS, Integer.SIZE - 3 - Integer.numberOfLeadingZeros(byteCount - 1));
    }

    static int getSizeClass(int byteCount) {
        int stepBits = getStepBits(byteCount);
        return 4 * (stepBits - ALIGNMENT_BITS) + ((byteCount - 1) >>> stepBits);
    }

    private Slab selectSlab(int blockBytes) {
        int partialIndex = ensurePartialSlabs(blockBytes).nextSetBit(0);
        int emptyIndex = emptySlabs.nextSetBit(0);
        if (partialIndex >= 0 && (emptyIndex < 0 || partialIndex < emptyIndex)) {
            return slabs.get(partialIndex);
        }
        if (emptyIndex < 0) {
            allocateChunk(blockBytes);
        }
        Slab slab = slabs.get(emptySlabs.nextSetBit(0));
        emptySlabs.clear(slab.index);
        slab.blockBytes = blockBytes;
        slab.blockCount = slab.byteCount / blockBytes;
        slab.minDenseBlockCount = slab.blockCount - slab.blockCount / SPARSE_SLAB_DIVISOR;
        sparseSlabs.set(slab.index);
        slab.freeListHead = 0;
        getChunk(slab).usedSlabCount++;
        ensurePartialSlabs(blockBytes).set(slab.index);
        return slab;
    }

    private void closeSlab(Slab slab) {
        ensurePartialSlabs(slab.blockBytes).clear(slab.index);
        emptySlabs.set(slab.index);
        Arrays.fill(currentSlabs, null);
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
        allocatedBytes += chunk.memory.byteSize();
        for (long offset = 0; offset < chunk.memory.byteSize(); offset += slabBytes) {
            int index = mappedSlabs.nextClearBit(0);
            if (index == slabs.size()) {
                slabs.add(new Slab(index));
            }
            Slab slab = slabs.get(index);
            slab.chunk = chunk;
            slab.address = chunk.memory.address() + offset;
            slab.byteCount = slabBytes;
            if (slab.index >= MAX_SLAB_COUNT || slab.address >>> ADDRESS_BITS != 0) {
                throw new IllegalStateException(String.format(
                        Locale.ROOT,
                        "slabIndex=%s with address=%x does not fit in a handle",
                        slab.index,
                        slab.address));
            }
            if (index == addressBySlab.length) {
                addressBySlab = Arrays.copyOf(addressBySlab, 2 * index + 1);
            }
            addressBySlab[index] = slab.address;
            chunk.slabs.add(slab);
            mappedSlabs.set(index);
            emptySlabs.set(index);
        }
    }

    private void freeChunk(Chunk chunk) {
        for (Slab slab : chunk.slabs) {
            emptySlabs.clear(slab.index);
            slab.chunk = null;
            mappedSlabs.clear(slab.index);
        }
        allocatedBytes -= chunk.memory.byteSize();
        NativeMemory.free(chunk.memory);
    }

    private static Chunk getChunk(Slab slab) {
        if (slab.chunk == null) {
            throw new IllegalStateException("slabIndex=%s is not mapped".formatted(slab.index));
        }
        return slab.chunk;
    }

    private BitSet ensurePartialSlabs(int blockBytes) {
        int sizeClass = getSizeClass(blockBytes);
        BitSet partial = partialSlabs[sizeClass];
        if (partial == null) {
            partial = new BitSet(0);
            partialSlabs[sizeClass] = partial;
        }
        return partial;
    }
}
