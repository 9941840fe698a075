package com.nivaro.velocity.processor.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The C library's allocator. Unlike closing a shared arena, freeing a block here does not stop other threads. */
final class SystemAllocator {
    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int MADV_HUGEPAGE = 14;
    private static final MethodHandle ALIGNED_ALLOC =
            linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private SystemAllocator() {}

    /** Returns the address of a new block. {@code byteCount} must be a multiple of {@code alignment}. */
    static long allocateAligned(long alignment, long byteCount) {
        long address;
        try {
            address = (long) ALIGNED_ALLOC.invokeExact(alignment, byteCount);
        } catch (Throwable cause) {
            throw new IllegalStateException("aligned_alloc failed for byteCount=" + byteCount, cause);
        }
        if (address == 0) {
            throw new OutOfMemoryError("the operating system refused an off-heap block of byteCount=" + byteCount);
        }
        return address;
    }

    /** Asks for transparent huge pages. A kernel that refuses them only makes access slower. */
    static void adviseHugePages(long address, long byteCount) {
        try {
            if (IS_LINUX) {
                var _ = (int) MADVISE.invokeExact(address, byteCount, MADV_HUGEPAGE);
            }
        } catch (Throwable cause) {
            throw new IllegalStateException("madvise failed for byteCount=" + byteCount, cause);
        }
    }

    static void freeBlock(long address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable cause) {
            throw new IllegalStateException("free failed for address=" + address, cause);
        }
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
