package com.nivaro.velocity.processor.aggregate;

/** Sees each delta of a new event just before it is applied. */
public interface DeltaObserver {
    /** The key is {@code length} bytes of {@code array}, from {@code offset}. */
    void beforeDelta(KeyWindows key, byte[] array, int offset, int length, long eventTime);
}
