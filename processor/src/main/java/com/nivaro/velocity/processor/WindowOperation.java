package com.nivaro.velocity.processor;

/** A reusable reference to one key's windows, which is decoded and prefetched before it is applied. */
final class WindowOperation {
    /** An index for {@link PartitionWindows#getWindows(int)}. */
    int windowsIndex;

    /** The kind of the window input, if the key is that of one. */
    int inputKind;

    int keyOffset;
    int keyLength;
    long hash;
}
