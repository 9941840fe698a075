package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.tree.SortedEntries.NONE;
import static com.nivaro.velocity.processor.window.tree.SortedEntries.getWord;

import com.nivaro.velocity.processor.window.tree.SortedEntries;

/**
 * The number of distinct values, exact up to {@code cap + 1}. An entry is (latest bucket of the value, two longs of the
 * value). A key keeps its {@code cap + 1} latest entries: those that it drops expire before all that it keeps.
 *
 * <p>A key with few entries is searched by value with a scan. A larger one also has an index of (value, time).
 */
public final class DistinctTable extends AggregateTable {
    private static final int MAX_SCANNED_ENTRIES = 32;

    private final int cap;

    private final TextWords textWords;
    private final long[] indexEntry = new long[3];
    private final long[] searchEntry = new long[3];
    private final long[] entryCount = new long[2];
    private boolean isIndexOpen;

    @SuppressWarnings("NullAway.Init")
    private TreeTable indexes;

    @SuppressWarnings("NullAway.Init")
    private SortedEntries index;

    public DistinctTable(TimeWindow window, int cap, TextWords textWords) {
        super(window, new SortedEntries.Layout(3, 3, false));
        this.textWords = textWords;
        this.cap = cap;
    }

    @Override
    void createTrees() {
        super.createTrees();
        indexes = new TreeTable(new SortedEntries.Layout(3, 2, false), window, allocator, blocks, _ -> {});
        index = indexes.getEntries();
    }

    @Override
    boolean sweepSlice(long logTime) {
        boolean isBehind = super.sweepSlice(logTime);
        return (hasTrees() && indexes.sweepSlice(logTime, getCutoff(logTime))) || isBehind;
    }

    @Override
    public void shortenWindow(TimeWindow shorterWindow) {
        super.shortenWindow(shorterWindow);
        if (hasTrees()) {
            indexes.shortenWindow(shorterWindow, /* trimsKeys= */ false);
        }
    }

    @Override
    void loadText(byte[] array, int offset, int length) {
        textWords.encodeText(array, offset, length, entry, 1);
    }

    /** {@link #mergeEntry} does it, while the index is open. */
    @Override
    void removeExpiredEntries(long cutoff) {}

    @Override
    void mergeEntry(WindowKey key, long cutoff, boolean isSnapshot) {
        if (countEntries() > MAX_SCANNED_ENTRIES) {
            openIndex(key, cutoff);
            if (index.getRoot() == NONE) {
                // The sweep had freed the index but not yet the key when the cutoff moved back.
                fillIndex();
            }
        }
        super.removeExpiredEntries(cutoff);
        long previous = findValue();
        if (previous == NONE || getWord(previous, 0) < entry[0]) {
            if (previous != NONE) {
                removeEntry(previous);
            }
            entries.putEntry(entry);
            if (isIndexOpen) {
                index.putEntry(loadIndexEntry(entries.findCeiling(entry)));
            }
            if (countEntries() > cap + 1L) {
                removeEntry(findFirstEntry(Long.MIN_VALUE));
            }
        }
        if (!isIndexOpen && countEntries() > MAX_SCANNED_ENTRIES) {
            buildIndex(key);
        }
        if (isIndexOpen) {
            isIndexOpen = false;
            indexes.closeChanged(getWord(findLastEntry(), 0));
        }
    }

    @Override
    void removeEntry(long address) {
        if (isIndexOpen) {
            index.removeEntry(index.findCeiling(loadIndexEntry(address)));
        }
        super.removeEntry(address);
    }

    @Override
    void computeResult(long cutoff, long[] results, int resultIndex) {
        entries.sumWeights(cutoff, results, resultIndex);
    }

    /** Returns the entry that has the value of {@link #entry}, or {@link SortedEntries#NONE}. */
    private long findValue() {
        if (!isIndexOpen) {
            return entries.scanForValue(entry);
        }
        indexEntry[0] = entry[1];
        indexEntry[1] = entry[2];
        long indexed = index.findCeiling(indexEntry);
        if (indexed == NONE || getWord(indexed, 0) != entry[1] || getWord(indexed, 1) != entry[2]) {
            return NONE;
        }
        searchEntry[0] = getWord(indexed, 2);
        searchEntry[1] = entry[1];
        searchEntry[2] = entry[2];
        return entries.findCeiling(searchEntry);
    }

    private void openIndex(WindowKey key, long cutoff) {
        indexes.openOrCreateKey(key, cutoff);
        isIndexOpen = true;
    }

    /** Replaces the index that the key may have from an earlier time when it was large. */
    private void buildIndex(WindowKey key) {
        openIndex(key, Long.MAX_VALUE);
        fillIndex();
    }

    private void fillIndex() {
        for (long address = findFirstEntry(Long.MIN_VALUE); address != NONE; address = entries.findNext(address)) {
            index.putEntry(loadIndexEntry(address));
        }
    }

    private long[] loadIndexEntry(long address) {
        indexEntry[0] = getWord(address, 1);
        indexEntry[1] = getWord(address, 2);
        indexEntry[2] = getWord(address, 0);
        return indexEntry;
    }

    private long countEntries() {
        entryCount[0] = 0;
        entries.sumWeights(Long.MIN_VALUE, entryCount, 0);
        return entryCount[0];
    }
}
