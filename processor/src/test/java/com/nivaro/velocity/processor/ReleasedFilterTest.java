package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A filter that an earlier release stored compares each event by the rules that were active at its append. */
class ReleasedFilterTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final String TEXT = """
            streams:
              charges:
                fields: {card: string, amount: int, name: string}
                mutable_fields: {fee: {type: int, default: 1}}
                primary_key: card
                decisions:
                  raise: {target: event, update: {fee: "event.fee + 10"}}
                aggregates:
                  card:
                    count: {function: count, window: 5m}
                    fees: {function: sum, field: fee, window: 5m, where: &filter "FILTER"}
            """;
    private static final String ADDED_AGGREGATE =
            "        all_fees: {function: sum, field: fee, window: lifetime, where: *filter}\n";

    @ParameterizedTest
    @ValueSource(strings = {"double(event.amount) * 0.0 >= 0", "event.name > '\uFF21'"})
    void selectsTheEventsAfterTheActivationInAppendsUpdatesRestartsAndBackfills(String filter) {
        String text = TEXT.replace("FILTER", filter);
        Schema schema = Schema.parseHistory(List.of(new SchemaSource(text, false)));
        Requests requests = new Requests(schema, 0);
        try (TestReplica replica = new TestReplica(schema, 0, 1, 1)) {
            assertThat(appendEvent(replica, requests, "before")).containsExactly(1L, 0L);
            ByteWriter entry = TestReplica.beginEntry(NOW);
            EvaluationRules.writeActivation(entry);
            replica.applyEntry(entry, null);
            assertThat(appendEvent(replica, requests, "after")).containsExactly(2L, 1L);

            for (String id : List.of("before", "after")) {
                replica.executeWrite(FrameType.DECIDE, requests.encodeDecision("raise", id, "c", id, Map.of()), NOW);
            }
            replica.takeCheckpoint();
            replica.restartReplica(2);
            assertThat(appendEvent(replica, requests, "restarted")).containsExactly(3L, 12L);

            replica.applySchema(schema.parseSuccessor(new SchemaSource(text + ADDED_AGGREGATE, true), "test"), NOW);
            replica.completeBackfill(NOW);
            assertThat(appendEvent(replica, requests, "backfilled")).containsExactly(4L, 13L, 13L);
        }
    }

    private static List<Object> appendEvent(TestReplica replica, Requests requests, String id) {
        byte[] body = requests.encodeAppend(id, "c", NOW, Map.of("amount", -500L, "name", "\uD83D\uDE00"));
        return Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, NOW))
                .aggregates();
    }
}
