package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A store may delete the update of an expired event before its first version. A lifetime aggregate of a mutable field is
 * therefore complete only if nothing could be deleted before its backfill ended.
 */
class BackfillUpdateExpiryTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long EXPIRY_TIME = NOW + 60_000;
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: %s
                fields: {card: string}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                aggregates: {card: {count: {function: count, window: 1s}%s}}
                decisions: {refund: {target: event, update: {refunded: "100"}}}
            """;
    private static final String ADDED_AGGREGATES =
            ", count_all: {function: count, window: lifetime}, refunds: {function: sum, field: refunded, window: lifetime}";
    private static final Schema SCHEMA = Schema.parse(TEMPLATE.formatted("1m", ""), "test");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @BeforeEach
    void refundCharge() {
        ByteWriter entry = TestReplica.beginEntry(NOW);
        EvaluationRules.writeActivation(entry);
        replica.applyEntry(entry, null);
        replica.executeWrite(FrameType.APPEND, requests.encodeAppend("e", "c", NOW, Map.of()), NOW);
        replica.executeWrite(FrameType.DECIDE, requests.encodeDecision("refund", "r", "c", "e", Map.of()), NOW);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void completesIfTheEventExpiresDuringTheBackfill() {
        applySchema("1m", EXPIRY_TIME - 1);

        assertThat(completeBackfill(EXPIRY_TIME + 10_000)).endsWith(2L, 100L);
    }

    @Test
    void staysIncompleteIfTheEventHadExpiredBeforeTheBackfill() {
        applySchema("1m", EXPIRY_TIME);

        assertThat(completeBackfill(EXPIRY_TIME)).endsWith(2L, new AggregateValues.Incomplete(100L));
    }

    @Test
    void staysIncompleteIfTheBackfillOutlastsTheDelayOfDeletion() {
        applySchema("1m", NOW);
        replica.takeCheckpoint();

        assertRefundsIncomplete(EXPIRY_TIME + PartitionWindows.MAX_BACKFILL_DELAY_MILLIS);
    }

    @Test
    void staysIncompleteIfTheRetentionIsLengthenedAfterThatDelay() {
        applySchema("1m", NOW);
        replica.takeCheckpoint();
        applySchema("1d", EXPIRY_TIME + PartitionWindows.MAX_BACKFILL_DELAY_MILLIS);

        assertRefundsIncomplete(replica.getState().getLogTime());
    }

    @Test
    void completesIfAnotherBackfillStartsAfterTheEventHasExpired() {
        applySchema("1m", EXPIRY_TIME - 1);
        applySchema(
                "1m",
                ADDED_AGGREGATES + ", refund_count: {function: count, window: lifetime, where: 'event.refunded > 0'}",
                EXPIRY_TIME);

        assertThat(completeBackfill(EXPIRY_TIME)).endsWith(2L, 100L, new AggregateValues.Incomplete(1L));
    }

    @Test
    void staysIncompleteIfALaterEventWithTheIdHidesTheUpdate() {
        applySchema("1m", EXPIRY_TIME - 1);
        replica.executeWrite(FrameType.APPEND, requests.encodeAppend("e", "c", EXPIRY_TIME, Map.of()), EXPIRY_TIME);

        assertThat(completeBackfill(EXPIRY_TIME)).endsWith(3L, new AggregateValues.Incomplete(0L));
    }

    private void assertRefundsIncomplete(long logTime) {
        assertThat(completeBackfill(logTime).getLast()).isInstanceOf(AggregateValues.Incomplete.class);
    }

    private void applySchema(String retention, long logTime) {
        applySchema(retention, ADDED_AGGREGATES, logTime);
    }

    private void applySchema(String retention, String addedAggregates, long logTime) {
        var source = new SchemaSource(TEMPLATE.formatted(retention, addedAggregates), true);
        replica.applySchema(replica.getState().getSchema().parseSuccessor(source, "test"), logTime);
    }

    /** Returns the aggregates after one more event. */
    private List<Object> completeBackfill(long logTime) {
        replica.completeBackfill(logTime);
        byte[] body = requests.encodeAppend("last", "c", logTime, Map.of());
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, logTime))
                .aggregates();
    }
}
