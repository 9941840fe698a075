package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.storage.history.segment.dictionary.TextHeader;
import java.security.DigestException;
import java.security.MessageDigest;

/** Computes the ids of decisions without allocating, so that rows need not store them. Not thread-safe. */
final class DecisionIds {
    static final int BYTES = 16;

    private static final int APPEND_PREFIX = 0xFF;

    private final MessageDigest sha256 = Hashes.createSha256();
    private final byte[] digest = new byte[sha256.getDigestLength()];
    private final ByteWriter input = new ByteWriter();
    private final ByteReader reader = new ByteReader();
    private char[] characters = {};

    /** Returns an array that starts with the id of a guarded append, until the next call. */
    byte[] computeForAppend(byte[] array, int keyOffset, int keyLength, int eventFlags, long eventTime) {
        input.clear();
        input.writeByte(APPEND_PREFIX).writeBytes(array, keyOffset, keyLength);
        if ((eventFlags & RecordLayout.FLAG_EXPLICIT_TIME) != 0) {
            input.writeVarLong(eventTime);
        }
        return computeDigest();
    }

    /** Returns an array that starts with the id for a {@code text} idempotency key, until the next call. */
    byte[] computeForIdempotencyKey(byte[] array, int textOffset, int textLength) {
        input.clear();
        if ((reader.wrap(array, textOffset, textLength).readVarInt() & TextHeader.KIND_MASK) == TextHeader.KIND_UTF8) {
            input.writeBytes(array, reader.getOffset(), reader.getRemaining());
            return computeDigest();
        }
        int maxCount = PackedText.getMaxCharacterCount(reader.wrap(array, textOffset, textLength));
        if (characters.length < maxCount) {
            characters = new char[maxCount];
        }
        int count = PackedText.readCharacters(reader, characters, 0);
        for (int index = 0; index < count; index++) {
            input.writeByte(characters[index]);
        }
        return computeDigest();
    }

    private byte[] computeDigest() {
        sha256.update(input.getArray(), 0, input.getSize());
        try {
            sha256.digest(digest, 0, digest.length);
        } catch (DigestException cause) {
            throw new IllegalStateException("SHA-256 refused a buffer of its own length", cause);
        }
        return digest;
    }
}
