package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;

import java.util.Arrays;

/** The expected sum of all totals in each page of a {@link SlidingTotals}. A total that changes by itself breaks it. */
final class PageChecksums {
    private final KeyTable keys;
    private final int totalsOffset;
    private final int totalCount;
    private long[] sumByPage = {};
    private int nextPage;

    /** The content of each record has {@code totalCount} longs from {@code totalsOffset}, which are 0 in a free one. */
    PageChecksums(KeyTable keys, int totalsOffset, int totalCount) {
        this.keys = keys;
        this.totalsOffset = totalsOffset;
        this.totalCount = totalCount;
    }

    /** Records that the totals of the record {@code id} have changed by {@code difference} in all. */
    void addDifference(int id, long difference) {
        int page = RecordPool.getPage(id);
        if (page >= sumByPage.length) {
            sumByPage = Arrays.copyOf(sumByPage, keys.getRecords().getPageLimit());
        }
        sumByPage[page] += difference;
    }

    /** Returns whether the next page in turn has its expected sum. */
    boolean verifyNextPage() {
        if (sumByPage.length == 0) {
            return true;
        }
        int page = nextPage;
        nextPage = (page + 1) % sumByPage.length;
        long sum = 0;
        for (int index = 0; index < keys.getRecords().getCapacity(page); index++) {
            long totals = keys.getContent(RecordPool.getFirstId(page) + index) + totalsOffset;
            for (int total = 0; total < totalCount; total++) {
                sum += getLong(totals + (long) total * Long.BYTES);
            }
        }
        return sum == sumByPage[page];
    }
}
