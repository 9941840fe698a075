package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.EntryCursor;
import com.nivaro.velocity.processor.window.FirstLastTable;
import com.nivaro.velocity.processor.window.TableClock;
import com.nivaro.velocity.processor.window.TextWords;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.processor.window.record.RecordColumn;
import com.nivaro.velocity.processor.window.record.RecordReader;
import com.nivaro.velocity.processor.window.record.RecordStore;
import com.nivaro.velocity.processor.window.record.RecordUpdate;
import com.nivaro.velocity.processor.window.tree.WindowSpec;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of the columns of one key name, as one version of the schema sees it. The {@linkplain Column#isReplayed
 * replayed} columns that the stream began with come first, by window length, and are in a {@link WindowStore}. Each of
 * the others is a {@link ColumnTable} in the {@link RecordStore}. The versions share that state, so an input of an earlier one reaches the columns
 * that remain.
 */
public final class ColumnStore implements AutoCloseable {
    final InexactColumns inexactColumns;
    final CompleteSnapshot completeSnapshot;

    private final KeyColumns layout;
    private final List<Column> columns;

    private final int replayedCount;
    private final long longestReplayedMillis;
    private final WindowStore store;
    private final RecordStore records;
    private final ColumnTable[] tables;

    private final WindowKey tableKey = new WindowKey();

    /** For each column, its index in the store, or an index after those of the store. */
    private final int[] slotByColumn;

    private final long[] replayedValues;

    /** Two longs per slot, as in {@link AggregateTable#loadResult}. */
    private final long[] results;

    /** Null until the first read, which only the latest version gets. */
    private @Nullable RecordReader reader;

    /** Null until the first event, because a start passes through every earlier version. */
    private @Nullable RecordUpdate update;

    private long resultTime;

    /** The key whose results at {@link #resultTime} are all loaded, with its {@link WindowKey#getSerial}, which is 0 if none. */
    private @Nullable WindowKey resultKey;

    private long resultKeySerial;

    private ColumnStore(
            KeyColumns layout,
            WindowStore store,
            RecordStore records,
            List<ColumnTable> tables,
            InexactColumns inexactColumns,
            CompleteSnapshot completeSnapshot) {
        this.inexactColumns = inexactColumns;
        this.completeSnapshot = completeSnapshot;
        this.layout = layout;
        columns = layout.columns();
        this.store = store;
        this.records = records;
        this.tables = tables.toArray(ColumnTable[]::new);
        replayedCount = layout.replayedCount();
        longestReplayedMillis = replayedCount == 0 ? 0 : getReplayedMillis(columns.get(replayedCount - 1));
        int slotCount = store.getColumnCount() + tables.size();
        slotByColumn = IntStream.concat(
                        layout.listReplayedIds().stream().mapToInt(Integer::intValue),
                        IntStream.range(store.getColumnCount(), slotCount))
                .toArray();
        replayedValues = new long[store.getColumnCount()];
        results = new long[2 * slotCount];
    }

    /**
     * Creates the columns that a key begins with.
     *
     * @param beganWithLocalKey whether the stream did, and so has the stored format of feature level 3. Its UUIDs then need no
     *     hash, and the short exact windows of a primary or local key join its records, if it has any. A secondary key such as a
     *     merchant often has more events than a record holds, and so keeps its running totals.
     */
    public static ColumnStore createEmpty(
            KeyDefinition key, Collection<Column> requiredColumns, boolean beganWithLocalKey, long hashSeed) {
        KeyColumns layout = KeyColumns.createInitial(key, requiredColumns, beganWithLocalKey);
        List<Column> columns = layout.columns();
        int replayedCount = layout.replayedCount();
        WindowStore store = new WindowStore(groupByWindow(columns.subList(0, replayedCount)), hashSeed);
        // The keys with one prefix are in one partition only if they are local.
        RecordStore records =
                new RecordStore(store, key.isLocal() ? key.fields().size() - 1 : 0, new TextWords(beganWithLocalKey));

        return new ColumnStore(
                        layout,
                        store,
                        records,
                        SectionPlanner.addColumns(columns.subList(replayedCount, columns.size()), false, records)
                                .stream()
                                .map(state -> new ColumnTable(state, null))
                                .toList(),
                        new InexactColumns(),
                        new CompleteSnapshot())
                .attachTables();
    }

