package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.ColumnStore;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.RecentValues;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SchemaRevisions;
import com.nivaro.velocity.processor.window.record.Section;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Valid schemas and events that reach a width or a count of the window store. */
class WideSchemaTest {
    private static final long START_TIME = 1_800_000_000_000L;
    private static final long HOUR = 3_600_000;
    private static final int SUM_COUNT = 35;

    private int eventCount;

    @Test
    void expiryWidensTheCellsOfALargeRecord() {
        Schema schema = parseSums();
        try (TestReplica replica = createReplica(schema)) {
            int expiredCount = 140;
            long keptSum = 0;
            for (int index = 0; index < 1024; index++) {
                long amount = index == 0 ? -100 : index == expiredCount ? 200 : 1 - 2 * (index % 2);
                keptSum += index < expiredCount ? 0 : amount;

                long time = START_TIME - HOUR + 10_000 + 10L * index + (index < expiredCount ? 0 : 200_000);
                appendEvent(replica, time, START_TIME, createSumFields(amount));
            }
            long laterTime = START_TIME + 100_000;
            replica.applyEntry(TestReplica.beginEntry(laterTime), null);
            completeSnapshot(replica);
            replica.restartReplica(2);

            assertThat(readValues(replica, laterTime)).hasSize(SUM_COUNT).containsOnly(keptSum);
        }
    }

    /** Release 0.4.0 could widen a record to almost 64 KiB, and then refused the snapshot that it had written. */
    @Test
    void restoresARecordThatHasNoRoomForAnotherRow() {
        int rowCount = 817;
        ByteWriter content = new ByteWriter();
        for (int sectionId = 0; sectionId < SUM_COUNT / Section.MAX_VALUE_CELL_COUNT; sectionId++) {
            // The base time has 6 bytes, and each of the 8 cells has 2.
            content.writeInt(sectionId | rowCount << 16).writeLong(START_TIME / 10 - rowCount);
            content.truncate(content.getSize() - 2);
            content.writeInt(0x2222_2222);
            for (int row = 0; row < rowCount; row++) {
                for (int cell = 0; cell <= Section.MAX_VALUE_CELL_COUNT; cell++) {
                    content.writeByte((row + 1) & 0xFF).writeByte((row + 1) >> 8);
                }
            }
        }
        int recordsChunkType = 5;
        ByteWriter chunk =
                new ByteWriter().writeByte(recordsChunkType).writeVarLong(0).writeVarLong(0);
        chunk.writeSizedBytes(Requests.encodeText("card")).writeSizedBytes(content.toByteArray());
        try (TestReplica replica = createReplica(parseSums())) {
            replica.getState().replayWindowChunk(chunk.toByteArray());
            assertThat(readValues(replica, START_TIME)).hasSize(SUM_COUNT).containsOnly((long) rowCount);

            appendEvent(replica, START_TIME + 10, START_TIME, createSumFields(1L << 40));

            assertThat(readValues(replica, START_TIME)).containsOnly(rowCount + (1L << 40));
        }
    }

    @Test
    void aKeyHasMoreThan65536SectionsOverTime() {
        Schema first = Schema.parse(
                formatSchema(
                        "amount: int",
                        join(64, id -> "m%s: {function: max, field: amount, window: %sd}".formatted(id, id + 1))),
                "first.yaml");
        Schema rebuilt = SchemaRevisions.rebuildColumns(first, 64, 1025);
        try (TestReplica replica = createReplica(first)) {
            replica.applySchema(rebuilt, START_TIME);
            for (long amount : new long[] {5, 900, 7}) {
                appendEvent(replica, START_TIME + amount, START_TIME, Map.of("amount", amount));
            }
            assertThat(readValues(replica, START_TIME)).hasSize(64).containsOnly(900L);
            completeSnapshot(replica);
            replica.restartReplica(2);

            assertThat(readValues(replica, START_TIME)).hasSize(64).containsOnly(900L);
        }
    }

