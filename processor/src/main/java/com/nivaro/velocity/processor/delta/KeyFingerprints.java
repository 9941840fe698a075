package com.nivaro.velocity.processor.delta;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Lists of 16-bit hashes of secondary keys, two bytes each. Unequal fingerprints prove that a delta does not change the
 * key of a read. Equal ones prove nothing, so a collision only makes the read wait.
 */
public final class KeyFingerprints {
    /** Matches every key. */
    public static final char ANY_KEY = 0;

    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private KeyFingerprints() {}

    public static char fromKeyHash(long keyHash) {
        return (char) Math.max((char) keyHash, ANY_KEY + 1);
    }

    static void putFingerprint(byte[] array, int offset, char fingerprint) {
        CHARS.set(array, offset, fingerprint);
    }

    /** Returns whether the list from {@code start} to {@code end} can match {@code fingerprint}. An empty list can. */
    public static boolean matchesAny(byte[] array, int start, int end, char fingerprint) {
        for (int offset = start; offset < end - 1; offset += Character.BYTES) {
            char listed = (char) CHARS.get(array, offset);
            if (listed == fingerprint || listed == ANY_KEY) {
                return true;
            }
        }
        return start == end || fingerprint == ANY_KEY;
    }
}
