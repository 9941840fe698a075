package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.security.DigestException;
import java.security.MessageDigest;

/**
 * Represents a text by the two words that {@code count_distinct} compares. The highest byte of the second word tells the
 * three forms apart: it is 0 for a short text, has the bits of a mask for the SHA-256 of a longer one, and is any other
 * value for the 16 bytes of a UUID. Not thread-safe.
 */
public final class TextWords {
    private static final int MAX_LITERAL_BYTES = 15;

    /** Leaves 124 bits of the hash, and all but 17 of the 256 values of the highest byte to UUIDs. */
    private static final long HASH_MASK_BESIDE_UUIDS = 0xFL << 60;

    private final MessageDigest sha256 = Hashes.createSha256();
    private final byte[] hash = new byte[sha256.getDigestLength()];
    private final boolean keepsUuids;

    /** Unless it {@code keepsUuids}, which needs feature level 3, it hashes them like other texts, and the mask is the sign bit. */
    public TextWords(boolean keepsUuids) {
        this.keepsUuids = keepsUuids;
    }

    /** Writes {@code words} at {@code index} and the next. */
    public void encodeText(byte[] array, int offset, int length, long[] words, int index) {
        if (length <= MAX_LITERAL_BYTES) {
            words[index] = Words.readWord(array, offset, length);
            words[index + 1] = Words.readWord(array, offset + Long.BYTES, length - Long.BYTES);
        } else if (keepsUuids && PackedText.isUuid(array, offset) && isUuidWord(getSecondUuidWord(array, offset))) {
            words[index] = LittleEndian.getLong(array, offset + 1);
            words[index + 1] = getSecondUuidWord(array, offset);
        } else {
            hashText(array, offset, length, words, index);
        }
    }

    private static long getSecondUuidWord(byte[] array, int offset) {
        return LittleEndian.getLong(array, offset + 1 + Long.BYTES);
    }

    private static boolean isUuidWord(long secondWord) {
        return secondWord >>> (Long.SIZE - Byte.SIZE) != 0 && (~secondWord & HASH_MASK_BESIDE_UUIDS) != 0;
    }

    private void hashText(byte[] array, int offset, int length, long[] words, int index) {
        sha256.update(array, offset, length);
        try {
            sha256.digest(hash, 0, hash.length);
        } catch (DigestException cause) {
            throw new IllegalStateException("SHA-256 does not fit length=%s".formatted(hash.length), cause);
        }
        words[index] = LittleEndian.getLong(hash, 0);
        words[index + 1] =
                LittleEndian.getLong(hash, Long.BYTES) | (keepsUuids ? HASH_MASK_BESIDE_UUIDS : Long.MIN_VALUE);
    }
}
