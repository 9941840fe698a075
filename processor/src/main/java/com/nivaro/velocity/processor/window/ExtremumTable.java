package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.SortedEntries.getWord;

/**
 * The minimum or maximum. An entry is (bucket start, value), and is kept only while it is more extreme than every later
 * one. The entries are therefore monotonic, and the result is the oldest that has not expired.
 */
public final class ExtremumTable extends AggregateTable {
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
        for (long earlier = entries.findFloor(entry[0]);
                earlier != NONE && dominates(entry[1], getWord(earlier, 1));
                earlier = entries.findFloor(entry[0])) {
            entries.removeEntry(earlier);
        }
        entries.putEntry(entry);
    }

    @Override
    void computeResult(long cutoff, long[] results, int resultIndex) {
        results[resultIndex] = getWord(findFirstEntry(cutoff + 1), 1);
        results[resultIndex + 1] = 1;
    }

    private boolean dominates(long value, long other) {
        return isMaximum ? value >= other : value <= other;
    }
}
