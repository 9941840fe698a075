package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.window.tree.SortedEntries;

/**
 * The minimum or maximum. An entry is (bucket start, value), and is kept only while it is more extreme than every later
 * one. The entries are therefore monotonic, and the result is the oldest that has not expired.
 */
public final class ExtremumTable extends AggregateTable {
    private static final int MAX_LINEAR_STEPS = 8;

    private final boolean isMaximum;

    public ExtremumTable(TimeWindow window, boolean isMaximum) {
        super(window, new SortedEntries.Layout(2, 1, false));
        this.isMaximum = isMaximum;
    }

    @Override
    void mergeEntry(WindowKey key, long cutoff, boolean isSnapshot) {
        long later = findFirstEntry(entry[0]);
        if (later != NONE && dominates(getWord(later, 1), entry[1])) {
            return;
        }
        if (isDominatedAt(entry[0])) {
            entries.removeRange(findFirstDominatedTime(), entry[0]);
        }
        entries.putEntry(entry);
    }

    @Override
    void computeResult(long cutoff, long[] results, int resultIndex) {
        results[resultIndex] = getWord(findFirstEntry(cutoff + 1), 1);
        results[resultIndex + 1] = 1;
    }

    /** Returns whether {@link #entry} dominates the last entry at or before {@code time}. */
    private boolean isDominatedAt(long time) {
        long earlier = entries.findFloor(time);
        return earlier != NONE && dominates(entry[1], getWord(earlier, 1));
    }

    /** Steps over the first few dominated entries, and then bisects, because one value can dominate millions. */
    private long findFirstDominatedTime() {
        long high = getWord(entries.findFloor(entry[0]), 0);
        for (int stepCount = 0; stepCount < MAX_LINEAR_STEPS; stepCount++) {
            if (!isDominatedAt(high - 1)) {
                return high;
            }
            high = getWord(entries.findFloor(high - 1), 0);
        }
        long low = getWord(findFirstEntry(Long.MIN_VALUE), 0);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (isDominatedAt(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }

    private boolean dominates(long value, long other) {
        return isMaximum ? value >= other : value <= other;
    }
}
