package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.ColumnStore;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Measures the memory per card of {@code examples/fraud-rules.yaml}, restarts as history grows, and the CPU time of each function on one key as
 * it grows to four million entries. The command is in {@code journal/design/aggregates.md}.
 */
final class AggregateBenchmark {
    private static final long START_TIME = 1_700_000_000_000L;
    private static final int CARD_COUNT = 1_000_000;
    private static final long HOUR = 3_600_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteWriter input = new ByteWriter();
    private final ByteReader reader = new ByteReader();
    private final WindowOperation operation = new WindowOperation();

    public static void main(String[] arguments) {
        AggregateBenchmark benchmark = new AggregateBenchmark();
        KeyDefinition card =
                Requests.loadSchema("fraud-rules.yaml").getStreams().getFirst().getPrimaryKey();
        benchmark.measureMemory(card, 1, 0);
        benchmark.measureMemory(card, 1, 2 * HOUR);
        benchmark.measureMemory(card, 5, 0);
        benchmark.measureMemory(card, 5, 48 * HOUR);
        measureRestarts();
        for (String function : List.of("sum", "min", "count_distinct, cap: 10000000", "first", "last")) {
            for (int eventCount : List.of(1_000_000, 1000, 4_000_000)) {
                benchmark.measureHotKey(function, eventCount);
            }
        }
    }

    /** A card's charges are 4 hours apart, and the last is {@code idleMillis} old. */
    private void measureMemory(KeyDefinition card, int chargeCount, long idleMillis) {
        try (KeyWindows windows = createWindows(card)) {
            Schema schema = Requests.loadSchema("fraud-rules.yaml");
            FieldValues values = new FieldValues(schema.getStreams().getFirst().fields());
            byte[] fields = Requests.writeText(
                            new ByteWriter()
                                    .writeByte(4)
                                    .writeSignedVarLong(2500)
                                    .writeByte(7),
                            "DE")
                    .toByteArray();
            values.loadFields(fields, 0, fields.length);
            AggregatedEvent event = new AggregatedEvent(schema.getStreams().getFirst());
            long time = START_TIME;
            for (int charge = 0; charge < chargeCount; charge++) {
                time += 4 * HOUR;
                for (int index = 0; index < CARD_COUNT; index++) {
                    loadKey(windows, new UUID(index, index).toString());
                    windows.loadEvent(event.wrap(input.getArray(), 0, operation, time, values, true));
                    windows.addLoadedEvent(
                            windows.wrapKey(input.getArray(), 0, operation.keyLength), time, time, false);
                }
            }
            while (windows.getColumns().getStore().sweep(time + idleMillis)) {
                Thread.onSpinWait();
            }
            System.out.printf(
                    "%s charges, idle for %s h: %s B per card%n",
                    chargeCount,
                    idleMillis / HOUR,
                    windows.getColumns().getStore().getAllocatedBytes() / CARD_COUNT);
        }
    }

    /** Values rise with time, so {@code min} keeps every event. One event in ten is late by up to the whole history. */
    private void measureHotKey(String function, int eventCount) {
        String text = "streams: {s: {fields: {k: string, v: int}, primary_key: k, aggregates: {k: {a: "
                + "{function: %s, field: v, window: 30d}}}}}".formatted(function);
        Schema schema = Schema.parse(text, "benchmark");
        try (KeyWindows windows = createWindows(schema.getStreams().getFirst().getPrimaryKey())) {
            loadKey(windows, "hot");
            long appendNanos = measureNanos(eventCount, index -> {
                long offset = random.nextInt(10) == 0 ? random.nextLong(index + 1) : index;
                input.truncate(operation.keyLength);
                input.writeVarLong(START_TIME + offset).writeSignedVarLong(offset);
                reader.wrap(input.getArray(), operation.keyLength, input.getSize() - operation.keyLength);
                windows.applyInput(operation, reader, START_TIME + index, _ -> true);
            });
            long readNanos = measureNanos(100_000, _ -> {
                long asOf = START_TIME + 30 * 24 * HOUR + random.nextInt(eventCount);
                windows.loadTotals(input.getArray(), 0, operation.keyLength, asOf);
            });
            System.out.printf(
                    "%s, %s events: append %s ns, read %s ns, %s B per event%n",
                    function,
                    eventCount,
                    appendNanos,
                    readNanos,
                    windows.getColumns().getStore().getAllocatedBytes() / eventCount);
        }
    }

    /** Appends to a lifetime sum of 200,000 keys, with a checkpoint every 100,000 events. */
    private static void measureRestarts() {
        String text = "streams: {s: {fields: {k: string, v: int}, primary_key: k, aggregates: {k: {a: "
                + "{function: sum, field: v, window: lifetime}}}}}";
        Requests requests = new Requests(Schema.parse(text, "benchmark"), 0);
        List<CheckpointCut> cuts = new ArrayList<>();
        try (PartitionState state = new PartitionState(requests.schema(), 0, 1, 1, null)) {
            for (int count = 1; count <= 16_000_000; count++) {
                byte[] body = requests.encodeAppend("e" + count, "k" + count % 200_000, null, Map.of("v", 2500));
                ByteWriter entry = new ByteWriter().writeLong(START_TIME + count);
                state.prepareWrite(FrameType.APPEND, new ByteReader(body))
                        .writeCommand(new byte[1][], START_TIME + count, entry);
                state.applyEntry(1, entry.toByteArray(), 0, null);
                state.sweep();
                if (count % 100_000 == 0) {
                    CheckpointCut cut = state.beginCheckpoint();
                    cuts.add(new CheckpointCut(
                            cut.records(),
                            List.copyOf(cut.windowChunks()),
                            cut.windowExpiryTime(),
                            cut.logTime(),
                            cut.metadataEncoder()));
                    state.completeCheckpoint();
                    cuts.removeIf(older -> cut.logTime() >= older.windowExpiryTime());
                }
                if (count % 1_000_000 == 0 && Integer.bitCount(count / 1_000_000) == 1) {
                    measureRestart(requests.schema(), cuts, count);
                }
            }
        }
    }

    private static void measureRestart(Schema schema, List<CheckpointCut> cuts, int eventCount) {
        List<byte[]> chunks =
                cuts.stream().flatMap(cut -> cut.windowChunks().stream()).toList();
        try (PartitionState state =
                new PartitionState(schema, 0, 1, 2, cuts.getLast().encodeMetadata())) {
            long nanos = measureNanos(1, _ -> chunks.forEach(state::replayWindowChunk));
            System.out.printf(
                    "after %s events: last checkpoint %s KB, restart replays %s KB in %s ms%n",
                    eventCount,
                    cuts.getLast().windowChunks().stream()
                                    .mapToLong(chunk -> chunk.length)
                                    .sum()
                            / 1000,
                    chunks.stream().mapToLong(chunk -> chunk.length).sum() / 1000,
                    nanos / 1_000_000);
        }
    }

    private void loadKey(KeyWindows windows, String key) {
        input.clear();
        operation.keyLength = Requests.writeText(input, key).getSize();
        operation.hash = windows.getColumns().getStore().hashKey(input.getArray(), 0, operation.keyLength);
    }

    private static long measureNanos(int callCount, LongConsumer call) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        LongStream.range(0, callCount).forEach(call);
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / callCount;
    }

    private static KeyWindows createWindows(KeyDefinition key) {
        return new KeyWindows(
                key, 0, ColumnStore.createEmpty(key, KeyWindows.listColumns(key.aggregates()), false, 1), 1);
    }
}
