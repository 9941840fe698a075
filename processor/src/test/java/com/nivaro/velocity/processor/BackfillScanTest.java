package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.apply.BackfillScan;
import com.nivaro.velocity.processor.apply.UpdatedEvents;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backfill counts each event once, although it scans by offset and release 0.1.0 scanned by key. */
class BackfillScanTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: 1h
                fields: {card: string}
                mutable_fields:
                  score: {type: int, default: 1}
                primary_key: card
                aggregates:
                  card:
                    count_1m: {function: count, window: 1m}
                    %s
                decisions:
                  raise: {target: event, update: {score: "event.score + 1000"}}
            """;
    private static final Schema SCHEMA = Schema.parse(TEMPLATE.formatted(""), "s.yaml");
    private static final Schema EXTENDED_SCHEMA = SCHEMA.parseSuccessor(
            new SchemaSource(TEMPLATE.formatted("score_1d: {function: sum, field: score, window: 1d}"), true),
            "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void finishesABackfillThatBeganInKeyOrder() {
        for (int index = 0; index < 600; index++) {
            append("e" + index * 7 % 600, NOW);
        }
        replica.applySchema(EXTENDED_SCHEMA, NOW);
        byte[][] keys = listEventKeys();
        Arrays.sort(keys, Arrays::compareUnsigned);
        ByteWriter entry = TestReplica.beginEntry(NOW);
        int prefixOffset = CommandType.BACKFILL.beginCommand(entry);
        entry.writeVarLong(0).writeSizedBytes(new byte[0]);
        for (byte[] key : Arrays.copyOf(keys, 100)) {
            entry.writeBoolean(true).writeSizedBytes(key);
            entry.writeSizedBytes(Objects.requireNonNull(replica.getState().findRecentRecord(key)));
        }
        entry.writeBoolean(false).writeSizedBytes(keys[99]).writeVarLong(100);
        SizePrefix.endContent(entry, prefixOffset);
        replica.applyEntry(entry, null);
        replica.takeCheckpoint();

        BackfillBatch batch = Objects.requireNonNull(replica.getState().findBackfillBatch());
        replica.scanRecords(batch);
        replica.applyWrite(batch, NOW);
        replica.takeCheckpoint();
        replica.restartReplica(2);
        for (int index = 0; index < 600; index++) {
            replica.executeWrite(
                    FrameType.DECIDE, requests.encodeDecision("raise", "k" + index, "c", "e" + index, Map.of()), NOW);
        }
        replica.completeBackfill(NOW);

        assertThat(append("last", NOW)).endsWith(600 * 1001L + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void countsAnEventOnceThatUsesTheIdOfAnExpiredOne(int eventCountBetween) {
        long laterTime = NOW + 2 * 3_600_000;
        append("reused", NOW);
        for (int index = 0; index < eventCountBetween; index++) {
            append("e" + index, laterTime);
        }
        append("reused", laterTime);
        replica.applySchema(EXTENDED_SCHEMA, laterTime);
        replica.completeBackfill(laterTime);

        assertThat(append("last", laterTime + 23 * 3_600_000 + 1)).endsWith(eventCountBetween + 2L);
    }

    @Test
    void looksUpOnlyUpdatedEventsAndEndsABatchBeforeOneThatWasUpdatedAfterItsScan() {
        for (int index = 0; index < 600; index++) {
            append("e" + index, NOW);
        }
        replica.applySchema(EXTENDED_SCHEMA, NOW);
        BackfillBatch first = Objects.requireNonNull(replica.getState().findBackfillBatch());
        UpdatedEvents updates = Objects.requireNonNull(first.createUpdateFilter());
        raiseScore(5, updates);
        replica.takeCheckpoint();
        List<BackfillBatch> batches = scanBatches(updates);
        raiseScore(300, updates);

        batches.forEach(batch -> replica.applyWrite(batch, NOW));

        assertThat(batches).map(batch -> batch.getRecordKeys().length).containsExactly(1, 0, 0);
        assertThat(batches).map(BackfillBatch::isLoggedWhole).containsExactly(true, false, true);
        scanBatches(updates).forEach(batch -> replica.applyWrite(batch, NOW));
        assertThat(replica.getState().findBackfillBatch()).isNull();
        assertThat(append("last", NOW)).endsWith(601L + 2000);
    }

    @Test
    void looksUpNoEventForAnAggregateOfImmutableFields() {
        for (int index = 0; index < 600; index++) {
            append("e" + index, NOW);
        }
        String text = TEMPLATE.formatted("count_1d: {function: count, window: 1d, resolution: 1h}");
        replica.applySchema(SCHEMA.parseSuccessor(new SchemaSource(text, true), "s.yaml"), NOW);
        replica.takeCheckpoint();
        assertThat(Objects.requireNonNull(replica.getState().findBackfillBatch())
                        .createUpdateFilter())
                .isNull();

        for (BackfillBatch batch : scanBatches(null)) {
            assertThat(batch.getRecordKeys()).isEmpty();
            replica.applyWrite(batch, NOW);
        }

        assertThat(append("last", NOW)).endsWith(601L);
    }

    private List<BackfillBatch> scanBatches(UpdatedEvents updates) {
        var scan = new BackfillScan(
                Objects.requireNonNull(replica.getState().findBackfillBatch()).withLookupsOf(updates));
        replica.scanRecords(scan);
        return scan.getBatches();
    }

    /** Reports the update as an owner does. */
    private void raiseScore(int index, UpdatedEvents updates) {
        byte[] key = listEventKeys()[index];
        replica.executeWrite(
                FrameType.DECIDE, requests.encodeDecision("raise", "k" + index, "c", "e" + index, Map.of()), NOW);
        updates.addRecord(key, Objects.requireNonNull(replica.getState().findRecentRecord(key)));
    }

    private byte[][] listEventKeys() {
        byte[][] keys = new byte[600][];
        Arrays.setAll(
                keys,
                index -> replica.getState()
                        .prepareWrite(
                                FrameType.APPEND,
                                new ByteReader(requests.encodeAppend("e" + index, "c", NOW, Map.of())))
                        .getRecordKeys()[0]);
        return keys;
    }

    private List<Object> append(String id, long time) {
        return Answers.readAppend(
                        replica.executeWrite(FrameType.APPEND, requests.encodeAppend(id, "c", time, Map.of()), time))
                .aggregates();
    }
}
