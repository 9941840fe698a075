package com.nivaro.velocity.processor.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Memory from the C library. Unlike closing a shared arena, freeing a block here does not stop other threads. */
final class SystemAllocator {
    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int MADV_HUGEPAGE = 14;
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int CACHE_LINE_BYTES = 64;
    /** The part of a block after its last whole huge page gets base pages, so that it takes no more than its size. */
    private static final long MAX_BASE_PAGE_BYTES = 64 << 10;

    private static final long HUGE_PAGE_BYTES = NativeMemory.HUGE_PAGE_BYTES;

    private static final MethodHandle ALIGNED_ALLOC =
            linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP = linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MEMSET =
            linkFunction("memset", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

    private SystemAllocator() {}

    /** Returns the address of a new block, aligned to a huge page if it is at least that large. */
    static long allocateBlock(long byteCount) {
        long alignment = byteCount >= HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : CACHE_LINE_BYTES;
        long address;
        try {
            address = isMapped(byteCount)
                    ? mapHugePages(roundUp(byteCount, MAX_BASE_PAGE_BYTES))
                    : (long) ALIGNED_ALLOC.invokeExact(alignment, roundUp(byteCount, alignment));
        } catch (Throwable cause) {
            throw new IllegalStateException("allocation failed for byteCount=" + byteCount, cause);
        }
        if (address == 0) {
            throw new OutOfMemoryError("the operating system refused an off-heap block of byteCount=" + byteCount);
        }
        return address;
    }

    static void freeBlock(long address, long byteCount) {
        try {
            if (isMapped(byteCount)) {
                MUNMAP.invokeExact(address, roundUp(byteCount, MAX_BASE_PAGE_BYTES));
            } else {
                FREE.invokeExact(address);
            }
        } catch (Throwable cause) {
            throw new IllegalStateException("freeing failed for byteCount=" + byteCount, cause);
        }
    }

    /** A page fault in Java code would hold up a safepoint, and with it every shard. One in a native call does not. */
    static void zeroBlock(long address, long byteCount) {
        try {
            MEMSET.invokeExact(address, 0, byteCount);
        } catch (Throwable cause) {
            throw new IllegalStateException("zeroing failed for byteCount=" + byteCount, cause);
        }
    }

    private static boolean isMapped(long byteCount) {
        return IS_LINUX && byteCount >= HUGE_PAGE_BYTES;
    }

    /**
     * Returns 0 on failure. Linux maps downwards, so keeping the highest aligned range makes successive blocks adjacent,
     * and the kernel counts them as one mapping against {@code vm.max_map_count}. If it refuses huge pages, access is
     * only slower.
     */
    private static long mapHugePages(long byteCount) throws Throwable {
        long start = (long)
                MMAP.invokeExact(0L, byteCount + HUGE_PAGE_BYTES, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (start == MAP_FAILED) {
            return 0;
        }
        long address = roundUp(start + 1, HUGE_PAGE_BYTES);
        MUNMAP.invokeExact(start, address - start);
        if (address < start + HUGE_PAGE_BYTES) {
            MUNMAP.invokeExact(address + byteCount, start + HUGE_PAGE_BYTES - address);
        }
        MADVISE.invokeExact(address, byteCount, MADV_HUGEPAGE);
        return address;
    }

    private static long roundUp(long value, long alignment) {
        return (value + alignment - 1) & -alignment;
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
