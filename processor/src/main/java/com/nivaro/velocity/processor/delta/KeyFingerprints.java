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

    static void setFingerprint(byte[] list, int index, char fingerprint) {
        CHARS.set(list, index * Character.BYTES, fingerprint);
    }

    /** Returns the number of fingerprints at the end of {@code list} that do not match {@code fingerprint}. */
    public static int countTrailingMismatches(byte[] list, char fingerprint) {
        int count = 0;
        for (int offset = list.length - Character.BYTES;
                fingerprint != ANY_KEY && offset >= 0;
                offset -= Character.BYTES) {
            char listed = (char) CHARS.get(list, offset);
            if (listed == fingerprint || listed == ANY_KEY) {
                break;
            }
            count++;
        }
        return count;
    }
}
