package com.nivaro.velocity.processor.window;

/** Frees what the slots of a {@link KeyTable} refer to. The 16 bytes of a sequence start with a {@link Descriptor}. */
interface SlotContents {
    /** Frees or detaches the entries of a key, in constant time. */
    void freeEntries(long sequence);

    /** Frees up to {@code maxNodeCount} detached tree nodes, and returns whether any remain. */
    boolean freeDetachedNodes(int maxNodeCount);
}
