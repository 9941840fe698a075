package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.security.DigestException;
import java.security.MessageDigest;

/** Represents a text by the two words that {@code count_distinct} compares. Not thread-safe. */
public final class TextWords {
    /** A longer text is represented by 127 bits of its SHA-256 and a set sign bit, which is 0 in a shorter one. */
    private static final int MAX_LITERAL_BYTES = 15;

    private final MessageDigest sha256 = Hashes.createSha256();
    private final byte[] hash = new byte[sha256.getDigestLength()];

    /** Writes {@code words} at {@code index} and the next. */
    public void encodeText(byte[] array, int offset, int length, long[] words, int index) {
        if (length <= MAX_LITERAL_BYTES) {
            words[index] = Words.readWord(array, offset, length);
            words[index + 1] = Words.readWord(array, offset + Long.BYTES, length - Long.BYTES);
            return;
        }
        sha256.update(array, offset, length);
        try {
            sha256.digest(hash, 0, hash.length);
        } catch (DigestException cause) {
            throw new IllegalStateException("SHA-256 does not fit length=%s".formatted(hash.length), cause);
        }
        words[index] = LittleEndian.getLong(hash, 0);
        words[index + 1] = LittleEndian.getLong(hash, Long.BYTES) | Long.MIN_VALUE;
    }
}