    /** Keeps the state of the columns that {@code next} keeps, frees the rest, and adds a table for each of its other columns. */
    ColumnStore createSuccessor(KeyColumns next, int sourceCount) {
        List<ColumnTable> nextTables = new ArrayList<>();
        List<RecordColumn> droppedColumns = new ArrayList<>();
        for (int index = replayedCount; index < columns.size(); index++) {
            ColumnTable table = tables[index - replayedCount];
            int nextIndex = next.findIndex(layout.ids().get(index));
            if (nextIndex < 0) {
                droppedColumns.add(table.state);
                continue;
            }
            nextTables.add(table);
            Column kept = next.columns().get(nextIndex);
            if (!kept.window().equals(columns.get(index).window())) {
                table.shortenWindow(kept.window(), records);
                inexactColumns.replaceColumn(columns.get(index), kept);
            }
        }
        records.dropColumns(droppedColumns);
        int keptCount = next.replayedCount() + nextTables.size();
        inexactColumns.retainColumns(next.columns().subList(0, keptCount));
        List<Column> addedColumns =
                next.columns().subList(keptCount, next.columns().size());
        for (RecordColumn state : SectionPlanner.addColumns(addedColumns, true, records)) {
            nextTables.add(
                    new ColumnTable(state, new Coverage(state.table().getWindow(), sourceCount, next.generation())));
        }
        return new ColumnStore(next, store, records, nextTables, inexactColumns, completeSnapshot).attachTables();
    }

    /** Returns the store for the inputs of an {@code earlier} layout, which is valid until this one has a successor. */
    ColumnStore createPredecessor(KeyColumns earlier, int sourceCount) {

        ColumnTable droppedInitial = ColumnTable.createDropped(null);
        ColumnTable droppedAdded =
                ColumnTable.createDropped(new Coverage(droppedInitial.table.getWindow(), sourceCount, 0));
        List<ColumnTable> earlierTables = new ArrayList<>();
        for (int id :
                earlier.ids().subList(earlier.replayedCount(), earlier.ids().size())) {
            int index = layout.findIndex(id);
            earlierTables.add(
                    index >= 0
                            ? tables[index - replayedCount]
                            : id < earlier.initialIdCount() ? droppedInitial : droppedAdded);
        }
        return new ColumnStore(earlier, store, records, earlierTables, inexactColumns, completeSnapshot);
    }

    KeyColumns getLayout() {
        return layout;
    }

    public List<Column> getColumns() {
        return columns;
    }

    /** Returns the columns in the {@link WindowStore}, which have the same indexes in {@link #getColumns}. */
    List<Column> listReplayedColumns() {
        return columns.subList(0, replayedCount);
    }

    RecordStore getRecords() {
        return records;
    }

    /** {@code tableIndex} is an index in {@link #getTables}. */
    RecordColumn getRecordColumn(int tableIndex) {
        return tables[tableIndex].state;
    }

    /** Returns whether the key's record itself has entries of the column. */
    boolean hasRows(int column, WindowKey key) {
        return column >= replayedCount && records.hasRows(tables[column - replayedCount].state, key);
    }

    /** Returns a key's entries in a column, or null if none is after {@code cutoff}. A replayed column has only expired ones. */
    @Nullable
    EntryCursor openEntries(int column, WindowKey key, long cutoff, long logTime) {
        store.requireOpen();
        if (column >= replayedCount) {
            return records.openEntries(tables[column - replayedCount].state, key, cutoff);
        }
        AggregateTable expired = prepareEntryTable(column, logTime);
        return expired == null ? null : expired.openEntries(key, cutoff);
    }

    List<AggregateTable> getTables() {
        return Arrays.stream(tables).map(column -> column.table).toList();
    }

    @Nullable
    Coverage findCoverage(int column) {
        return column < replayedCount ? null : tables[column - replayedCount].coverage;
    }

