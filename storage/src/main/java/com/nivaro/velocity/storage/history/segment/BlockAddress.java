package com.nivaro.velocity.storage.history.segment;

/**
 * The address of a block: its segment's id, followed by the index of its first page. A later version of a key has a higher
 * address, or is later in the same block. The blocks of different {@link SegmentKind}s are not ordered.
 */
public final class BlockAddress {
    public static final int PAGE_BITS = 18;

    private BlockAddress() {}

    public static long create(long segmentId, int pageIndex) {
        return segmentId << PAGE_BITS | pageIndex;
    }

    public static long getSegmentId(long address) {
        return address >>> PAGE_BITS;
    }

    public static int getPageIndex(long address) {
        return (int) address & ((1 << PAGE_BITS) - 1);
    }
}
