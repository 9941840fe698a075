package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.Words.readWord;

/** A reusable reference to the bytes of a key, with its hash from {@link WindowStore#hashKey}. */
public final class WindowKey {
    byte[] array = {};
    int offset;
    int length;
    int hash;

    /** The low half of the tag and the two words that follow it in the key's {@link KeyRecord}. */
    int tagBits;

    long firstWord;
    long secondWord;

    private long serial = 1;

    /** The bytes must not change until the next call. */
    public WindowKey wrap(long keyHash, byte[] keyArray, int keyOffset, int keyLength) {
        serial++;
        hash = (int) keyHash;
        array = keyArray;
        offset = keyOffset;
        length = keyLength;
        tagBits = KeyRecord.encodeTagBits(keyArray, keyOffset, keyLength);
        firstWord = readWord(keyArray, keyOffset, keyLength);
        secondWord = readWord(keyArray, keyOffset + Long.BYTES, keyLength - Long.BYTES);
        return this;
    }

    /** Returns a positive number that changes with every {@link #wrap}, so that a user can keep what it has found for this key. */
    public long getSerial() {
        return serial;
    }

    public byte[] getArray() {
        return array;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    public int getHash() {
        return hash;
    }
}
