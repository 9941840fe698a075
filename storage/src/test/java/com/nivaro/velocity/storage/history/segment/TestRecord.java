package com.nivaro.velocity.storage.history.segment;

import java.util.Arrays;
import java.util.HexFormat;

/** A key and a value, which are compared and printed by content. */
record TestRecord(byte[] key, byte[] value) {
    static TestRecord copyOf(byte[] array, int keyLength, int valueLength) {
        return new TestRecord(
                Arrays.copyOf(array, keyLength), Arrays.copyOfRange(array, keyLength, keyLength + valueLength));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TestRecord record
                && Arrays.equals(key, record.key)
                && Arrays.equals(value, record.value);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(key);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value, 0, Math.min(value.length, 300));
    }
}
