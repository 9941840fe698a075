package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Freezes the bytes on which routing, retries and clients depend: record keys, binding fingerprints, and the outcomes
 * with their decision ids. A line of {@code canonical-bytes.txt} must never change.
 */
class CanonicalBytesTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final String UUID_TEXT = "0190a1b2-c3d4-7e5f-8a6b-7c8d9e0f1a2b";
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                fields: {card: string, amount: int}
                mutable_fields:
                  refunded: {type: int, default: 0}
                  note: {type: string, optional: true}
                primary_key: card
                state:
                  last_id: {type: string, default: none}
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                    first_amount: {function: first, field: amount, window: 1d}
                decisions:
                  authorize:
                    target: append
                    parameters: {limit: {type: int, default: 100}}
                    require: [{condition: "aggregates.spend + event.amount <= params.limit", reason: over_limit}]
                    update: {last_id: "event.id"}
                    on_decline: {note: "'declined ' + event.card"}
                  block:
                    target: append
                    require: [{condition: "event.amount < aggregates.first_amount", reason: blocked}]
                  refund:
                    target: event
                    parameters: {amount: {type: int, default: 7}}
                    require: [{condition: "params.amount <= event.amount - event.refunded", reason: exceeds}]
                    update: {refunded: "event.refunded + params.amount"}
                  reset:
                    target: key
                    update: {last_id: "''"}
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final List<String> lines = new ArrayList<>();

    @Test
    void keepsTheBytesOfKeysOutcomesAndAnswers() throws IOException {
        try (TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1)) {
            List<byte[]> appends = List.of(
                    encodeAppend(UUID_TEXT, NOW - 5, 60, "authorize", Map.of()),
                    encodeAppend("12345", null, 60, "authorize", Map.of()),
                    encodeAppend("é", NOW + 5, 60, "authorize", Map.of("limit", 500)),
                    encodeAppend("rejected", NOW, 61, "block", Map.of()));
            List<byte[]> decisions = List.of(
                    requests.encodeDecision("refund", UUID_TEXT, "4000", UUID_TEXT, Map.of()),
                    requests.encodeDecision("refund", "007", "4000", "12345", Map.of("amount", 60)),
                    requests.encodeDecision("refund", "ü", "4000", "12345", Map.of("amount", 1)),
                    requests.encodeDecision("refund", "k1", "4000", "rejected", Map.of()),
                    requests.encodeDecision("refund", "k2", "4000", "absent", Map.of()),
                    requests.encodeDecision("reset", "k3", "4000", null, Map.of()));
            for (String attempt : List.of("first", "retried")) {
                appends.forEach(body -> executeWrite(replica, attempt + " append", FrameType.APPEND, body));
                for (byte[] body : decisions) {
                    executeWrite(replica, attempt + " binding", FrameType.BIND, body);
                    executeWrite(replica, attempt + " decision", FrameType.DECIDE, body);
                }
                replica.takeCheckpoint();
            }
            decisions.forEach(
                    body -> addLine("fingerprint", DecisionBody.decode(body).computeFingerprint()));
            ByteReader feed = replica.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(0, 100), NOW);
            addLine("feed", feed.getArray());
        }
        assertThat(lines).isEqualTo(Files.readAllLines(Path.of("src/test/resources/canonical-bytes.txt")));
    }

    private byte[] encodeAppend(
            String id, @Nullable Long time, int amount, String decision, Map<String, ?> parameters) {
        return requests.encodeGuardedAppend(id, "4000", time, Map.of("amount", amount), decision, parameters);
    }

    private void executeWrite(TestReplica replica, String name, FrameType type, byte[] body) {
        if (name.startsWith("first")) {
            for (byte[] key :
                    replica.getState().prepareWrite(type, new ByteReader(body)).getRecordKeys()) {
                addLine("record key", key);
            }
        }
        addLine(name, replica.executeWrite(type, body, NOW).getArray());
    }

    private void addLine(String name, byte[] bytes) {
        lines.add(name + ": " + HexFormat.of().formatHex(bytes));
    }
}
