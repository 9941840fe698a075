package com.nivaro.velocity.processor.window.tree;

/** Frees what the slots of a {@code KeyTable} refer to. The 16 bytes of a sequence start with a {@link Descriptor}. */
public interface SlotContents {
    /** Frees or detaches the entries of a key, in constant time. */
    void freeEntries(long sequence);

    /** Frees up to {@code maxNodeCount} detached tree nodes, and returns whether any remain. */
    boolean freeDetachedNodes(int maxNodeCount);
}
