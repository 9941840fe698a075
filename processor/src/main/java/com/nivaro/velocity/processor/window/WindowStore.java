package com.nivaro.velocity.processor.window;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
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

    /** The entries that an edge of a table passes in one step, which takes about 50 microseconds. */
    private static final int SLICE_ENTRY_COUNT = 1024;

    /** Most aggregate tables have no work, so visiting each of them is the main cost of a sweep. */
    private static final long TABLE_SWEEP_INTERVAL_MILLIS = 50;

    /** A store with more tables sweeps them less often. */
    private static final int TABLES_PER_INTERVAL = 16;

    private final Hasher64 hasher;
    private final int columnCount;
    private final Prefetcher prefetcher = new Prefetcher();
    private final WindowKey wrappedKey = new WindowKey();

    private final int[] prefetchHashes = new int[MAX_PREFETCH_COUNT];
    /** Those of {@link #otherTables} that have ever had an entry. */
    private final List<AggregateTable> usedTables = new ArrayList<>();

    private WindowTable[] tables;
    private AggregateTable[] otherTables;
    private @Nullable KeyRecords records;
    private long tableSweepTime = Long.MIN_VALUE / 2;
    private boolean isTableSweepBehind;
    private int prefetchCount;

    private ReplicaClock replicaClock = new ReplicaClock();
    private long readTime = Long.MIN_VALUE;
    private long earlierWindowMillis;
    private boolean keepsExpiredEntries;
    private long clockChangeCount;
    private long latestCompletionTime;
    private boolean isClosed;

    public WindowStore(List<WindowSpec> windows, long hashSeed) {
        this(windows, List.of(), hashSeed);
    }

    /** The store also sweeps, measures and closes {@code aggregateTables}, which have the same keys. */
    public WindowStore(List<WindowSpec> windows, List<AggregateTable> aggregateTables, long hashSeed) {
        otherTables = aggregateTables.toArray(AggregateTable[]::new);
        hasher = Hashing.polymurHash2_0(0, hashSeed);
        tables = new WindowTable[windows.size()];
        long[] buffer = new long[windows.isEmpty() ? 0 : SLICE_ENTRY_COUNT];
        long[] times = new long[buffer.length];
        int firstColumn = 0;
        for (int index = 0; index < tables.length; index++) {
            tables[index] = new WindowTable(windows.get(index), firstColumn, buffer, times, prefetcher);
            firstColumn += windows.get(index).columnCount();
        }
        columnCount = firstColumn;
        watchTables();
    }

    /** The store then also prefetches, sweeps, measures and closes these records. */
    public void attachRecords(KeyRecords keyRecords) {
        records = keyRecords;
    }

    public void shareClock(ReplicaClock clock) {
        replicaClock = clock;
        clock.changeCount++;
    }

    /** Returns a queue that is empty between the calls of this store. */
    public Prefetcher getPrefetcher() {
        return prefetcher;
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
        watchTables();
    }

    /**
     * Makes the present tables keep the entries that leave a sliding window from now on for its {@link Lateness}, so that
     * they can be read at a time before log time.
     */
    public void setKeepsExpiredEntries(boolean keepsEntries) {
        keepsExpiredEntries = keepsEntries;
        clockChangeCount++;
        replicaClock.changeCount++;
        Arrays.stream(tables).forEach(table -> table.setKeepsExpiredEntries(keepsEntries));
        Arrays.stream(otherTables).forEach(table -> table.setKeepsExpiredEntries(keepsEntries));
    }

    public boolean keepsExpiredEntries() {
        return keepsExpiredEntries;
    }

    /**
     * Makes each {@link #read} until {@link #endEarlierReads} one of the windows of {@code windowMillis} alone, at an {@code
     * asOf} before {@code currentLogTime}; see {@link #setKeepsExpiredEntries}. It includes the events after {@code asOf}.
     */
    public void beginEarlierReads(long windowMillis, long currentLogTime) {
        earlierWindowMillis = windowMillis;
        setLogTime(currentLogTime);
    }

    public void endEarlierReads() {
        earlierWindowMillis = 0;
    }

    /** Returns the clocks of all tables, in an order that only the schema determines. */
    public List<TableClock> listClocks() {
        return Stream.concat(
                        Arrays.stream(tables).map(WindowTable::getClock),
                        Arrays.stream(otherTables).map(AggregateTable::getClock))
                .toList();
    }

    /** Returns a number that changes with every completion time, and with {@link #keepsExpiredEntries}. */
    public long getClockChangeCount() {
        return clockChangeCount;
    }

    /** Returns the latest completion time of any table. */
    public long getLatestCompletionTime() {
        return latestCompletionTime;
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
        add(wrappedKey.wrap(hash, array, offset, length), eventTime, values, logTime, totals);
    }

    /** The same for a key that has been wrapped. */
    public void add(WindowKey key, long eventTime, long[] values, long logTime, long @Nullable [] totals) {
        if (eventTime > Descriptor.MAX_TIME) {
            throw new IllegalStateException("eventTime=%s exceeds %s".formatted(eventTime, Descriptor.MAX_TIME));
        }
        beginAccess();
        setLogTime(logTime);
        if (totals != null) {
            Arrays.fill(totals, 0, 2 * columnCount, 0);
        }
        for (WindowTable table : tables) {
            table.addEvent(key, eventTime, values, logTime, totals);
        }
    }

    /**
     * Announces log time, as {@link #add} and {@link #sweep} also do. It affects no result, but lets a {@link #read} at
     * that time leave the totals for reads at the clock's time alone.
     */
    public void setLogTime(long time) {
        replicaClock.logTime = time;
    }

    /** Announces the {@code asOf} of coming reads, for {@link #sweep} to prepare. It affects no result. */
    public void setReadTime(long time) {
        readTime = time;
    }

    /**
     * Writes a key's totals at {@code asOf}, which is at least log time. It changes no later result. Beyond a lookup, it
     * takes a step per event between the cutoff of {@code asOf} and that of the last read or sweep.
     */
    public void read(long hash, byte[] array, int offset, int length, long asOf, long[] totals) {
        read(wrappedKey.wrap(hash, array, offset, length), asOf, totals);
    }

    /** The same for a key that has been wrapped. */
    public void read(WindowKey key, long asOf, long[] totals) {
        beginAccess();
        Arrays.fill(totals, 0, 2 * columnCount, 0);
        long logTime = replicaClock.logTime;
        if (earlierWindowMillis > 0) {
            for (WindowTable table : tables) {
                if (table.getWindowMillis() == earlierWindowMillis) {
                    table.readEarlierTotals(key, asOf, logTime, totals);
                }
            }
            return;
        }
        readTime = asOf == logTime ? readTime : asOf;
        for (WindowTable table : tables) {
            table.readTotals(key, asOf, asOf == logTime, totals);
        }
    }

    /**
     * Does a bounded slice of the work of freeing what has expired at {@code logTime}, and of preparing for reads at
     * the last announced or read time. It costs almost nothing when none is due. Returns whether more
     * is due, in which case it should be called again soon.
     */
    public boolean sweep(long logTime) {
        boolean isBehind = sweepWindows(logTime);
        if (isTableSweepBehind
                || Math.abs(logTime - tableSweepTime)
                        >= TABLE_SWEEP_INTERVAL_MILLIS * (1 + usedTables.size() / TABLES_PER_INTERVAL)) {
            tableSweepTime = logTime;
            isTableSweepBehind = false;
            for (AggregateTable table : usedTables) {
                isTableSweepBehind |= table.sweepSlice(logTime);
            }
        }
        isBehind |= records != null && records.sweepSlice(logTime);
        return isBehind || isTableSweepBehind;
    }

    /** Announces {@code asOf}, and does all of the {@link #sweep} that a read at that time would otherwise do. */
    public void prepareReads(long logTime, long asOf) {
        setReadTime(asOf);
        while (sweepWindows(logTime)) {}
    }

    /** Visits the keys of the exact sliding totals; see {@link KeyCursor#visitKeys}. */
    public boolean visitKeys(KeyCursor cursor, int maxRecordCount, KeyCursor.KeyVisitor visitor) {
        requireOpen();
        return cursor.visitKeys(this, streamTotalsKeyTables().toList(), maxRecordCount, visitor);
    }

    /** Like {@link #visitKeys}, for a table whose keys this store has hashed. */
    public boolean visitTableKeys(
            AggregateTable table, KeyCursor cursor, int maxRecordCount, KeyCursor.KeyVisitor visitor) {
        requireOpen();
        return cursor.visitKeys(
                this, table.hasTrees() ? List.of(table.trees.getKeys()) : List.of(), maxRecordCount, visitor);
    }

    /** Returns a checksum of the times and values in a column's window, which does not depend on their order. */
    public long computeTimeChecksum(int column, long currentLogTime) {
        return getTable(column).computeTimeChecksum(column, currentLogTime);
    }

    /**
     * Moves a column's entries that have left its window to the table that keeps them, and returns that table, or null if
     * there is none; see {@link #setKeepsExpiredEntries}.
     */
    public @Nullable AggregateTable prepareExpiredTable(int column, long currentLogTime) {
        return getTable(column).prepareExpiredTable(column, currentLogTime);
    }

    List<KeyTable> listKeyTables() {
        return Stream.concat(streamTotalsKeyTables(), usedTables.stream().map(table -> table.trees.getKeys()))
                .toList();
    }

    /** Checks one page of each window of exact totals, in turn, and returns false if a total has changed by itself. */
    public boolean verifyNextPages() {
        requireOpen();
        return Arrays.stream(tables).flatMap(WindowTable::streamTotals).allMatch(SlidingTotals::verifyNextPage);
    }

    /** Returns the number of keys in the window that has the most, including expired keys not yet swept. */
    public long getKeyCount() {
        long keyCount = records == null ? 0 : records.getKeyCount();
        for (WindowTable table : tables) {
            keyCount = Math.max(keyCount, table.getKeyCount());
        }
        for (AggregateTable table : usedTables) {
            keyCount = Math.max(keyCount, table.trees.getKeys().getKeyCount());
        }
        return keyCount;
    }

    /** Returns the highest fraction of the ids for its keys that a table uses. They suffice for 32 GiB of records. */
    public double getFillRatio() {
        return listKeyTables().stream()
                .mapToDouble(keys -> keys.getRecords().getFillRatio())
                .reduce(records == null ? 0 : records.getFillRatio(), Math::max);
    }

    /** Returns a column's share of the memory that its window uses. */
    public long estimateBytes(int column) {
        return getTable(column).estimateBytes(column);
    }

    public long getAllocatedBytes() {
        long allocatedBytes = records == null ? 0 : records.getAllocatedBytes();
        for (WindowTable table : tables) {
            allocatedBytes += table.getAllocatedBytes();
        }
        for (AggregateTable table : usedTables) {
            allocatedBytes += table.getAllocatedBytes();
        }
        return allocatedBytes;
    }

    @Override
    public void close() {
        isClosed = true;
        if (records != null) {
            records.close();
        }
        for (WindowTable table : tables) {
            table.close();
        }
        for (AggregateTable table : otherTables) {
            table.close();
        }
    }

    private void watchTables() {
        isTableSweepBehind = true;
        usedTables.clear();
        Arrays.stream(otherTables).filter(AggregateTable::hasTrees).forEach(usedTables::add);
        Consumer<AggregateTable> creationListener = usedTables::add;
        Arrays.stream(otherTables).forEach(table -> table.setCreationListener(creationListener));
        List<TableClock> clocks = listClocks();
        Runnable listener = () -> {
            clockChangeCount++;
            replicaClock.changeCount++;
            latestCompletionTime = clocks.stream()
                    .mapToLong(TableClock::getCompletionTime)
                    .max()
                    .orElse(0);
        };
        clocks.forEach(clock -> clock.setChangeListener(listener));
        listener.run();
    }

    private Stream<KeyTable> streamTotalsKeyTables() {
        return Arrays.stream(tables).flatMap(WindowTable::streamTotals).map(SlidingTotals::getKeys);
    }

    private WindowTable getTable(int column) {
        requireOpen();
        return Arrays.stream(tables)
                .filter(table -> table.hasColumn(column))
                .findFirst()
                .orElseThrow();
    }

    private boolean sweepWindows(long logTime) {
        requireOpen();
        setLogTime(logTime);
        boolean isBehind = false;
        for (WindowTable table : tables) {
            isBehind |= table.sweepSlice(logTime, Math.max(logTime, readTime));
        }
        return isBehind;
    }

    /** Each step loads what the one before it has located, for all tables at once. */
    private void loadAnnouncedKeys() {
        for (int index = 0; tables.length > 0 && index < KeyTable.PREFETCH_STEPS.size(); index++) {
            KeyTable.PrefetchStep step = KeyTable.PREFETCH_STEPS.get(index);
            for (WindowTable table : tables) {
                KeyTable keys = table.findKeys();
                if (keys != null) {
                    keys.prefetchKeys(step, prefetchHashes, prefetchCount, prefetcher);
                }
            }
            prefetcher.drainQueue();
        }
        if (records != null) {
            records.prefetchKeys(prefetchHashes, prefetchCount, prefetcher);
        }
        prefetchCount = 0;
    }

    /** Must precede an access to the records: it checks that the store is open, and loads the announced keys. */
    public void beginAccess() {
        requireOpen();
        if (prefetchCount > 0) {
            loadAnnouncedKeys();
        }
    }

    /** Access to freed memory would crash the process instead of throwing. */
    public void requireOpen() {
        if (isClosed) {
            throw new IllegalStateException("the window store is closed");
        }
    }
}
