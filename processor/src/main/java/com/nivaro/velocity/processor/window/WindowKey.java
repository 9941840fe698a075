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

    public WindowKey wrap(long keyHash, byte[] keyArray, int keyOffset, int keyLength) {
        hash = (int) keyHash;
        array = keyArray;
        offset = keyOffset;
        length = keyLength;
        tagBits = KeyRecord.encodeTagBits(keyArray, keyOffset, keyLength);
        firstWord = readWord(keyArray, keyOffset, keyLength);
        secondWord = readWord(keyArray, keyOffset + Long.BYTES, keyLength - Long.BYTES);
        return this;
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
