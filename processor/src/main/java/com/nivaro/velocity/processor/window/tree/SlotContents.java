package com.nivaro.velocity.processor.window.tree;

/** Frees what the slots of a {@code KeyTable} refer to. */
public interface SlotContents {
    /** Frees the {@link KeyRecord} of a slot, and frees or detaches its entries, in constant time. */
    void freeEntries(long slot);

    /** Frees up to {@code maxNodeCount} detached tree nodes, and returns whether any remain. */
    boolean freeDetachedNodes(int maxNodeCount);
}
