package com.nivaro.velocity.processor.memory;

import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Access to off-heap memory by absolute address, in native byte order. Addresses have no bounds check: the caller
 * guarantees that each is inside a live {@link NativeMemory} block.
 *
 * <p>A {@code MemorySegment} is many times slower until the optimizing compiler has reached its caller, which overloads
 * a node that has just started. Measurements: {@code journal/design/warm-up.md}.
 */
public final class RawMemory {
    private RawMemory() {}

    public static byte getByte(long address) {
        return UnsafeApi.getByte(null, address);
    }

    public static char getChar(long address) {
        return UnsafeApi.getChar(null, address);
    }

    public static int getInt(long address) {
        return UnsafeApi.getInt(null, address);
    }

    public static long getLong(long address) {
        return UnsafeApi.getLong(null, address);
    }

    public static void putChar(long address, char value) {
        UnsafeApi.putChar(null, address, value);
    }

    public static void putInt(long address, int value) {
        UnsafeApi.putInt(null, address, value);
    }

    public static void putLong(long address, long value) {
        UnsafeApi.putLong(null, address, value);
    }

    public static byte[] getBytes(long address, int length) {
        byte[] bytes = new byte[length];
        UnsafeApi.copyMemory(null, address, bytes, ARRAY_BASE_OFFSET, length);
        return bytes;
    }

    public static void getBytes(long address, byte[] array, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, array.length);
        UnsafeApi.copyMemory(null, address, array, ARRAY_BASE_OFFSET + offset, length);
    }

    public static void putBytes(long address, byte[] array, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, array.length);
        UnsafeApi.copyMemory(array, ARRAY_BASE_OFFSET + offset, null, address, length);
    }

    /** Returns whether the memory at {@code address} starts with {@code bytes}. */
    public static boolean matchesBytes(long address, byte[] bytes) {
        for (int index = 0; index < bytes.length; index++) {
            if (getByte(address + index) != bytes[index]) {
                return false;
            }
        }
        return true;
    }

    public static void copyBytes(long source, long target, long byteCount) {
        UnsafeApi.copyMemory(null, source, null, target, byteCount);
    }

    public static void zeroBytes(long address, long byteCount) {
        UnsafeApi.setMemory(address, byteCount, (byte) 0);
    }
}
