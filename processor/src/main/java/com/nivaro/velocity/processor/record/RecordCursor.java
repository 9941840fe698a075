package com.nivaro.velocity.processor.record;

import java.util.Arrays;

/**
 * Visits records in the order in which they were put, so a key may repeat, and its last value is the newest. It starts
 * before the first record. The array and its content are valid until the next {@link #moveToNext}. Not thread-safe.
 */
public interface RecordCursor {
    /** Moves to the next record, or returns false after the last. */
    boolean moveToNext();

    /** Returns the array that holds the key, directly followed by the value. */
    byte[] getArray();

    int getKeyOffset();

    int getKeyLength();

    int getValueLength();

    default int getValueOffset() {
        return getKeyOffset() + getKeyLength();
    }

    default byte[] copyKey() {
        return Arrays.copyOfRange(getArray(), getKeyOffset(), getValueOffset());
    }

    default byte[] copyValue() {
        return Arrays.copyOfRange(getArray(), getValueOffset(), getValueOffset() + getValueLength());
    }
}
