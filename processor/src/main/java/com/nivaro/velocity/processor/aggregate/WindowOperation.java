package com.nivaro.velocity.processor.aggregate;

/** A reusable reference to one key's windows, which is decoded and prefetched before it is applied. */
public final class WindowOperation {
    /** An index for {@link PartitionWindows#getWindows(int)}. */
    public int windowsIndex;

    /** The kind of the window input, if the key is that of one. */
    int inputKind;

    /** The time to which that of a relative input is added. */
    public long baseTime;

    public int keyOffset;
    public int keyLength;
    public long hash;
}
