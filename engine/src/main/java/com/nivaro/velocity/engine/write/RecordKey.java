package com.nivaro.velocity.engine.write;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record's key in a hash map. It is comparable, so that keys chosen to collide cost O(log n). */
final class RecordKey implements Comparable<RecordKey> {
    final byte[] bytes;
    private final int hash;

    RecordKey(byte[] bytes) {
        this.bytes = bytes;
        hash = Arrays.hashCode(bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RecordKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int compareTo(RecordKey other) {
        return Arrays.compare(bytes, other.bytes);
    }
}
