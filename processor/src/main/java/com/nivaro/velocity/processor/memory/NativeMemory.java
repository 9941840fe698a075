package com.nivaro.velocity.processor.memory;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Allocates off-heap blocks. Thread-safe; a block may be used and freed on any thread. Access after {@link #free} is
 * not detected, so the owner of a block must guard against it.
 *
 * <p>Blocks of exactly {@link #HUGE_PAGE_BYTES} come from a reserve whose pages are already mapped, so a large structure
 * on the data path should be built from that size. Other sizes come from the C library and fault on first access.
 */
public final class NativeMemory {
    public static final int HUGE_PAGE_BYTES = 2 << 20;

    /** The freed huge pages that {@link #refillReserve} leaves above its target. */
    private static final long MAX_SURPLUS_BYTES = 512L << 20;

    private static final AtomicLong ALLOCATED_BYTES = new AtomicLong();
    private static final ArrayDeque<MemorySegment> RESERVE = new ArrayDeque<>();

    private NativeMemory() {}

    /** Returns a block of {@code byteCount} bytes, with undefined content, aligned to a cache line, or to a huge page if it is at least that large. */
    public static MemorySegment allocate(long byteCount) {
        if (byteCount <= 0) {
            throw new IllegalStateException("byteCount=%s is not positive".formatted(byteCount));
        }
        MemorySegment block = byteCount == HUGE_PAGE_BYTES ? pollReserve() : null;
        if (block == null) {
            block = allocateFromSystem(byteCount);
        }
        ALLOCATED_BYTES.addAndGet(byteCount);
        return block;
    }

    /** As {@link #allocate}, filled with zeros. */
    public static MemorySegment allocateZeroed(long byteCount) {
        MemorySegment block = allocate(byteCount);
        SystemAllocator.zeroBlock(block.address(), byteCount);
        return block;
    }

    /** Releases a whole block that {@link #allocate} returned. Must be called exactly once per block. */
    public static void free(MemorySegment block) {
        ALLOCATED_BYTES.addAndGet(-block.byteSize());
        if (block.byteSize() == HUGE_PAGE_BYTES) {
            returnToReserve(block);
        } else {
            SystemAllocator.freeBlock(block.address(), block.byteSize());
        }
    }

    /** Returns the size of all blocks in use, without the reserve. */
    public static long getAllocatedBytes() {
        return ALLOCATED_BYTES.get();
    }

    /** Returns the size of the free huge pages that this process holds. */
    public static long getReserveBytes() {
        synchronized (RESERVE) {
            return (long) RESERVE.size() * HUGE_PAGE_BYTES;
        }
    }

    /**
     * Maps huge pages until the reserve holds {@code targetBytes}, and unmaps a large surplus. The calling thread takes
     * the page faults, which can last 10 ms each, so a background thread should call this periodically.
     */
    public static void refillReserve(long targetBytes) {
        while (getReserveBytes() > targetBytes + MAX_SURPLUS_BYTES) {
            MemorySegment page = pollReserve();
            if (page != null) {
                SystemAllocator.freeBlock(page.address(), HUGE_PAGE_BYTES);
            }
        }
        while (getReserveBytes() < targetBytes) {
            MemorySegment page = allocateFromSystem(HUGE_PAGE_BYTES);
            SystemAllocator.zeroBlock(page.address(), HUGE_PAGE_BYTES);
            returnToReserve(page);
        }
    }

    private static @Nullable MemorySegment pollReserve() {
        synchronized (RESERVE) {
            return RESERVE.pollLast();
        }
    }

    private static void returnToReserve(MemorySegment page) {
        synchronized (RESERVE) {
            RESERVE.addLast(page);
        }
    }

    private static MemorySegment allocateFromSystem(long byteCount) {
        return MemorySegment.ofAddress(SystemAllocator.allocateBlock(byteCount)).reinterpret(byteCount);
    }
}
