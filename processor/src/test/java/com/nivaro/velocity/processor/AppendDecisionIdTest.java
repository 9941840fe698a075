package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A stream that a backup lacks can get another stream id when it is added again, but keeps its decision ids. */
class AppendDecisionIdTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final Schema FIRST = Schema.parse(createText("charges"), "1.yaml");

    @Test
    void keepsTheIdsOfAStreamThatIsAddedAgainAfterAnother() {
        Schema original = addStreams(addStreams(FIRST, "charges", "payouts"), "charges", "deposits", "payouts");
        Schema restored = addStreams(FIRST, "charges", "deposits", "payouts");

        assertThat(authorize(restored, 2)).as("payouts").isEqualTo(authorize(original, 1));
        assertThat(authorize(restored, 1)).as("deposits").isEqualTo(authorize(original, 2));
        assertThat(authorize(restored, 1)).isNotEqualTo(authorize(restored, 2));
    }

    @Test
    void keepsTheIdsOfANumberedStreamWhenLaterOnesAreNamed() {
        Schema numbered = addStreams(FIRST, new SuccessorRules(false, true), "charges", "payouts");
        Schema original = addStreams(
                addStreams(numbered, "charges", "payouts", "fees"), "charges", "deposits", "payouts", "fees");
        Schema restored = addStreams(numbered, "charges", "deposits", "payouts", "fees");

        assertThat(authorize(restored, 1))
                .as("payouts")
                .isEqualTo(authorize(numbered, 1))
                .isEqualTo(authorize(original, 1));
        assertThat(authorize(restored, 3)).as("fees").isEqualTo(authorize(original, 2));
    }

    /** Returns the decision id, which the answer, a retry and the feed agree on. */
    private static String authorize(Schema schema, int streamId) {
        Requests requests = new Requests(schema, streamId);
        byte[] body = requests.encodeGuardedAppend("e1", "c1", NOW, Map.of(), "authorize", Map.of());
        try (TestReplica replica = new TestReplica(FIRST, 0, 1, 1)) {
            replica.applySchema(schema, NOW);
            Supplier<String> append = () -> Answers.readGuardedAppend(
                            replica.executeWrite(FrameType.APPEND, body, NOW), requests.getStream())
                    .decision()
                    .outcome()
                    .decisionId();
            String decisionId = append.get();
            replica.takeCheckpoint();
            replica.restartReplica(2);
            assertThat(append.get()).isEqualTo(decisionId);
            assertThat(replica.executeRead(FrameType.READ_OUTCOME_FEED, requests.encodeFeedRead(0, 1), NOW)
                            .readList(reader -> Answers.readOutcome(reader, requests.getStream())
                                    .decisionId()))
                    .containsExactly(decisionId);
            return decisionId;
        }
    }

    private static Schema addStreams(Schema previous, String... names) {
        return addStreams(previous, SuccessorRules.DEFAULTS, names);
    }

    private static Schema addStreams(Schema previous, SuccessorRules rules, String... names) {
        return FIRST.resolveSuccessor(
                previous.parseSuccessor(new SchemaSource(createText(names), false), "next.yaml", rules)
                        .getSource());
    }

    private static String createText(String... names) {
        return Stream.of(names)
                .map(name ->
                        "  %s: {fields: {card: string}, primary_key: card, decisions: {authorize: {target: append}}}\n"
                                .formatted(name))
                .collect(Collectors.joining("", "streams:\n", ""));
    }
}
