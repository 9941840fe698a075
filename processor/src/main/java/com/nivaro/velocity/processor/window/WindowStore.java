package com.nivaro.velocity.processor.window;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exact sliding-window totals for the keys of one (partition, stream, key name). Totals at {@code asOf} cover exactly
 * the added events whose time is greater than {@code asOf - windowMillis}. Not thread-safe.
 *
 * <p>Columns are numbered across all windows in their order. A totals array holds a 128-bit (low, high) pair per
 * column. {@code logTime} decreases only with a new completion time for each {@link TableClock}, and times are within 2^47 ms (4,400 years) of 0.
 *
 * <p>For a batch of up to {@link #MAX_PREFETCH_COUNT} keys, call {@link #prefetch} for all, then {@link #add} or {@link
 * #read} for each. Prefetching is optional and affects no result.
 */
public final class WindowStore implements AutoCloseable {
    public static final int MAX_PREFETCH_COUNT = 128;

    private final Hasher64 hasher;
    private final int columnCount;
    private final Prefetcher prefetcher = new Prefetcher();

    private final int[] prefetchHashes = new int[MAX_PREFETCH_COUNT];
    private WindowTable[] tables;
    private AggregateTable[] otherTables;
    private int prefetchCount;

    /** Whether an add of this batch has asked for totals, which predicts that one of the next batch will. */
    private boolean addsNeedTotals;

    private boolean isClosed;

    public WindowStore(List<WindowSpec> windows, long hashSeed) {
        this(windows, List.of(), hashSeed);
    }

    /** The store also prefetches, sweeps, measures and closes {@code aggregateTables}, which have the same keys. */
    public WindowStore(List<WindowSpec> windows, List<AggregateTable> aggregateTables, long hashSeed) {
        otherTables = aggregateTables.toArray(AggregateTable[]::new);
        hasher = Hashing.polymurHash2_0(0, hashSeed);
        tables = new WindowTable[windows.size()];
        int firstColumn = 0;
        for (int index = 0; index < tables.length; index++) {
            tables[index] = new WindowTable(windows.get(index), firstColumn);
            firstColumn += windows.get(index).columnCount();
        }
        columnCount = firstColumn;
    }

    public int getColumnCount() {
        return columnCount;
    }

    /** Frees the windows that have none of {@code liveColumns}, and replaces the aggregate tables without closing any. */
    public void retainColumns(BitSet liveColumns, List<AggregateTable> aggregateTables) {
        Arrays.stream(tables).filter(table -> !table.hasAnyColumn(liveColumns)).forEach(WindowTable::close);
        tables = Arrays.stream(tables)
                .filter(table -> table.hasAnyColumn(liveColumns))
                .toArray(WindowTable[]::new);
        otherTables = aggregateTables.toArray(AggregateTable[]::new);
    }

    /** Returns the clocks of all tables, in an order that only the schema determines. */
    public List<TableClock> listClocks() {
        return Stream.concat(
                        Arrays.stream(tables).map(WindowTable::getClock),
                        Arrays.stream(otherTables).map(AggregateTable::getClock))
                .toList();
    }

    /** Returns the clock of a window of exact totals. Windows of equal length have equal clocks. */
    public TableClock getClock(TimeWindow window) {
        return Arrays.stream(tables)
                .map(WindowTable::getClock)
                .filter(clock -> clock.getWindow().equals(window))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the {@code hash} argument of the other methods for this key. */
    public long hashKey(byte[] array, int offset, int length) {
        return hasher.hashBytesToLong(array, offset, length);
    }

    /** Announces a key. The next add or read loads the state of all announced keys, with overlapping cache misses. */
    public void prefetch(long hash) {
        if (prefetchCount < MAX_PREFETCH_COUNT) {
            prefetchHashes[prefetchCount++] = (int) hash;
        }
    }

    /**
     * Adds an event to every window that covers {@code eventTime} at {@code logTime}.
     *
     * @param values one per column; may be negative
     * @param totals if not null, receives the key's totals at {@code logTime}, including this event
     */
    public void add(
            long hash,
            byte[] array,
            int offset,
            int length,
            long eventTime,
            long[] values,
            long logTime,
            long @Nullable [] totals) {
        if (eventTime > Descriptor.MAX_TIME) {
            throw new IllegalStateException("eventTime=%s exceeds %s".formatted(eventTime, Descriptor.MAX_TIME));
        }
        addsNeedTotals |= totals != null;
        beginAccess(addsNeedTotals, logTime);
        if (totals != null) {
            Arrays.fill(totals, 0, 2 * columnCount, 0);
        }
        for (WindowTable table : tables) {
            long slot = table.addEvent((int) hash, array, offset, length, eventTime, values, logTime);
            if (totals != null) {
                table.sumEntries(slot, logTime, totals);
            }
        }
    }

    /** Writes a key's totals at {@code asOf}, which is at least every {@code logTime} so far. Changes no state. */
    public void read(long hash, byte[] array, int offset, int length, long asOf, long[] totals) {
        // Even for one key, this overlaps the cache misses of its tables and of the lines of a record.
        prefetch(hash);
        beginAccess(true, asOf);
        Arrays.fill(totals, 0, 2 * columnCount, 0);
        for (WindowTable table : tables) {
            table.sumEntries(table.getKeys().findSlot((int) hash, array, offset, length), asOf, totals);
        }
    }

    /**
     * Does a bounded slice of the work of freeing expired keys, paced by {@code logTime}; costs almost nothing when
     * none is due. Returns whether more is due, in which case it should be called again soon.
     */
    public boolean sweep(long logTime) {
        requireOpen();
        boolean isBehind = false;
        for (WindowTable table : tables) {
            isBehind |= table.sweepSlice(logTime);
        }
        for (AggregateTable table : otherTables) {
            isBehind |= table.sweepSlice(logTime);
        }
        return isBehind;
    }

    /** Returns the number of keys in the window that has the most, including expired keys not yet swept. */
    public long getKeyCount() {
        long keyCount = 0;
        for (WindowTable table : tables) {
            keyCount = Math.max(keyCount, table.getKeys().getKeyCount());
        }
        for (AggregateTable table : otherTables) {
            keyCount = Math.max(keyCount, table.trees.getKeys().getKeyCount());
        }
        return keyCount;
    }

    public long getAllocatedBytes() {
        long allocatedBytes = 0;
        for (WindowTable table : tables) {
            allocatedBytes += table.getAllocatedBytes();
        }
        for (AggregateTable table : otherTables) {
            allocatedBytes += table.allocator.getAllocatedBytes();
        }
        return allocatedBytes;
    }

    @Override
    public void close() {
        isClosed = true;
        for (WindowTable table : tables) {
            table.close();
        }
        for (AggregateTable table : otherTables) {
            table.close();
        }
    }

    private void beginAccess(boolean includesSum, long asOf) {
        requireOpen();
        if (prefetchCount > 0) {
            loadAnnouncedKeys(includesSum, asOf);
        }
    }

    private void loadAnnouncedKeys(boolean includesSum, long asOf) {
        for (WindowTable table : tables) {
            table.getKeys().prefetchBuckets(prefetchHashes, prefetchCount, prefetcher);
        }
        for (AggregateTable table : otherTables) {
            table.trees.getKeys().prefetchBuckets(prefetchHashes, prefetchCount, prefetcher);
        }
        prefetcher.drainQueue();
        for (AggregateTable table : otherTables) {
            table.trees.prefetchRecords(prefetchHashes, prefetchCount, prefetcher);
        }
        for (WindowTable table : tables) {
            table.prefetchRecords(prefetchHashes, prefetchCount, includesSum, asOf, prefetcher);
        }
        prefetcher.drainQueue();
        for (AggregateTable table : otherTables) {
            table.trees.prefetchRoots(prefetchHashes, prefetchCount, prefetcher);
        }
        prefetcher.drainQueue();
        prefetchCount = 0;
        addsNeedTotals = false;
    }

    /** Access to freed memory would crash the process instead of throwing. */
    public void requireOpen() {
        if (isClosed) {
            throw new IllegalStateException("the window store is closed");
        }
    }
}
