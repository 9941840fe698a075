package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.delta.BlockSearch;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many secondary keys read one large field, in one partition that is its own destination. */
class LargeDeltaTest {
    private static final long NOW = 1_700_000_000_000L;

    /** The limit of the history store, which also keeps a batch below that of a peer frame. */
    private static final int MAX_RECORD_BYTES = 4 << 20;

    private static final String NOTE = "z".repeat(16_000);

    @ParameterizedTest
    @CsvSource({"40, 8", "300, 1", "700, 2"})
    void deliversEveryDeltaOfAnEntryInBlocksThatFitTheStore(int keyCount, int eventCount) {
        Schema schema = Schema.parse(createSchemaText(keyCount, "note"), "test");
        try (TestReplica replica = new TestReplica(schema, 0, 1, 1)) {
            PartitionState state = replica.getState();
            ByteWriter entry = TestReplica.beginEntry(NOW);
            for (int index = 0; index < eventCount; index++) {
                replica.writeCommand(prepareAppend(state, index), NOW, entry);
            }
            replica.applyEntry(entry, null);

            while (state.getDeliveredSequence(0) < (long) keyCount * eventCount) {
                ByteWriter batch = fetchBatch(state);
                assertThat(batch.getSize()).isLessThan(MAX_RECORD_BYTES);
                ByteWriter delivery = TestReplica.beginEntry(NOW);
                state.writeDeliverCommand(new ByteReader(batch.toByteArray()), delivery);
                replica.applyEntry(delivery, null);
                // A read with a token trusts this offset, so it must not pass an event that is partly delivered.
                assertThat(state.getDeliveredOffset(0)).isEqualTo(state.getDeliveredSequence(0) / keyCount);
            }
        }
    }

    @Test
    void estimatesAtLeastTheSizeOfTheDeltasOfAnAppend() {
        for (String fieldName : new String[] {"note", "label"}) {
            try (TestReplica replica =
                    new TestReplica(Schema.parse(createSchemaText(40, fieldName), "test"), 0, 1, 1)) {
                PreparedWrite write = prepareAppend(replica.getState(), 0);
                long estimatedBytes = replica.getState().estimateDeltaBytes(write);
                replica.applyWrite(write, NOW);
                assertThat(estimatedBytes).isGreaterThan(replica.getState().getOutboxBytes());
            }
        }
    }

    @Test
    void endsABackfillBatchByTheSizeOfItsDeltas() {
        Schema first = Schema.parse(createSchemaText(100, "card"), "test");
        try (TestReplica replica = new TestReplica(first, 0, 1, 1)) {
            for (int index = 0; index < 256; index++) {
                byte[] body = new Requests(first, 0).encodeAppend("e" + index, "c", null, Map.of());
                replica.executeWrite(FrameType.APPEND, body, NOW);
            }
            replica.applySchema(
                    first.parseSuccessor(new SchemaSource(createSchemaText(100, "label"), true), "test"), NOW);
            replica.takeCheckpoint();
            long previousBytes = replica.getState().getOutboxBytes();

            BackfillBatch batch = Objects.requireNonNull(replica.getState().findBackfillBatch());
            replica.scanRecords(batch);
            replica.applyWrite(batch, NOW);

            assertThat(replica.getState().getOutboxBytes() - previousBytes).isBetween(1L, 2L << 20);
        }
    }

    private static String createSchemaText(int keyCount, String fieldName) {
        return """
                streams:
                  transactions:
                    fields: {card: string, note: {type: string, optional: true}, label: {type: string, default: %s}, %s}
                    primary_key: card
                    aggregates: {%s}
                """.formatted(
                "z".repeat(256),
                joinKeys(keyCount, "{type: string, default: m}"),
                joinKeys(keyCount, "{values: {function: count_distinct, field: %s, window: 1h}}".formatted(fieldName)));
    }

    private static String joinKeys(int keyCount, String declaration) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> "k" + index + ": " + declaration)
                .collect(Collectors.joining(", "));
    }

    private static PreparedWrite prepareAppend(PartitionState state, int index) {
        byte[] body = new Requests(state.getSchema(), 0).encodeAppend("e" + index, "c", null, Map.of("note", NOTE));
        return state.prepareWrite(FrameType.APPEND, new ByteReader(body));
    }

    private static ByteWriter fetchBatch(PartitionState state) {
        ByteWriter batch = new ByteWriter();
        long sequence = state.getDeliveredSequence(0);
        BlockSearch search = state.getOutbox().createBlockSearch(0, sequence);
        if (search == null) {
            state.writeDeltaBatch(0, sequence, Outbox.BLOCK_BYTES, batch);
            return batch;
        }
        byte[] record;
        do {
            record = Objects.requireNonNull(state.findRecentRecord(Objects.requireNonNull(search.findNextKey())));
        } while (!search.checkRecord(record));
        assertThat(record.length).isLessThan(MAX_RECORD_BYTES);
        state.getOutbox().writeSpilledBatch(0, sequence, record, batch);
        return batch;
    }
}
