package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;

/** Compares the totals in each page of a {@link SlidingTotals} with their {@linkplain RecordPool#addToPageSum expected sum}. */
final class PageChecksums {
    private final KeyTable keys;
    private final int totalsOffset;
    private final int totalCount;

    private int nextPage;

    /** The content of each record has {@code totalCount} longs from {@code totalsOffset}, which are 0 in a free one. */
    PageChecksums(KeyTable keys, int totalsOffset, int totalCount) {
        this.keys = keys;
        this.totalsOffset = totalsOffset;
        this.totalCount = totalCount;
    }

    /** Returns whether the next page in turn has its expected sum. */
    boolean verifyNextPage() {
        RecordPool records = keys.getRecords();
        if (records.getPageLimit() == 0) {
            return true;
        }
        int page = nextPage;
        nextPage = (page + 1) % records.getPageLimit();
        long sum = 0;
        for (int index = 0; index < records.getCapacity(page); index++) {
            long totals = keys.getContent(RecordPool.getFirstId(page) + index) + totalsOffset;
            for (int total = 0; total < totalCount; total++) {
                sum += getLong(totals + (long) total * Long.BYTES);
            }
        }
        return sum == records.getPageSum(page);
    }
}
