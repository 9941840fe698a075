package com.nivaro.velocity.processor.aggregate;

/** A reusable reference to one key's windows, which is decoded and prefetched before it is applied. */
public final class WindowOperation {
    private static final byte[] NO_BYTES = {};
    private static final long[] NO_KEYS = {};

    /** An index for {@link PartitionWindows#getWindows(int)}. */
    public int windowsIndex;

    /** The kind of the window input, if the key is that of one. */
    int inputKind;

    /** The time to which that of a relative input is added. */
    public long baseTime;

    public int keyOffset;
    public int keyLength;
    public long hash;

    /** Whether {@link OwnKeys#announceLocalKeys} has left the local keys of this primary key's event in the fields below. */
    boolean hasLocalKeys;

    byte[] localKeyBytes = NO_BYTES;

    /** For each local key name, the hash and the end in {@link #localKeyBytes}. An absent key is empty. */
    long[] localKeys = NO_KEYS;
}
