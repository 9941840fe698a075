package com.nivaro.velocity.processor.window.expiry;

import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue by time of entries, which are longs that are not negative. Entries arrive in any order, collect in a
 * {@link RunBuilder}, and are stored in sorted {@link Run}s that may overlap, so an entry of any time costs the same.
 *
 * <p>Two {@link Edge}s move through the entries. The <i>log edge</i> removes those that it passes. The <i>read edge</i>
 * is never behind it, and can also move back. An entry that is added behind an edge has not been passed by it.
 * While no entry lies between them, only the log edge is maintained.
 */
public final class ExpiryQueue {
    public static final int TOO_MANY_ENTRIES = Edge.TOO_MANY_ENTRIES;

    private static final int MIN_RUN_WORD_COUNT = 64;

    /** A small queue has about this many runs, so that its builders and its partly expired runs are small too. */
    private static final int MIN_RUN_COUNT = 32;

    private static final int PREFETCHED_BYTES = 128;

    /** How far beyond the cutoff of a search its filter reaches. */
    private static final long FILTER_LEAD_MILLIS = 16;

    private final SlabAllocator allocator;
    private final int prefixShift;
    private final DueFilter dueFilter;
    private final long[] times;
    private final Edge logEdge = new Edge();
    private final Edge readEdge = new Edge();
    private final int[] digitCounts = RunBuilder.createDigitCounts();
    private final BitSet usedRuns = new BitSet();

    /**
     * By the logarithm of the time until an entry expires. An edge that reaches a builder ends its run early, and this
     * makes such a short run short-lived too.
     */
    private final @Nullable RunBuilder[] builders = new RunBuilder[Long.SIZE / 2];

    private long[] handles = {0};
    private long[] lastWords = {0};
    private long builderMinimumTime = TimeHeap.NEVER;
    private long entryCount;

    /** The entries that only the read edge has passed. */
    private long readEntryCount;

    private int runWordCount = MIN_RUN_WORD_COUNT;

    /**
     * Whenever an edge writes entries to a buffer, {@code times} receives their times at the same indexes. An entry's prefix is
     * its bits from {@code prefixShift} on.
     */
    public ExpiryQueue(SlabAllocator allocator, long[] times, int prefixShift) {
        this.prefixShift = prefixShift;
        dueFilter = new DueFilter(prefixShift);
        this.times = times;
        this.allocator = allocator;
    }

    /** {@code time} exceeds {@code cutoff}, which is that of log time, and both are within 2^47 of 0. */
    public void addEntry(long time, long entry, long cutoff) {
        int builderIndex = Long.numberOfLeadingZeros(time - cutoff) / 2;
        RunBuilder builder = builders[builderIndex];
        if (builder == null) {
            builder = new RunBuilder();
            builders[builderIndex] = builder;
        }
        builder.addEntry(time, entry);
        if (time <= dueFilter.getEndTime()) {
            dueFilter.addEntry(entry);
        }
        builderMinimumTime = Math.min(builderMinimumTime, time);
        entryCount++;
        if (builder.getSize() >= runWordCount) {
            storeRun(builder);
            updateBuilderMinimumTime();
        }
    }

    /** Returns the earliest time that the log edge has not passed. */
    public long getNextLogTime() {
        return Math.min(builderMinimumTime, logEdge.getNextTime());
    }

    /** Returns the earliest time that the read edge has not passed. */
    public long getNextReadTime() {
        return Math.min(builderMinimumTime, (isReadEdgeAhead() ? readEdge : logEdge).getNextTime());
    }

    /** Returns a time after which no entry lies between the edges. */
    public long getPassedReadTime() {
        return isReadEdgeAhead() ? readEdge.getLatestPassedTime() : Edge.NO_TIME;
    }

    public boolean isReadEdgeAhead() {
        return readEntryCount > 0;
    }

    /**
     * Writes to {@code buffer} the entries from the log edge through {@code cutoff} that have {@code prefix}.
     * Returns their count, or {@link #TOO_MANY_ENTRIES} if it would have to read more than about 2,000.
     */
    public int findEntries(long cutoff, long prefix, long[] buffer) {
        if (cutoff > dueFilter.getEndTime()) {
            dueFilter.reset(cutoff + FILTER_LEAD_MILLIS);
            storeRunsThrough(dueFilter.getEndTime());
            logEdge.fillFilter(dueFilter);
        }
        if (!dueFilter.mayContain(prefix)) {
            return 0;
        }
        storeRunsThrough(cutoff);
        return logEdge.findEntries(cutoff, prefixShift, prefix, buffer);
    }

