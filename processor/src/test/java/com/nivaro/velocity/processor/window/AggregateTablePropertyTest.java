package com.nivaro.velocity.processor.window;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares each table with a list of events, on keys that grow to trees of three levels and shrink again. A second
 * table is restored from a snapshot pass, the events during and after it, and a random half of the events before it.
 */
class AggregateTablePropertyTest {
    private static final int EVENT_COUNT = 9000;
    private static final int CAP = 1500;
    private static final long WINDOW_MILLIS = 8000;

    enum Function {
        SUM,
        COUNT,
        MIN,
        MAX,
        FIRST,
        LAST,
        DISTINCT
    }

    private record Event(int keyIndex, long time, long value) {}

    private final Random random = new Random(20270107);
    private final List<Event> events = new ArrayList<>();
    private final List<Consumer<AggregateTable>> checkpoint = new ArrayList<>();
    private long logTime = 100_000;

    @ParameterizedTest
    @EnumSource
    void matchesTheModelAndFreesAllMemory(Function function) {
        try (AggregateTable table = createTable(function);
                AggregateTable restored = createTable(function)) {
            SnapshotCursor cursor = new SnapshotCursor(table);
            for (int step = 0; step < EVENT_COUNT || !cursor.isFinished(); step++) {
                logTime += step == EVENT_COUNT / 2 ? WINDOW_MILLIS - 50 : 1;
                Event event = createEvent(function, step);
                events.add(event);
                addEvent(table, function, event);
                boolean isInPass = step > EVENT_COUNT - 500;
                if (isInPass || random.nextBoolean()) {
                    checkpoint.add(target -> addEvent(target, function, event));
                }
                if (isInPass && !cursor.isFinished()) {
                    writeSnapshotSlice(cursor);
                }
                if (step % 97 == 0) {
                    table.sweepSlice(logTime);
                    checkKey(table, function, event.keyIndex(), logTime + random.nextLong(3) * random.nextInt(6000));
                }
            }
            checkpoint.forEach(input -> input.accept(restored));
            for (long asOf = logTime; asOf < logTime + WINDOW_MILLIS + 1000; asOf += 61) {
                for (int keyIndex = 0; keyIndex < 4; keyIndex++) {
                    checkKey(restored, function, keyIndex, asOf);
                }
            }
            for (int passCount = 0; passCount < 3; passCount++) {
                logTime += 2 * WINDOW_MILLIS;
                while (table.sweepSlice(logTime)) {
                    assertThat(table.getAllocatedBytes()).isNotNegative();
                }
            }
            assertThat(table.getAllocatedBytes()).isZero();
        }
    }

    /** The sweep has freed only a part of the expired state when the cutoff moves back. */
    @ParameterizedTest
    @EnumSource
    void matchesTheModelAfterItBeginsToKeepExpiredEntries(Function function) {
        try (AggregateTable table = createTable(function)) {
            for (int keyIndex = 1; keyIndex < 20_000; keyIndex++) {
                addEvent(table, function, new Event(15 * keyIndex, logTime, 1));
            }
            for (int value = 0; value < 100; value++) {
                addEvent(table, function, new Event(0, logTime, function == Function.COUNT ? 1 : value));
            }
            logTime += WINDOW_MILLIS + 1000;
            for (int sliceCount = 0; sliceCount < 3; sliceCount++) {
                table.sweepSlice(logTime);
            }

            table.setKeepsExpiredEntries(true);

            for (int step = 0; step < 3000; step++) {
                logTime += 50;
                events.add(new Event(0, logTime, function == Function.COUNT ? 1 : 100 + step % 150));
                addEvent(table, function, events.getLast());
                checkKey(table, function, 0, logTime);
            }
        }
    }

