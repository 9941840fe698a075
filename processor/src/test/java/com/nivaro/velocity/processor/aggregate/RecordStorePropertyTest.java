package com.nivaro.velocity.processor.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.Requests;
import com.nivaro.velocity.processor.definition.AggregateFunction;
import com.nivaro.velocity.processor.window.AggregateTable;
import com.nivaro.velocity.processor.window.DistinctTable;
import com.nivaro.velocity.processor.window.EntryCursor;
import com.nivaro.velocity.processor.window.EntryRange;
import com.nivaro.velocity.processor.window.FirstLastTable;
import com.nivaro.velocity.processor.window.TextWords;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.processor.window.record.EventOperands;
import com.nivaro.velocity.processor.window.record.RecordColumn;
import com.nivaro.velocity.processor.window.record.RecordCursor;
import com.nivaro.velocity.processor.window.record.RecordReader;
import com.nivaro.velocity.processor.window.record.RecordSnapshots;
import com.nivaro.velocity.processor.window.record.RecordStore;
import com.nivaro.velocity.processor.window.record.RecordUpdate;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Compares records with one {@link AggregateTable} per column, which is the store of release 0.3.0. The digests of the two
 * are equal only if they have the same entries.
 */
class RecordStorePropertyTest {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final Column.Field NUMBER = new Column.Field(0, false, false, null);
    private static final Column.Field TEXT = new Column.Field(1, true, false, null);
    private static final List<TimeWindow> WINDOWS = List.of(
            new TimeWindow.Sliding(3000, 1),
            new TimeWindow.Sliding(20_000, 1),
            new TimeWindow.Sliding(3000, 100),
            new TimeWindow.Sliding(9000, 100),
            new TimeWindow.Sliding(200_000, 100),
            new TimeWindow.Lifetime());
    private static final List<Column> EXAMPLE_COLUMNS = List.of(
            new Column(AggregateFunction.SUM, NUMBER, Column.Condition.ALWAYS, WINDOWS.get(3), 0),
            new Column(AggregateFunction.COUNT_DISTINCT, TEXT, Column.Condition.ALWAYS, WINDOWS.get(3), 5),
            new Column(AggregateFunction.LAST, TEXT, Column.Condition.ALWAYS, WINDOWS.get(0), 0));

    @Property(tries = 30, seed = "20270110", shrinking = ShrinkingMode.OFF)
    void hasTheResultsAndEntriesOfTheTables(@ForAll long seed) {
        Random random = new Random(seed);
        List<Column> columns = Stream.generate(() -> drawColumn(random))
                .limit(1 + random.nextInt(24))
                .distinct()
                .toList();
        try (Scenario scenario = new Scenario(columns, random)) {
            for (int step = 0; step < 5000; step++) {
                scenario.logTime += random.nextInt(2000) == 0 ? random.nextInt(30_000) : random.nextInt(4);
                int keyIndex = random.nextInt(1 + random.nextInt(1 + random.nextInt(40)) * random.nextInt(2));
                scenario.addEvent(keyIndex);
                scenario.store.sweep(scenario.logTime);
                if (step % 20 == 0) {
                    scenario.compareKey(keyIndex);
                }
            }
        }
    }

    @Test
    void visitsEveryKeyThatStaysWhileTheIndexGrows() {
        try (Scenario scenario = new Scenario(EXAMPLE_COLUMNS, new Random(1))) {
            int keyCount = 0;
            for (; keyCount < 12_000; keyCount++) {
                scenario.addEvent(keyCount);
            }
            long initialCount = scenario.records.getKeyCount();
            Set<String> visitedKeys = new HashSet<>();
            for (RecordCursor cursor = new RecordCursor(); !cursor.isFinished(); ) {
                scenario.records.visitNextKeys(
                        cursor,
                        (key, _) -> visitedKeys.add(HexFormat.of().formatHex(key.getArray(), 0, key.getLength())));
                if (keyCount < 30_000) {
                    scenario.addEvent(keyCount++);
                }
            }
            assertThat(Stream.iterate(0, index -> index + 1)
                            .limit(12_000)
                            .filter(index -> visitedKeys.contains(HexFormat.of().formatHex(encodeKey(index)))))
                    .hasSize((int) initialCount);
            assertThat(scenario.records.hasDamagedKey()).isFalse();
        }
    }

    @Test
    void freesAllMemoryOnceTheWindowsHavePassed() {
        try (Scenario scenario = new Scenario(EXAMPLE_COLUMNS, new Random(2))) {
            for (int index = 0; index < 60_000; index++) {
                scenario.addEvent(index % 30_000);
            }
            assertThat(scenario.records.getAllocatedBytes()).isGreaterThan(2 << 20);
            for (int second = 0; second < 80; second++) {
                scenario.logTime += 1000;
                while (scenario.store.sweep(scenario.logTime)) {
                    Thread.onSpinWait();
                }
            }
            assertThat(scenario.records.getKeyCount()).isZero();
            assertThat(scenario.records.getAllocatedBytes()).isZero();
        }
    }

