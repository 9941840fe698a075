package com.nivaro.velocity.peers.aeron;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.stream.LongStream;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/** Allocates memory that lives as long as the process. */
final class NativeMemory {
    /** This many bytes after an allocation are readable too. */
    static final int PADDING_BYTES = 40;

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;

    private NativeMemory() {}

    /** Returns the address of {@code byteCount} zeroed, resident bytes, in huge pages if the kernel grants them. */
    static long allocateBytes(long byteCount) {
        long alignedCount = BitUtil.align(byteCount + PADDING_BYTES, HUGE_PAGE_BYTES);
        long address = BitUtil.align(UnsafeApi.allocateMemory(alignedCount + HUGE_PAGE_BYTES), HUGE_PAGE_BYTES);
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("madvise"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT))
                    .invoke(address, alignedCount, MADV_HUGEPAGE);
        } catch (Throwable failure) {
            throw new IllegalStateException("madvise failed for byteCount=" + byteCount, failure);
        }
        LongStream.range(0, alignedCount / HUGE_PAGE_BYTES)
                .parallel()
                .forEach(page -> UnsafeApi.setMemory(address + page * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES, (byte) 0));
        return address;
    }
}
