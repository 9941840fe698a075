package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.BIND;
import static com.nivaro.velocity.protocol.frame.FrameType.DECIDE;
import static com.nivaro.velocity.protocol.frame.FrameType.READ_OUTCOME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.format.BindingRecord;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.DecisionBody;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests of clients that send an idempotency key as their caller has spelled it. */
class KeySpellingTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              payments:
                fields: {card: string}
                primary_key: card
                state:
                  total: {type: int, default: 0}
                decisions:
                  add: {target: key, parameters: {amount: int}, update: {total: "state.total + params.amount"}}
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);

    @AutoClose
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @ParameterizedTest
    @CsvSource({"k, \"k\"", "\"k\", k", "a\\b, \"a\\\\b\""})
    void storesOneOutcomeForBothSpellings(String firstKey, String secondKey) {
        Answers.Outcome outcome = decide(firstKey, 5).outcome();
        assertThat(decide(secondKey, 5)).isEqualTo(new Answers.Decision(true, outcome));
        assertThatThrownBy(() -> decide(secondKey, 6)).hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);

        replica.takeCheckpoint();
        ByteReader found = replica.executeRead(READ_OUTCOME, Requests.encodeText(secondKey), NOW);
        assertThat(found.readBoolean()).isTrue();
        assertThat(Answers.readOutcome(found, requests.getStream())).isEqualTo(outcome);
    }

    /** After accepted data loss, a client may not find the binding that tells it the spelling of its outcome. */
    @ParameterizedTest
    @CsvSource({"k, c1", "k, c2", "\"k\", c1", "\"k\", c2"})
    void replaysTheMatchingOutcomeIfAnEarlierReleaseHasStoredBothSpellings(String key, String card) {
        Map<String, String> keysByCard = Map.of("c1", "k", "c2", "\"k\"");
        keysByCard.forEach((storedCard, storedKey) -> {
            PreparedWrite write =
                    replica.getState().prepareWrite(DECIDE, new ByteReader(encodeRequest(storedKey, storedCard, 5)));
            ByteWriter entry = TestReplica.beginEntry(NOW);
            write.writeCommand(new byte[write.getRecordKeys().length][], NOW, entry);
            replica.applyAsOwner(entry);
        });

        Answers.Decision retry = Answers.readDecision(
                replica.executeWrite(DECIDE, encodeRequest(key, card, 5), NOW), requests.getStream());

        ByteReader found = replica.executeRead(READ_OUTCOME, Requests.encodeText(keysByCard.get(card)), NOW);
        assertThat(found.readBoolean()).isTrue();
        assertThat(retry).isEqualTo(new Answers.Decision(true, Answers.readOutcome(found, requests.getStream())));
        assertThatThrownBy(() -> replica.executeWrite(DECIDE, encodeRequest(key, card, 6), NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
    }

    @Test
    void bindsNoNewQuotedKey() {
        assertThatThrownBy(() -> replica.executeWrite(BIND, encodeRequest("\"k\"", "c1", 5), NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
                .hasMessageContaining("quotes");
    }

    @Test
    void keepsAQuotedKeyThatAnEarlierReleaseHasBound() {
        bindQuotedKey();
        replica.executeWrite(BIND, encodeRequest("\"k\"", "c1", 5), NOW);
        assertThatThrownBy(() -> replica.executeWrite(BIND, encodeRequest("\"k\"", "c2", 5), NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
    }

    @Test
    void asksForTheLookupOfQuotedKeysOnlyInAClusterOfAnEarlierRelease() {
        SchemaSource text = SCHEMA.getSource().withoutCompiled();
        assertThat(SCHEMA.parseSuccessor(text, "next.yaml").mayHaveQuotedKeys()).isFalse();
        assertThat(Schema.parseHistory(List.of(text))
                        .parseSuccessor(text, "next.yaml")
                        .mayHaveQuotedKeys())
                .isTrue();
    }

    private void bindQuotedKey() {
        DecisionBody body = DecisionBody.decode(encodeRequest("\"k\"", "c1", 5));
        ByteWriter entry = TestReplica.beginEntry(NOW);
        int prefixOffset = CommandType.BIND.beginCommand(entry);
        entry.writeSizedBytes(body.createBindingKey());
        entry.writeBytes(BindingRecord.encodeValue(0, body.computeFingerprint()));
        SizePrefix.endContent(entry, prefixOffset);
        replica.applyAsOwner(entry);
    }

    private Answers.Decision decide(String idempotencyKey, int amount) {
        return Answers.readDecision(
                replica.executeWrite(DECIDE, encodeRequest(idempotencyKey, "c1", amount), NOW), requests.getStream());
    }

    private byte[] encodeRequest(String idempotencyKey, String card, int amount) {
        return requests.encodeDecision("add", idempotencyKey, card, null, Map.of("amount", amount));
    }
}