    @Test
    void compactsTheSlabsThatGrowingRecordsHaveLeftDuringASnapshot() {
        List<Column> columns =
                List.of(new Column(AggregateFunction.COUNT, null, Column.Condition.ALWAYS, WINDOWS.get(4), 0));
        try (Scenario scenario = new Scenario(columns, new Random(4))) {
            int keyCount = 24_000;
            for (int round = 0; round < 12; round++) {
                scenario.logTime += 100;
                for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                    // One key in 16 stays in its first block.
                    if (round == 0 || keyIndex % 16 != 0) {
                        scenario.addEvent(keyIndex);
                    }
                }
            }
            long previousBytes = scenario.records.getAllocatedBytes();

            var snapshots = new RecordSnapshots(scenario.records);
            for (RecordCursor cursor = new RecordCursor(); !cursor.isFinished(); ) {
                snapshots.writeRecords(cursor, scenario.logTime, 1 << 16, new ByteWriter());
            }

            assertThat(scenario.records.getAllocatedBytes()).isLessThan(previousBytes);
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex += 7) {
                scenario.compareKey(keyIndex);
            }
        }
    }

    @Test
    void refusesOrSurvivesEveryDamagedByteOfASnapshot() {
        ByteWriter snapshot = new ByteWriter();
        try (Scenario source = new Scenario(EXAMPLE_COLUMNS, new Random(3))) {
            for (int index = 0; index < 6; index++) {
                source.addEvent(index % 2);
            }
            new RecordSnapshots(source.records).writeRecords(new RecordCursor(), source.logTime, 1 << 16, snapshot);
        }
        int refusedCount = 0;
        for (int bit = 0; bit < snapshot.getSize() * Byte.SIZE; bit++) {
            byte[] damaged = snapshot.toByteArray();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            try (Scenario target = new Scenario(EXAMPLE_COLUMNS, new Random(3))) {
                new RecordSnapshots(target.records).restoreRecords(new ByteReader(damaged), target.logTime);
                target.addEvent(0);
                target.addEvent(1);
                assertThat(target.records.getKeyCount()).isPositive();
            } catch (MalformedDataException _) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isPositive();
    }

    private static Column drawColumn(Random random) {
        AggregateFunction function = pick(
                random,
                List.of(
                        AggregateFunction.COUNT,
                        AggregateFunction.SUM,
                        AggregateFunction.MIN,
                        AggregateFunction.MAX,
                        AggregateFunction.COUNT_DISTINCT,
                        AggregateFunction.FIRST,
                        AggregateFunction.LAST));
        Column.Field field = switch (function) {
            case COUNT -> null;
            case COUNT_DISTINCT, FIRST, LAST -> random.nextBoolean() ? NUMBER : TEXT;
            default -> NUMBER;
        };
        int cap = function == AggregateFunction.COUNT_DISTINCT ? pick(random, List.of(1, 63, 64, 100, 1400, 1401)) : 0;
        return new Column(function, field, Column.Condition.ALWAYS, pick(random, WINDOWS), cap);
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static byte[] encodeKey(int keyIndex) {
        return new ByteWriter()
                .writeBytes(Requests.encodeText("account " + keyIndex / 3))
                .writeBytes(Requests.encodeText("m".repeat(1 + keyIndex % 3 * 7)))
                .toByteArray();
    }

    private static final class Scenario implements AutoCloseable {
        final WindowStore store;
        final RecordStore records;
        long logTime = START_TIME;

        private final Random random;
        private final List<Column> columns;
        private final List<RecordColumn> states;
        private final List<AggregateTable> expectedTables;
        private final WindowStore expectedStore;
        private final RecordUpdate update;
        private final RecordReader reader;

        /** Its values are 0, 1, the number and the text. */
        private final EventOperands operands = new EventOperands(4);

        private final boolean isAdded;
        private final int extremeValueInterval;

        Scenario(List<Column> columns, Random random) {
            this.columns = columns;
            this.random = random;
            isAdded = random.nextBoolean();
            extremeValueInterval = pick(random, List.of(100, 3000, 1_000_000));
            var textWords = new TextWords(/* keepsUuids= */ true);
            expectedTables = columns.stream()
                    .map(column -> column.cap() > 0
                            ? new DistinctTable(column.window(), column.cap(), textWords)
                            : column.createTable(isAdded, textWords))
                    .toList();
            expectedStore = new WindowStore(List.of(), expectedTables, 1);
            store = new WindowStore(List.of(), 1);
            records = new RecordStore(store, random.nextInt(2), textWords);
            store.attachRecords(records);
            states = SectionPlanner.addColumns(columns, isAdded, records);
            store.retainColumns(
                    new BitSet(), states.stream().map(RecordColumn::table).toList());
            boolean keepsExpiredEntries = random.nextBoolean();
            List.of(store, expectedStore).forEach(each -> each.setKeepsExpiredEntries(keepsExpiredEntries));
            reader = new RecordReader(records, states, 0);
            update = new RecordUpdate(
                    records,
                    states.stream()
                            .map(state -> new RecordUpdate.ColumnInput(
                                    state,
                                    switch (state.kind()) {
                                        case COUNT -> 1;
                                        case NUMBER, TIME -> 2;
                                        case TEXT -> 3;
                                    },
                                    0))
                            .toList());
        }

        void addEvent(int keyIndex) {
            WindowKey key = wrapKey(keyIndex);
            long time = logTime - (random.nextInt(4) == 0 ? random.nextInt(10_000) - 500 : 0);
            boolean isExtreme = random.nextInt(extremeValueInterval) == 0;
            long number = isExtreme
                    ? pick(random, List.of(Long.MIN_VALUE, Long.MAX_VALUE, (1L << 55) - 1, -1L << 55))
                    : pick(random, List.of(0L, time - START_TIME, random.nextLong(-300, 300), random.nextLong() >> 20));
            byte[] text = Requests.encodeText("t".repeat(random.nextInt(isExtreme ? 80 : 28)) + random.nextInt(9));
            boolean isBackfilled = isAdded && random.nextInt(5) == 0;
            boolean isStaged = isBackfilled || random.nextInt(8) == 0;
            for (int index = 0; index < columns.size(); index++) {
                AggregateTable expected = expectedTables.get(index);
                expected.setBackfilled(isBackfilled);
                RecordColumn state = states.get(index);
                if (isBackfilled) {
                    state.section().markBackfilled();
                }
                long value = columns.get(index).field() == null ? 1 : number;
                if (columns.get(index).isText()) {
                    expected.addText(key, time, text, 0, text.length, logTime);
                } else {
                    expected.addNumber(key, time, value, value >> 63, logTime);
                }
                if (isStaged && columns.get(index).isText()) {
                    state.section().stageText(state.cell(), text, 0, text.length);
                } else if (isStaged) {
                    state.section().stageNumber(state.cell(), value, value >> 63);
                }
            }
            store.prefetch(key.getHash());
            store.beginAccess();
            if (isStaged) {
                records.addStagedValues(key, time, logTime);
                return;
            }
            operands.values[1] = 1;
            operands.values[2] = number;
            operands.values[3] = EventOperands.encodeRange(0, text.length);
            operands.texts = text;

            update.addEvent(key, time, operands, logTime);
        }

        void compareKey(int keyIndex) {
            WindowKey key = wrapKey(keyIndex);
            long asOf = logTime + (random.nextBoolean() ? 0 : random.nextInt(10_000));
            long[] results = new long[2 * columns.size()];
            reader.loadResults(key, asOf, results);
            for (int index = 0; index < columns.size(); index++) {
                RecordColumn state = states.get(index);
                AggregateTable expected = expectedTables.get(index);
                long[] expectedResults = new long[results.length];
                expected.loadResult(key, asOf, expectedResults, 2 * index);
                String expectedResult = describeResult(index, expected, expectedResults);
                assertThat(describeResult(index, state.table(), results)).isEqualTo(expectedResult);
                long[] singleResults = new long[results.length];
                Arrays.fill(singleResults, -1);
                reader.loadResult(index, key, asOf, singleResults);
                assertThat(describeResult(index, state.table(), singleResults)).isEqualTo(expectedResult);
                reader.loadResults(key, asOf, results);

                long cutoff = expected.getWindow().getCutoff(expected.getRetentionTime(logTime));
                assertThat(encodeEntries(cutoff, () -> records.openEntries(state, key, cutoff)))
                        .as("entries of %s", columns.get(index))
                        .isEqualTo(encodeEntries(cutoff, () -> expected.openEntries(key, cutoff)));
            }
        }

        @Override
        public void close() {
            store.close();
            expectedStore.close();
        }

        private WindowKey wrapKey(int keyIndex) {
            byte[] bytes = encodeKey(keyIndex);
            return new WindowKey().wrap(store.hashKey(bytes, 0, bytes.length), bytes, 0, bytes.length);
        }

        private String describeResult(int index, AggregateTable table, long[] results) {
            return columns.get(index).isText() && table instanceof FirstLastTable texts && results[2 * index + 1] != 0
                    ? Arrays.toString(texts.getResultText().toByteArray())
                    : "%s: %s, %s".formatted(columns.get(index), results[2 * index], results[2 * index + 1]);
        }

        /** Encodes them in several ranges, as the probes of a large key do. */
        private byte[] encodeEntries(long cutoff, Supplier<@Nullable EntryCursor> opener) {
            ByteWriter bytes = new ByteWriter();
            for (EntryRange range = EntryRange.ALL; range != null; ) {
                try (EntryCursor entries = opener.get()) {
                    range = entries == null
                            ? null
                            : range.encodeEntries(entries, cutoff, 1 + random.nextInt(100), bytes)
                                    .remainder();
                }
            }
            return bytes.toByteArray();
        }
    }
}
