package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReplicaReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition that has skipped lost deltas before it applies the version whose backfill they may have carried. */
class BackfillLossTest {
    private static final long TIME = 100_000_000;
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: 1h
                fields: {card: string, shop: string}
                primary_key: card
                aggregates: {shop: {recent: {function: count, window: 5m} %s}}
            """;
    private static final Schema FIRST = Schema.parse(TEMPLATE.formatted(""), "s.yaml");
    private static final Schema SECOND = FIRST.parseSuccessor(
            new SchemaSource(TEMPLATE.formatted(", total: {function: count, window: lifetime}"), true), "s.yaml");
    private static final Requests REQUESTS = new Requests(FIRST, 0);

    private final TestReplica replica = new TestReplica(FIRST, 0, 1, 1);

    @BeforeEach
    void backfillAfterASkip() {
        replica.executeWrite(FrameType.APPEND, REQUESTS.encodeAppend("e", "c", TIME, Map.of("shop", "s")), TIME);
        ByteWriter entry = TestReplica.beginEntry(TIME);
        replica.getState().writeSkipCommand(0, 1, entry);
        replica.applyEntry(entry, null);
        replica.takeCheckpoint();
        replica.restartReplica(2);
        applyAndBackfill(SECOND);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void showsNoEventsUntilTheColumnHasBeenRebuilt() {
        replica.takeCheckpoint();
        replica.restartReplica(3);
        assertThat(readAggregates()).endsWith(new AggregateValues.Incomplete(0L));

        Schema rebuilt = advanceRevision();
        applyAndBackfill(rebuilt);

        assertThat(rebuilt.getVersion()).isEqualTo(SECOND.getVersion());
        assertThat(readAggregates()).endsWith(1L);
        assertThat(replica.getState().getSchemaReadiness().damagedColumns()).isEmpty();
    }

    @Test
    void asksForNoRebuildOfALifetimeAggregateOnceEventsHaveExpired() {
        replica.applyEntry(TestReplica.beginEntry(TIME + 3_600_000), null);

        assertThat(advanceRevision()).isSameAs(SECOND);
    }

    private Schema advanceRevision() {
        return SECOND.advanceRevision(
                List.of(new ReplicaReport(0, 0, 0, replica.getState().getSchemaReadiness(), 0)), 1);
    }

    private void applyAndBackfill(Schema schema) {
        replica.applySchema(schema, TIME);
        replica.completeBackfill(TIME);
        PartitionState state = replica.getState();
        ByteWriter batch = new ByteWriter();
        state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
        ByteWriter entry = TestReplica.beginEntry(TIME);
        state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
        replica.applyEntry(entry, null);
    }

    private List<Object> readAggregates() {
        return Answers.readAggregates(
                replica.executeRead(FrameType.READ_AGGREGATES, REQUESTS.encodeAggregatesRead(1, "s", false), TIME));
    }
}
