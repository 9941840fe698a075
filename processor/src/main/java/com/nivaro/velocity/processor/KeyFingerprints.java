package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteWriter;

/**
 * Lists of 16-bit hashes of secondary keys, two bytes each. Unequal fingerprints prove that a delta does not change the
 * key of a read. Equal ones prove nothing, so a collision only makes the read wait.
 */
public final class KeyFingerprints {
    /** Matches every key. */
    public static final char ANY_KEY = 0;

    private KeyFingerprints() {}

    static char fromKeyHash(long keyHash) {
        return (char) keyHash;
    }

    static void writeFingerprint(char fingerprint, ByteWriter writer) {
        writer.writeByte(fingerprint & 0xFF).writeByte(fingerprint >>> Byte.SIZE);
    }

    /** Returns the number of fingerprints at the start of {@code list} that do not match {@code fingerprint}. */
    public static int countLeadingMismatches(byte[] list, char fingerprint) {
        int count = 0;
        for (int offset = 0; fingerprint != ANY_KEY && offset + 1 < list.length; offset += Character.BYTES) {
            char listed = (char) ((list[offset] & 0xFF) | (list[offset + 1] << Byte.SIZE));
            if (listed == fingerprint || listed == ANY_KEY) {
                break;
            }
            count++;
        }
        return count;
    }
}
