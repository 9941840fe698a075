package com.nivaro.velocity.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
    private static final VarHandle INT32 = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT64 = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    public static int getInt(byte[] array, int offset) {
        return (int) INT32.get(array, offset);
    }

    public static long getLong(byte[] array, int offset) {
        return (long) INT64.get(array, offset);
    }

    public static void putInt(byte[] array, int offset, int value) {
        INT32.set(array, offset, value);
    }

    public static void putLong(byte[] array, int offset, long value) {
        INT64.set(array, offset, value);
    }
}
