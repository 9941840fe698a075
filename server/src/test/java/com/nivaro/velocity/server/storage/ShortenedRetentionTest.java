package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retention is shortened below a window that a start restores from the stored events. */
final class ShortenedRetentionTest {
    private static final long HOUR = 3_600_000;
    private static final int EVENT_COUNT = 600;
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: %s
                fields: {card: string, amount: int, note: string, country: string}
                primary_key: card
                aggregates:
                  card:
                    count_24h: {function: count, window: 24h}
                    spend_24h: {function: sum, field: amount, window: 24h}
                    selected: {function: count, window: 1h, where: "%s"}
                decisions:
                  authorize: {target: append}
            """;

    @TempDir
    Path directory;

    private CheckpointStorage storage;
    private StoredPartition stored;
    private PartitionState state;
    private long now = 1_800_000_000_000L;
    private long logIndex;

    @AfterEach
    void closeStore() {
        state.close();
        storage.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"event.amount > 100", "event.country == 'country-1'", "event.id == 'old-7'"})
    void keepsOnlyWhatTheWindowsReadOfExpiredEvents(String filter) throws IOException {
        Schema schema = Schema.parse(TEMPLATE.formatted("24h", filter), "s.yaml");
        openStore(schema);
        List<byte[]> oldKeys = appendEvents("old-");
        writeCheckpoint();

        now += HOUR / 2;
        Schema shortened = schema.parseSuccessor(new SchemaSource(TEMPLATE.formatted("10m", filter), true), "s.yaml");
        applyCommand(entry -> state.writeSchemaCommand(shortened, entry));
        List<byte[]> newKeys = appendEvents("new-");
        writeCheckpoint();

        assertThat(stored.store().readRecords(oldKeys)).as("the expired events").containsOnlyNulls();
        assertThat(stored.store().readRecords(List.of(RecordKeys.createFeedKey(0, 0))))
                .containsOnlyNulls();
        assertThat(stored.store().readRecords(newKeys)).doesNotContainNull();
        assertThat(scanEvents())
                .noneMatch(event -> event.contains(filter.contains("event.id") ? "old-note" : "old-"))
                .filteredOn(event -> event.contains("new-note"))
                .hasSize(EVENT_COUNT);

        now += HOUR / 3;
        writeCheckpoint();
        assertThat(stored.store().readRecords(newKeys)).containsOnlyNulls();
        assertThat(scanEvents()).hasSize(EVENT_COUNT);

        now += 24 * HOUR;
        writeCheckpoint();
        assertThat(scanEvents()).isEmpty();
    }

    @Test
    void backfillsNoRedactedEventWhoseIdIsReused() throws IOException {
        String filter = "event.id == 'old-7'";
        openStore(Schema.parse(TEMPLATE.formatted("24h", filter), "s.yaml"));
        appendEvents("old-");
        writeCheckpoint();
        now += HOUR / 2;
        String shortenedText = TEMPLATE.formatted("10m", filter);
        applySchema(shortenedText);
        writeCheckpoint();
        appendEvents("old-");
        applySchema(shortenedText.replace(
                "selected:",
                "added: {function: count, window: lifetime, where: \"event.note == 'old-note'\"}\n        selected:"));
        writeCheckpoint();
        assertThat(scanEvents()).hasSize(2 * EVENT_COUNT);

        BackfillBatch batch = Objects.requireNonNull(state.findBackfillBatch());
        stored.store().scanRecords(batch);
        byte[][] values =
                stored.store().readRecords(List.of(batch.getRecordKeys())).toArray(byte[][]::new);
        assertThat(values[0]).as("the later event").isNotNull();
        ByteWriter command = new ByteWriter();
        batch.writeCommand(values, now, command);

        ByteWriter emptyCommand = new ByteWriter();
        batch.writeCommand(new byte[values.length][], now, emptyCommand);
        assertThat(command.toByteArray()).isEqualTo(emptyCommand.toByteArray());
    }

    /** Without their ids, the redacted events of one card have the same record key. */
    @Test
    void backfillsPastTheRedactedEventsOfOneCardInOneBatch() throws IOException {
        String filter = "event.amount > 100";
        openStore(Schema.parse(TEMPLATE.formatted("24h", filter), "s.yaml"));
        appendEvents("old-");
        writeCheckpoint();
        now += HOUR / 2;
        String shortenedText = TEMPLATE.formatted("10m", filter);
        applySchema(shortenedText);
        writeCheckpoint();
        applySchema(
                shortenedText.replace("selected:", "added: {function: count, window: lifetime}\n        selected:"));
        writeCheckpoint();
        assertThat(scanEvents()).hasSize(EVENT_COUNT);

        BackfillBatch batch = Objects.requireNonNull(state.findBackfillBatch());
        stored.store().scanRecords(batch);
        byte[][] values =
                stored.store().readRecords(List.of(batch.getRecordKeys())).toArray(byte[][]::new);
        applyCommand(entry -> batch.writeCommand(values, now, entry));

        assertThat(state.findBackfillBatch()).isNull();
    }

    private void openStore(Schema schema) throws IOException {
        storage = new CheckpointStorage(directory, CheckpointOptions.createUnpaced(1));
        stored = new StoredPartition(0, 1, schema, storage.openPartition(0));
        state = new PartitionState(schema, 0, 1, 1, null);
        applyCommand(EvaluationRules::writeActivation);
    }

    private void applySchema(String text) {
        Schema next = state.getSchema().parseSuccessor(new SchemaSource(text, true), "s.yaml");
        applyCommand(entry -> state.writeSchemaCommand(next, entry));
    }

    /** Returns the record keys. Every other event is guarded. */
    private List<byte[]> appendEvents(String prefix) {
        List<byte[]> keys = new ArrayList<>();
        for (int index = 0; index < EVENT_COUNT; index++) {
            boolean isGuarded = index % 2 == 0;
            ByteWriter body = new ByteWriter()
                    .writeVarLong(0)
                    .writeByte(RequestFlags.HAS_TIME | (isGuarded ? RequestFlags.HAS_DECISION : 0));
            PackedText.write(body, prefix + index);
            PackedText.write(body, "card");
            body.writeVarLong(now - index);
            if (isGuarded) {
                body.writeVarLong(0).writeSizedBytes(new byte[0]);
            }
            body.writeVarLong(2).writeSignedVarLong(index);
            PackedText.write(body.writeVarLong(5), prefix + "note");
            PackedText.write(body.writeVarLong(7), "country-" + index % 3);
            PreparedWrite write = state.prepareWrite(FrameType.APPEND, new ByteReader(body.toByteArray()));
            keys.add(write.getRecordKeys()[0]);
            applyCommand(entry -> write.writeCommand(new byte[write.getRecordKeys().length][], now, entry));
        }
        return keys;
    }

    private void applyCommand(Consumer<ByteWriter> encoder) {
        ByteWriter entry = new ByteWriter().writeLong(now);
        encoder.accept(entry);
        state.applyEntry(1, entry.toByteArray(), 0, null);
        logIndex++;
    }

    /** Also runs the rewrites, and checks that a start then restores the same totals. */
    private void writeCheckpoint() throws IOException {
        applyCommand(state::writeDigestCommand);
        stored.store().writeCheckpoint(new RecoveryPoint(logIndex, 1, new byte[0]), state.beginCheckpoint());
        state.completeCheckpoint();
        while (stored.store().tryRunMaintenance()) {}
        try (PartitionState restored = stored.restoreCheckpoint().state()) {
            assertThat(readTotals(restored)).isEqualTo(readTotals(state));
        }
    }

    private byte[] readTotals(PartitionState replica) {
        ByteWriter request = new ByteWriter().writeVarLong(0).writeVarLong(0).writeByte(0);
        PackedText.write(request, "card");
        ByteWriter answer = new ByteWriter();
        replica.prepareRead(FrameType.READ_AGGREGATES, new ByteReader(request.toByteArray()))
                .writeAnswer(new byte[0][], now, answer);
        return answer.toByteArray();
    }

    /** Returns the bytes of each stored event's key and value. */
    private List<String> scanEvents() throws IOException {
        List<String> events = new ArrayList<>();
        stored.store().scanRecords(new RecordScan() {
            @Override
            public int getStreamId() {
                return 0;
            }

            @Override
            public long getStartOffset() {
                return 0;
            }

            @Override
            public long getCutoff() {
                return 0;
            }

            @Override
            public boolean visitRecord(byte[] key, byte[] value) {
                return events.add(
                        new String(key, StandardCharsets.ISO_8859_1) + new String(value, StandardCharsets.ISO_8859_1));
            }
        });
        return events;
    }
}