    /** A pending version doubles the 256 columns of a key, and each rebuild gives one of them its own section. */
    @Test
    void generatesTheCodeForTheMostSections() {
        IntFunction<String> formatVersion = hours -> formatSchema(
                "amount: int",
                join(
                        64,
                        id -> "d%s: {function: stddev, field: amount, window: %sd, resolution: %sh}"
                                .formatted(id, id + 2, hours)));
        Schema first = Schema.parse(formatVersion.apply(1), "first.yaml");
        Schema pending = first.parseSuccessor(new SchemaSource(formatVersion.apply(2), false), "next.yaml");
        try (TestReplica replica = createReplica(first)) {
            replica.applySchema(SchemaRevisions.rebuildColumns(pending, 1, 512), START_TIME);
            appendEvent(replica, START_TIME, START_TIME, Map.of("amount", 10));
            appendEvent(replica, START_TIME, START_TIME, Map.of("amount", 30));

            assertThat(readValues(replica, START_TIME)).hasSize(64).containsOnly(10.0);
        }
    }

    @Test
    void keepsTheValuesForARetryOfAKeyWithManyDroppedNames() {
        Schema schema = Schema.parse(
                formatSchema("amount: int", "total: {function: sum, field: amount, window: 2d}"), "s.yaml");
        KeyDefinition key = schema.getStreams().getFirst().getPrimaryKey();
        List<String> names = Stream.concat(
                        Stream.of("total"), IntStream.range(0, 60_000).mapToObj("a%s"::formatted))
                .toList();
        KeyDefinition renamed = new KeyDefinition(0, 0, key.name(), key.fields(), key.aggregates(), names, true, false);
        ColumnStore columns = ColumnStore.createEmpty(key, KeyWindows.listColumns(key.aggregates()), false, 1);
        try (KeyWindows windows = new KeyWindows(renamed, 0, columns, 1);
                TestReplica replica = createReplica(schema)) {
            byte[] card = Requests.encodeText("card");
            windows.loadTotals(card, 0, card.length, START_TIME);
            RecentValues values = replica.getState().getRecentValues();
            values.beginEvent(1, START_TIME);
            values.addLoadedValues(windows, false);
            ByteWriter answer = new ByteWriter();
            values.writeValues(0, answer);

            assertThat(Answers.readAggregates(new ByteReader(answer.toByteArray())))
                    .hasSameSizeAs(names)
                    .startsWith(0L);
        }
    }

    private static Schema parseSums() {
        return Schema.parse(
                formatSchema(
                        join(SUM_COUNT, "f%s: int"::formatted),
                        join(
                                SUM_COUNT,
                                "s%1$s: {function: sum, field: f%1$s, window: 1h, resolution: 10ms}"::formatted)),
                "sums.yaml");
    }

    private static Map<String, Long> createSumFields(long amount) {
        return IntStream.range(0, SUM_COUNT).boxed().collect(Collectors.toMap("f%s"::formatted, _ -> amount));
    }

    private static TestReplica createReplica(Schema schema) {
        TestReplica replica = new TestReplica(schema, 0, 1, 1);
        replica.activateThirdLevel(START_TIME);
        return replica;
    }

    private static void completeSnapshot(TestReplica replica) {
        replica.getState().requestWindowSnapshot();
        while (replica.getState().sweep()) {}
        replica.takeCheckpoint();
    }

    private void appendEvent(TestReplica replica, long time, long logTime, Map<String, ?> fields) {
        Requests requests = new Requests(replica.getState().getSchema(), 0);
        replica.executeWrite(
                FrameType.APPEND, requests.encodeAppend("e" + eventCount++, "card", time, fields), logTime);
    }

    private static List<Object> readValues(TestReplica replica, long asOf) {
        byte[] query = new Requests(replica.getState().getSchema(), 0).encodeAggregatesRead(0, "card", false);
        return Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, query, asOf));
    }

    private static String formatSchema(String fields, String aggregates) {
        return "streams: {charges: {fields: {card: string, %s}, primary_key: card, aggregates: {card: {%s}}}}"
                .formatted(fields, aggregates);
    }

    private static String join(int count, IntFunction<String> formatter) {
        return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(", "));
    }
}