    /** Returns those of the columns that were added to a live schema. */
    public List<Coverage> listCoverages() {
        return Arrays.stream(tables)
                .map(column -> column.coverage)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns whether an aggregate of any version can combine the column of {@code coverage} with one that was added at another time. */
    public boolean canCombineWithOtherEvents(Coverage coverage) {
        Column own = columns.get(selectColumns(coverage::equals).nextSetBit(0));
        BitSet siblings = selectColumns(coverage::hasSameEvents);
        return IntStream.range(0, columns.size())
                .anyMatch(index -> !siblings.get(index) && own.canCombineWith(columns.get(index)));
    }

    /** Returns the indexes of the added columns that match {@code condition}. */
    public BitSet selectColumns(Predicate<Coverage> condition) {
        BitSet selected = new BitSet();
        for (int column = replayedCount; column < columns.size(); column++) {
            Coverage coverage = findCoverage(column);
            selected.set(column, coverage != null && condition.test(coverage));
        }
        return selected;
    }

    TableClock getClock(int column) {
        return column < replayedCount
                ? store.getClock(columns.get(column).window())
                : tables[column - replayedCount].table.getClock();
    }

    /** Returns the table with the entries that are in no record. That of a replayed column has only expired ones, or is null. */
    @Nullable
    AggregateTable prepareEntryTable(int column, long logTime) {
        return column < replayedCount
                ? store.prepareExpiredTable(slotByColumn[column], logTime)
                : tables[column - replayedCount].table;
    }

    /** Returns the {@link WindowStore#computeTimeChecksum} of each replayed column. */
    long[] computeTimeChecksums(long logTime) {
        return Arrays.stream(slotByColumn, 0, replayedCount)
                .mapToLong(slot -> store.computeTimeChecksum(slot, logTime))
                .toArray();
    }

    long estimateBytes(int column) {
        return column < replayedCount
                ? store.estimateBytes(slotByColumn[column])
                : records.estimateBytes(tables[column - replayedCount].state);
    }

    /** Returns the time of the loaded results. */
    long getResultTime() {
        return resultTime;
    }

    public WindowStore getStore() {
        return store;
    }

    /** Returns the length of the longest window of the replayed columns, or 0. */
    public long getLongestReplayedMillis() {
        return longestReplayedMillis;
    }

    /** Returns whether a replayed column depends on an event's id or on a string field. */
    public boolean replaysTexts() {
        return listReplayedColumns().stream()
                .anyMatch(column -> column.condition().readsText());
    }

    /** Returns the event time up to which no replayed column has an event. */
    public long getReplayCutoff(long logTime) {
        return replayedCount == 0 ? Long.MAX_VALUE : logTime - longestReplayedMillis;
    }

    /**
     * Returns whether the events of the longest window restore every column, and are no more than the inputs that they
     * replace.
     */
    public boolean isRestoredByEvents() {
        return tables.length == 0
                && columns.stream().allMatch(Column::readsOnlyFields)
                && columns.stream()
                        .anyMatch(column -> column.condition().equals(Column.Condition.ALWAYS)
                                && getReplayedMillis(column) == longestReplayedMillis);
    }

    /** Returns the {@code CheckpointCut#windowExpiryTime} of an input for an event at {@code time}. */
    public long getExpiryTime(long time, long logTime) {
        return tables.length == 0 ? time + longestReplayedMillis : Math.max(time + longestReplayedMillis, logTime + 1);
    }

    /** Returns the reusable key of this instance. */
    WindowKey wrapKey(WindowOperation key, byte[] array) {
        return tableKey.wrap(key.hash, array, key.keyOffset, key.keyLength);
    }

    /** Like {@link #wrapKey(WindowOperation, byte[])}, and hashes the key. */
    WindowKey wrapKey(byte[] array, int keyOffset, int keyLength) {
        return tableKey.wrap(store.hashKey(array, keyOffset, keyLength), array, keyOffset, keyLength);
    }

    /** Adds an event to a key and, if {@code loadsResults}, loads the key's results at {@code logTime}. */
    void addEvent(WindowKey key, long time, Operands event, long logTime, boolean loadsResults) {
        addToReplayedColumns(key, time, event, logTime, loadsResults);
        if (loadsResults) {
            resultTime = logTime;
        }
        if (tables.length == 0 || completeSnapshot.isAhead) {
            return;
        }
        if (update == null) {
            update = createUpdate();
        }
        update.addEvent(key, time, event.getLoaded(), logTime);
        if (loadsResults) {
            loadTableResults(key, logTime);
        }
    }

    void addToReplayedColumns(WindowKey key, long time, Operands event, long logTime, boolean loadsResults) {
        for (int column = 0; column < replayedCount; column++) {
            replayedValues[slotByColumn[column]] = event.getNumber(column);
        }
        addReplayedValues(key, time, logTime, loadsResults);
    }

    /**
     * Adds a stored event to the {@code selected} columns only, which must have tables. In a column that was added under
     * the {@link EvaluationRules}, it precedes the events of its time that were stored after the column was added.
     */
    void backfillEvent(
            WindowKey key, long time, Operands event, BitSet selected, long logTime, LongPredicate hadActiveRulesAt) {
        for (int column = replayedCount; column < columns.size() && !completeSnapshot.isAhead; column++) {
            if (selected.get(column) && event.isInColumn(column)) {
                Coverage coverage = findCoverage(column);
                stageOperand(column, time, event, coverage != null && hadActiveRulesAt.test(coverage.getAddedOffset()));
            }
        }
        addStagedValues(key, time, logTime);
    }

    /** Returns whether the two versions of an event differ in any count or sum. */
    boolean needsCorrection(Operands before, Operands after) {
        for (int column = 0; column < columns.size(); column++) {
            if (isCorrected(column, before, after)) {
                return true;
            }
        }
        return false;
    }

    /** Replaces the contribution of an event to the counts and sums, except to the tables of {@code skipped} columns. */
    void correctEvent(WindowKey key, long time, Operands before, Operands after, BitSet skipped, long logTime) {
        // A difference can have 65 bits, so it is added in three parts of 64.
        for (int part = 0; part < 3; part++) {
            long allBits = 0;
            for (int column = 0; column < replayedCount; column++) {
                long difference = getDifferencePart(before.getNumber(column), after.getNumber(column), part);
                replayedValues[slotByColumn[column]] = difference;
                allBits |= difference;
            }
            if (allBits != 0) {
                addReplayedValues(key, time, logTime, false);
            }
        }
        for (int column = replayedCount; column < columns.size() && !completeSnapshot.isAhead; column++) {
            if (!skipped.get(column)
                    && !tables[column - replayedCount].isDropped()
                    && isCorrected(column, before, after)) {
                long high = after.getNumber(column) < before.getNumber(column) ? -1 : 0;
                long low = after.getNumber(column) - before.getNumber(column);
                RecordColumn state = tables[column - replayedCount].state;
                state.table().getClock().getEventTimes().addTime(time);
                state.section().stageNumber(state.cell(), low, high);
            }
        }
        addStagedValues(key, time, logTime);
    }

    /** Consumes the part of a snapshot input that follows its key. */
    void restoreEntries(WindowOperation key, ByteReader snapshot, long logTime) {
        int tableIndex = snapshot.readVarInt();
        if (tableIndex >= tables.length) {
            throw new MalformedDataException("snapshot has unknown tableIndex=%s".formatted(tableIndex));
        }
        store.beginAccess();
        resultKeySerial = 0;
        if (!tables[tableIndex].isDropped() && !completeSnapshot.isAhead) {
            records.restoreEntries(tables[tableIndex].state, wrapKey(key, snapshot.getArray()), snapshot, logTime);
        }
    }

    void loadResults(WindowKey key, long asOf) {
        if (replayedValues.length == 0) {
            store.beginAccess();
        } else {
            store.read(key, asOf, results);
        }
        loadTableResults(key, asOf);
        resultKey = key;
        resultKeySerial = key.getSerial();
    }

    /** Like {@link #loadResults} for one column. The results of the others become undefined, unless that call has just loaded all. */
    @SuppressWarnings("ReferenceEquality")
    void loadResult(int column, WindowKey key, long asOf) {
        if (key.getSerial() == resultKeySerial && key == resultKey && asOf == resultTime) {
            return;
        }
        resultKeySerial = 0;
        resultTime = asOf;
        if (column < replayedCount) {
            store.read(key, asOf, results);
        } else {
            store.beginAccess();
            getReader().loadResult(column - replayedCount, key, asOf, results);
        }
    }

    /** Returns the array of the loaded results, which has the two longs of a column at {@link #getResultIndex}. */
    long[] getResults() {
        return results;
    }

    /** Returns {@link #getResults} for a caller that loads those of {@code asOf} from the store. There must be no table. */
    long[] beginResults(long asOf) {
        resultTime = asOf;
        return results;
    }

    int getResultIndex(int column) {
        return 2 * slotByColumn[column];
    }

    long getLowResult(int column) {
        return results[2 * slotByColumn[column]];
    }

    long getHighResult(int column) {
        return results[2 * slotByColumn[column] + 1];
    }

    /** Returns the loaded {@code text} of a {@code first} or {@code last} column. */
    ByteWriter getTextResult(int column) {
        return ((FirstLastTable) tables[column - replayedCount].table).getResultText();
    }

    @Override
    public void close() {
        store.close();
    }

    /** Makes this the latest version, whose tables the {@link WindowStore} maintains, and returns it. */
    private ColumnStore attachTables() {
        BitSet liveSlots = new BitSet();
        layout.listReplayedIds().forEach(liveSlots::set);
        store.retainColumns(liveSlots, getTables());
        if (tables.length > 0) {
            store.attachRecords(records);
        }
        return this;
    }

    private RecordUpdate createUpdate() {
        Operands operands = new Operands(columns);
        return new RecordUpdate(
                records,
                IntStream.range(0, tables.length)
                        .filter(index -> !tables[index].isDropped())
                        .mapToObj(index -> operands.describeInput(replayedCount + index, tables[index].state))
                        .toList());
    }

    private boolean isCorrected(int column, Operands before, Operands after) {
        return columns.get(column).function().isInvertible() && before.getNumber(column) != after.getNumber(column);
    }

    private void addReplayedValues(WindowKey key, long time, long logTime, boolean loadsResults) {
        resultKeySerial = 0;
        store.add(key, time, replayedValues, logTime, loadsResults ? results : null);
    }

    private void stageOperand(int column, long time, Operands event, boolean isBackfilled) {
        ColumnTable table = tables[column - replayedCount];
        if (table.isDropped()) {
            return;
        }
        RecordColumn state = table.state;
        state.table().getClock().getEventTimes().addTime(time);
        event.stageOperand(column, state);
        if (isBackfilled) {
            state.section().markBackfilled();
        }
    }

    private void addStagedValues(WindowKey key, long time, long logTime) {
        resultKeySerial = 0;
        store.beginAccess();
        records.addStagedValues(key, time, logTime);
    }

    private RecordReader getReader() {
        if (reader == null) {
            reader = new RecordReader(
                    records, Arrays.stream(tables).map(table -> table.state).toList(), 2 * store.getColumnCount());
        }
        return reader;
    }

    private void loadTableResults(WindowKey key, long asOf) {
        resultTime = asOf;
        if (tables.length > 0) {
            Arrays.fill(results, 2 * store.getColumnCount(), results.length, 0);
            getReader().loadResults(key, asOf, results);
        }
    }

    /** The parts 0 to 2 add up to {@code after - before}, and only the first is not 0 if that fits 64 bits. */
    private static long getDifferencePart(long before, long after, int part) {
        long difference = after - before;
        if ((difference < 0) == (after < before)) {
            return part == 0 ? difference : 0;
        }
        return part == 0 ? after : part == 1 ? ~before : 1;
    }

    static long getReplayedMillis(Column column) {
        return column.isReplayed() ? ((TimeWindow.Sliding) column.window()).lengthMillis() : Long.MAX_VALUE;
    }

    private static List<WindowSpec> groupByWindow(List<Column> sortedColumns) {
        List<WindowSpec> windows = new ArrayList<>();
        for (Column column : sortedColumns) {
            long windowMillis = getReplayedMillis(column);
            boolean joinsLast = !windows.isEmpty()
                    && windows.getLast().windowMillis() == windowMillis
                    && windows.getLast().columnCount() < WindowSpec.MAX_COLUMN_COUNT;
            windows.add(new WindowSpec(
                    windowMillis, joinsLast ? windows.removeLast().columnCount() + 1 : 1));
        }
        return windows;
    }
}
