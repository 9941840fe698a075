package com.nivaro.velocity.processor.window;

/** A reusable reference to the bytes of a key, with its hash from {@link WindowStore#hashKey}. */
public final class WindowKey {
    byte[] array = {};
    int offset;
    int length;
    int hash;

    public WindowKey wrap(long keyHash, byte[] keyArray, int keyOffset, int keyLength) {
        hash = (int) keyHash;
        array = keyArray;
        offset = keyOffset;
        length = keyLength;
        return this;
    }
}
