package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One replica of a stream with local keys, and its requests by name. The value of a local key is a list of its fields. */
final class AccountReplica implements AutoCloseable {
    static final long START_TIME = 1_700_000_000_000L;
    static final String SCHEMA = """
            streams:
              transactions:
                retention: 1h
                fields:
                  account: string
                  card: {type: string, optional: true}
                  amount: int
                  fee: {type: int, optional: true}
                mutable_fields:
                  declined: {type: bool, default: false}
                  released: {type: int, default: 0}
                primary_key: account
                local_keys:
                  card: [account, card]
                state:
                  limit: {type: int, default: 150}
                  card_limit: {type: int, default: 100, key: card}
                  reversal_count: {type: int, default: 0, key: card}
                aggregates:
                  account:
                    held: &held {function: sum, value: "event.amount - event.released", window: 5m, where: "outcome.approved"}
                  card:
                    held: *held
                    # MORE
                decisions:
                  authorize:
                    target: append
                    require:
                      - {condition: "!has(event.card) || aggregates.card.held + event.amount <= state.card_limit", reason: card_limit}
                      - {condition: "aggregates.account.held + event.amount <= state.limit", reason: account_limit}
                    on_decline: {declined: "true"}
                  reverse:
                    target: event
                    if_missing: reject_event
                    parameters: {amount: int}
                    require: [{condition: "params.amount <= event.amount - event.released", reason: exceeds_hold}]
                    update: {released: "event.released + params.amount", reversal_count: "state.reversal_count + 1"}
                  pardon: {target: event, update: {declined: "false"}}
                  set_card_limit:
                    target: key
                    key: card
                    parameters: {limit: int}
                    require: [{condition: "params.limit >= aggregates.card.held", reason: below_hold}]
                    update: {card_limit: "params.limit"}
            """;

    final TestReplica replica;
    long time = START_TIME;
    private Schema schema;
    private int decisionCount;

    AccountReplica(String schemaText) {
        schema = Schema.parse(schemaText, "test.yaml");
        replica = new TestReplica(schema, 0, 1, 1);
        ByteWriter entry = TestReplica.beginEntry(time);
        EvaluationRules.writeActivation(entry);
        replica.applyEntry(entry, null);
    }

    Schema getSchema() {
        return schema;
    }

    Requests getRequests() {
        return new Requests(schema, 0);
    }

    void applySchema(String text) {
        applyRevision(schema.parseSuccessor(new SchemaSource(text, true), "next.yaml"));
    }

    void applyRevision(Schema next) {
        schema = next;
        replica.applySchema(next, time);
    }

    void restartFromCheckpoint() {
        replica.takeCheckpoint();
        replica.restartReplica(2);
    }

    byte[] encodeCharge(String id, @Nullable String card, long amount, long eventTime) {
        Map<String, Object> fields = card == null ? Map.of("amount", amount) : Map.of("card", card, "amount", amount);
        return getRequests().encodeGuardedAppend(id, "a1", eventTime, fields, "authorize", Map.of());
    }

    Answers.Outcome authorize(String id, @Nullable String card, long amount) {
        return authorize(id, card, amount, time);
    }

    Answers.Outcome authorize(String id, @Nullable String card, long amount, long eventTime) {
        return Answers.readGuardedAppend(
                        replica.executeWrite(FrameType.APPEND, encodeCharge(id, card, amount, eventTime), time),
                        getStream())
                .decision()
                .outcome();
    }

    byte[] encodeEventDecision(String name, String eventId, Map<String, ?> parameters) {
        return getRequests().encodeDecision(name, "k" + decisionCount++, "a1", eventId, parameters);
    }

    Answers.Outcome reverse(String eventId, long amount) {
        return decide(encodeEventDecision("reverse", eventId, Map.of("amount", amount)));
    }

    byte[] encodeCardLimit(String idempotencyKey, String card, long limit) {
        ByteWriter body = DecisionRequestBody.beginBody(new ByteWriter(), 0, 3);
        Requests.writeText(Requests.writeText(body, idempotencyKey), "a1");
        return Requests.writeText(DecisionRequestBody.beginLocalFields(body, 1), card)
                .writeVarLong(0)
                .writeSignedVarLong(limit)
                .toByteArray();
    }

    Answers.Outcome decide(byte[] body) {
        return Answers.readDecision(replica.executeWrite(FrameType.DECIDE, body, time), getStream())
                .outcome();
    }

    /** Returns the aggregates by name. */
    Map<String, @Nullable Object> readAggregates(int keyIndex, String... values) {
        ByteWriter query =
                new ByteWriter().writeVarLong(0).writeVarLong(keyIndex).writeByte(0);
        List.of(values).forEach(value -> PackedText.write(query, value));
        List<Object> results =
                Answers.readAggregates(replica.executeRead(FrameType.READ_AGGREGATES, query.toByteArray(), time));
        KeyDefinition key = getStream().keys().get(keyIndex);
        Map<String, @Nullable Object> aggregates = new HashMap<>();
        key.aggregates()
                .forEach(aggregate -> aggregates.put(
                        aggregate.name(), results.get(key.aggregateNames().indexOf(aggregate.name()))));
        return aggregates;
    }

    Map<String, Object> readCardState(String card) {
        ByteWriter query =
                new ByteWriter().writeBytes(getRequests().encodeStateRead("a1")).writeVarLong(1);
        return readState(Requests.writeText(query, card).toByteArray());
    }

    Map<String, Object> readState(byte[] query) {
        return Answers.readFields(
                replica.executeRead(FrameType.READ_STATE, query, time),
                getStream().stateFields());
    }

    StreamDefinition getStream() {
        return schema.getStreams().getFirst();
    }

    @Override
    public void close() {
        replica.close();
    }
}
