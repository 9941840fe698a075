package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.window.tree.Int128;
import com.nivaro.velocity.processor.window.tree.SortedEntries;

/** Counts or sums per bucket. An entry is (bucket start, count) or (bucket start, low, high). */
public final class SumTable extends AggregateTable {
    private final boolean isCount;

    /** A count has 64 bits and a sum 128. */
    public SumTable(TimeWindow window, boolean isCount) {
        super(window, new SortedEntries.Layout(isCount ? 2 : 3, 1, true));
        this.isCount = isCount;
    }

    @Override
    void loadNumber(long low, long high) {
        entry[1] = low;
        entry[2] = high;
    }

    @Override
    void mergeEntry(WindowKey key, long cutoff, boolean isSnapshot) {
        long bucket = isSnapshot ? NONE : findFirstEntry(entry[0]);
        if (bucket != NONE && getWord(bucket, 0) == entry[0]) {
            Int128.addTo(entry, 1, getWord(bucket, 1), isCount ? 0 : getWord(bucket, 2));
        }
        entries.putEntry(entry);
    }

    @Override
    boolean affectsResults(long address) {
        return getWord(address, 1) != 0 || (!isCount && getWord(address, 2) != 0);
    }

    @Override
    void computeResult(long cutoff, long[] results, int resultIndex) {
        entries.sumWeights(cutoff, results, resultIndex);
    }
}