    /** Moves the read edge over the entries through {@code cutoff} that fit in {@code buffer}. Returns their count. */
    public int advanceReadEdge(long cutoff, long[] buffer, Prefetcher prefetcher) {
        storeRunsThrough(cutoff);
        if (!isReadEdgeAhead()) {
            readEdge.copyFrom(logEdge);
        }
        int count = 0;
        while (count < buffer.length && readEdge.getNextTime() <= cutoff) {
            int run = readEdge.getNextRun();
            count = readEdge.passEntries(run, cutoff, buffer, times, count);
            prefetchRun(run, readEdge, prefetcher);
        }
        readEntryCount += count;
        return count;
    }

    /** Moves the read edge back over the entries after {@code cutoff} that fit in {@code buffer}. Returns their count. */
    public int rewindReadEdge(long cutoff, long[] buffer) {
        int count = isReadEdgeAhead() ? readEdge.returnEntries(cutoff, logEdge, buffer, times) : 0;
        readEntryCount -= count;
        return count;
    }

    /**
     * Removes the entries through {@code cutoff} that fit in {@code buffer}, and returns their count. If the read edge
     * {@linkplain #isReadEdgeAhead is ahead}, it must have passed every entry through {@code cutoff}.
     */
    public int advanceLogEdge(long cutoff, long[] buffer) {
        storeRunsThrough(cutoff);
        int count = 0;
        while (count < buffer.length && logEdge.getNextTime() <= cutoff) {
            int run = logEdge.getNextRun();
            count = logEdge.passEntries(run, cutoff, buffer, times, count);
            if (logEdge.isRunFinished()) {
                logEdge.removeRun(run);
                readEdge.removeRun(run);
                allocator.freeBlock(handles[run]);
                usedRuns.clear(run);
            }
        }
        entryCount -= count;
        readEntryCount -= isReadEdgeAhead() ? count : 0;
        return count;
    }

    /** Queues the next words of the runs that the log edge reaches by {@code cutoff}, so that their cache misses overlap. */
    public void prefetchLogEdge(long cutoff, Prefetcher prefetcher) {
        for (int index = logEdge.listRunsThrough(cutoff) - 1; index >= 0; index--) {
            int run = logEdge.getListedRun(index);
            prefetcher.queueWord(logEdge.getCursor(run));
            prefetchRun(run, logEdge, prefetcher);
        }
    }

    private void prefetchRun(int run, Edge edge, Prefetcher prefetcher) {
        prefetcher.queueWord(Math.min(lastWords[run], edge.getCursor(run) + PREFETCHED_BYTES / 2));
        prefetcher.queueWord(Math.min(lastWords[run], edge.getCursor(run) + PREFETCHED_BYTES));
    }

    private void storeRunsThrough(long cutoff) {
        if (builderMinimumTime <= cutoff) {
            for (RunBuilder builder : builders) {
                while (builder != null && builder.getMinimumTime() <= cutoff) {
                    storeRun(builder);
                }
            }
            updateBuilderMinimumTime();
        }
    }

    private void updateBuilderMinimumTime() {
        builderMinimumTime = TimeHeap.NEVER;
        for (RunBuilder builder : builders) {
            if (builder != null) {
                builderMinimumTime = Math.min(builderMinimumTime, builder.getMinimumTime());
            }
        }
    }

    private void storeRun(RunBuilder builder) {
        int run = usedRuns.nextClearBit(0);
        if (run == handles.length) {
            handles = Arrays.copyOf(handles, 2 * run);
            lastWords = Arrays.copyOf(lastWords, 2 * run);
            logEdge.growTo(2 * run);
            readEdge.growTo(2 * run);
        }
        int wordCount = Math.min(runWordCount, 2 * builder.getSize() + 1);
        usedRuns.set(run);
        handles[run] = allocator.allocateBlock(wordCount * Long.BYTES);
        long address = SlabAllocator.getAddress(handles[run]);
        lastWords[run] = address + (wordCount - 1L) * Long.BYTES;
        builder.writeRun(address, wordCount, digitCounts);
        logEdge.addRun(run, address);
        if (isReadEdgeAhead()) {
            readEdge.addRun(run, address);
        }
        runWordCount =
                Math.clamp(Long.highestOneBit(entryCount / MIN_RUN_COUNT), MIN_RUN_WORD_COUNT, Run.MAX_WORD_COUNT);
    }
}
