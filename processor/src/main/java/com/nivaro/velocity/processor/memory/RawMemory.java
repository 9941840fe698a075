package com.nivaro.velocity.processor.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * Access to off-heap memory by absolute address, for structures that link blocks. There is no effective bounds check:
 * the caller guarantees that each address is inside a live {@link NativeMemory} block.
 */
public final class RawMemory {
    /** Being a constant, this segment makes an access as cheap as a plain load or store. */
    public static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private RawMemory() {}

    public static long getLong(long address) {
        return ADDRESS_SPACE.get(JAVA_LONG_UNALIGNED, address);
    }

    public static void putLong(long address, long value) {
        ADDRESS_SPACE.set(JAVA_LONG_UNALIGNED, address, value);
    }

    public static void zeroBytes(long address, long byteCount) {
        ADDRESS_SPACE.asSlice(address, byteCount).fill((byte) 0);
    }
}