    @Test
    void shrinksAfterPeakAlthoughScatteredKeysStayActive() {
        try (AggregateTable table = createTable(Function.SUM)) {
            int keyCount = 300_000;
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                table.addNumber(createKey(15 * keyIndex), logTime - 1, 0, 0, logTime);
            }
            long peakBytes = table.allocator.getAllocatedBytes();
            for (int round = 0; round < 12; round++) {
                logTime += WINDOW_MILLIS / 3;
                for (int keyIndex = 0; keyIndex < keyCount; keyIndex += 500) {
                    events.add(new Event(15 * keyIndex, logTime, keyIndex));
                    addEvent(table, Function.SUM, events.getLast());
                }
                while (table.sweepSlice(logTime)) {}
                checkKey(table, Function.SUM, 15 * 299_500, logTime);
            }
            assertThat(table.allocator.getAllocatedBytes()).isLessThan(peakBytes / 4);
        }
    }

    @Test
    void snapshotPassHasEveryKeyAlthoughSweepsMoveThem() {
        try (AggregateTable table = createTable(Function.SUM);
                AggregateTable restored = createTable(Function.SUM)) {
            int keyCount = 20_000;
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                events.add(new Event(15 * keyIndex, keyIndex % 50 == 0 ? logTime : logTime - 6000, keyIndex));
                addEvent(table, Function.SUM, events.getLast());
            }
            logTime += 3000;
            SnapshotCursor cursor = new SnapshotCursor(table);
            for (int step = 0; !cursor.isFinished(); step++) {
                writeSnapshotSlice(cursor);
                if (step % 20 == 0) {
                    logTime += 3;
                    table.sweepSlice(logTime);
                }
            }
            checkpoint.forEach(input -> input.accept(restored));
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex += 50) {
                checkKey(restored, Function.SUM, 15 * keyIndex, logTime);
            }
        }
    }

    private static AggregateTable createTable(Function function) {
        TimeWindow window = new TimeWindow.Sliding(WINDOW_MILLIS, 1);
        return switch (function) {
            case SUM, COUNT -> new SumTable(window, function == Function.COUNT);
            case MIN, MAX -> new ExtremumTable(window, function == Function.MAX);
            case FIRST, LAST -> new FirstLastTable(window, function == Function.LAST, true, false);
            case DISTINCT -> new DistinctTable(window, CAP, new TextWords(/* keepsUuids= */ false));
        };
    }

    /** Key 0 has most events, and key 1 stays near the size at which a key becomes a tree. */
    private Event createEvent(Function function, int step) {
        int keyIndex = random.nextInt(5) > 0 ? 0 : random.nextInt(40) == 0 ? 1 : 2 + random.nextInt(300);
        long time = logTime + 5 - (random.nextInt(4) == 0 ? random.nextInt(9000) : random.nextInt(10));
        long trend = time + (step % 2000 == 1999 ? -1500 : random.nextInt(3));
        long value = switch (function) {
            case COUNT -> 1;
            case MIN -> trend;
            case MAX -> -trend;
            case DISTINCT -> random.nextInt(3000);
            case SUM, FIRST, LAST -> random.nextLong() >> random.nextInt(64);
        };
        return new Event(keyIndex, time, value);
    }

    private void addEvent(AggregateTable table, Function function, Event event) {
        WindowKey key = createKey(event.keyIndex());
        if (function == Function.FIRST || function == Function.LAST || function == Function.DISTINCT) {
            byte[] text = encodeText(formatValue(event.value()));
            table.addText(key, event.time(), text, 0, text.length, logTime);
        } else {
            table.addNumber(key, event.time(), event.value(), event.value() >> 63, logTime);
        }
    }

    private void writeSnapshotSlice(SnapshotCursor cursor) {
        ByteWriter slice = new ByteWriter();
        if (cursor.writeSlice(0, logTime, slice)) {
            checkpoint.add(target -> {
                ByteReader reader = new ByteReader(slice.toByteArray());
                int keyIndex = Integer.parseInt(PackedText.read(reader).replace("k", ""));
                assertThat(reader.readVarInt()).isZero();
                target.restoreEntries(createKey(keyIndex), reader, logTime);
            });
        }
    }

    private void checkKey(AggregateTable table, Function function, int keyIndex, long asOf) {
        List<Event> covered = events.stream()
                .filter(event -> event.keyIndex() == keyIndex && event.time() > asOf - WINDOW_MILLIS)
                .sorted(Comparator.comparingLong(Event::time))
                .toList();
        LongStream values = covered.stream().mapToLong(Event::value);
        long[] result = new long[2];
        table.loadResult(createKey(keyIndex), asOf, result, 0);
        if (covered.isEmpty()) {
            assertThat(result).containsExactly(0, 0);
            return;
        }
        switch (function) {
            case SUM, COUNT ->
                assertThat(AggregateValues.toBigInteger(result[0], result[1]))
                        .isEqualTo(values.mapToObj(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add));
            case MIN -> assertThat(result).containsExactly(values.min().orElseThrow(), 1);
            case MAX -> assertThat(result).containsExactly(values.max().orElseThrow(), 1);
            case DISTINCT ->
                assertThat(result).containsExactly(Math.min(values.distinct().count(), CAP + 1), 0);
            case FIRST, LAST -> {
                Event expected = function == Function.FIRST ? covered.getFirst() : covered.getLast();
                assertThat(((FirstLastTable) table).getResultText().toByteArray())
                        .isEqualTo(encodeText(formatValue(expected.value())));
            }
        }
    }

    private static String formatValue(long value) {
        return "v".repeat(Math.floorMod(value, 20)) + value;
    }

    private static WindowKey createKey(int keyIndex) {
        byte[] key = encodeText("k".repeat(keyIndex % 15) + keyIndex);
        return new WindowKey().wrap(keyIndex * 0x9E3779B1L, key, 0, key.length);
    }

    private static byte[] encodeText(String text) {
        ByteWriter writer = new ByteWriter();
        PackedText.write(writer, text);
        return writer.toByteArray();
    }
}
