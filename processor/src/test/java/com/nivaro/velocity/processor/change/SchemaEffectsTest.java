package com.nivaro.velocity.processor.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.Requests;
import com.nivaro.velocity.processor.TestReplica;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which changes of a stream with a retention of 2 h are harmful, given what it stores. */
class SchemaEffectsTest {
    private static final long TIME = 100_000_000;
    private static final String TEMPLATE = """
            streams:
              charges:
                retention: 2h
                fields: {card: string, amount: int}
                primary_key: card
                aggregates: {card: {spend: {function: sum, field: amount, window: %s}}}
            """;

    /** {@code ageMinutes} is that of the only event, or negative if there is none. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lifetime           | 1h       | true  | 1   | AGGREGATE_LOSS
            3h                 | 1h       | true  | 1   | AGGREGATE_LOSS
            2h, resolution: 1m | 1h       | true  | 1   | AGGREGATE_LOSS
            2h                 | 1h       | false | 999 | NONE
            3h                 | 180m     | false | 999 | NONE
            lifetime           | 1h       | false | -1  | NONE
            1h                 | 3h       | false | 999 | NONE
            1h                 | lifetime | true  | 999 | INCOMPLETE_AGGREGATES
            1h                 | lifetime | false | 1   | INCOMPLETE_AGGREGATES
            1h                 | lifetime | true  | 1   | NONE
            1h                 | lifetime | false | -1  | NONE
            """)
    void namesTheRisk(String oldWindow, String newWindow, boolean backfills, long ageMinutes, String expectedRisk) {
        SchemaEffects effects = describeEffects(oldWindow, newWindow, backfills, ageMinutes);

        assertThat(effects.getEffects().stream()
                        .map(SchemaEffects.Effect::risk)
                        .filter(Objects::nonNull)
                        .map(SchemaRisk::name))
                .containsExactlyElementsOf(expectedRisk.equals("NONE") ? List.of() : List.of(expectedRisk));
    }

    /** The retention has deleted an event, up to a time 2 h before it is replaced by {@code retention}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''             | lifetime | 1h       | AGGREGATE_LOSS
            ''             | 5h       | 1h       | AGGREGATE_LOSS
            'retention: 9h'| 5h       | 1h       | AGGREGATE_LOSS
            ''             | 2h       | 1h       | NONE
            'retention: 9h'| 2h       | 1h       | NONE
            ''             | 1h       | lifetime | INCOMPLETE_AGGREGATES
            """)
    void namesTheRiskOfEventsThatAnEarlierRetentionHasDeleted(
            String retention, String oldWindow, String newWindow, String expectedRisk) {
        String template = TEMPLATE.replace("retention: 2h", retention);
        Schema first = Schema.parse(TEMPLATE.formatted(oldWindow), "first.yaml");
        Schema before = first.parseSuccessor(new SchemaSource(template.formatted(oldWindow), false), "old.yaml");
        Schema after = before.parseSuccessor(new SchemaSource(template.formatted(newWindow), true), "new.yaml");
        try (TestReplica replica = new TestReplica(first, 0, 1, 1)) {
            replica.executeWrite(
                    FrameType.APPEND, new Requests(first, 0).encodeAppend("e", "c", TIME, Map.of("amount", 1)), TIME);
            long asOf = TIME + 3 * 3_600_000;
            ByteWriter entry = TestReplica.beginEntry(asOf);
            replica.getState().writeSchemaCommand(before, entry);
            replica.applyEntry(entry, null);
            SchemaProgress progress =
                    SchemaProgress.read(replica.executeRead(FrameType.READ_SCHEMA_PROGRESS, new byte[0], asOf));

            assertThat(new SchemaEffects(before, after, Set.of(), List.of(progress))
                            .getEffects().stream()
                                    .map(SchemaEffects.Effect::risk)
                                    .filter(Objects::nonNull)
                                    .map(SchemaRisk::name))
                    .containsExactlyElementsOf(expectedRisk.equals("NONE") ? List.of() : List.of(expectedRisk));
        }
    }

    @Test
    void allowsALifetimeAggregateUntilAnEventHasExpired() {
        describeEffects("1h", "lifetime", true, 119).requireAllowed();
        assertThatThrownBy(describeEffects("1h", "lifetime", true, 120)::requireAllowed)
                .hasMessageContaining("can never be complete");
    }

    @ParameterizedTest
    @CsvSource({"total", "renamed", "other"})
    void refusesToAwaitAnIncompleteLifetimeAggregateUnderANewName(String servingName) {
        Schema first = Schema.parse(TEMPLATE.formatted("1h"), "1.yaml");
        String text = TEMPLATE.formatted("lifetime");
        Schema before = first.parseSuccessor(new SchemaSource(text.replace("spend", "total"), false), "2.yaml")
                .parseSuccessor(new SchemaSource(text.replace("spend", servingName), false), "3.yaml");
        String renamedText = text.replace("spend", "renamed")
                + "    decisions: {check: {target: key, require: [{condition: aggregates.renamed < 9, reason: high}]}}";
        Schema after = before.parseSuccessor(new SchemaSource(renamedText, false), "4.yaml");
        try (TestReplica replica = new TestReplica(first, 0, 1, 1)) {
            byte[] body = new Requests(first, 0).encodeAppend("e", "c", TIME, Map.of("amount", 1));
            replica.executeWrite(FrameType.APPEND, body, TIME);
            ByteWriter entry = TestReplica.beginEntry(TIME);
            replica.getState().writeSchemaCommand(before, entry);
            replica.applyEntry(entry, null);
            SchemaProgress progress =
                    SchemaProgress.read(replica.executeRead(FrameType.READ_SCHEMA_PROGRESS, new byte[0], TIME));

            assertThatThrownBy(new SchemaEffects(before, after, Set.of(), List.of(progress))::requireAllowed)
                    .hasMessageContaining("pending for ever");
        }
    }

    @Test
    void refusesAggregatesThatExceedTheFreeMemory() {
        SchemaEffects effects = describeEffects("1h", "2h", true, 1);
        effects.checkMemory(2048, 2048);
        effects.requireAllowed();

        effects.checkMemory(4096, 2048);
        assertThatThrownBy(effects::requireAllowed)
                .hasMessageContainingAll("4 KiB", "2 KiB", "--allow-memory-shortage");
    }

    /** A pending version redefines the complete {@code total}, and adds {@code most}. Its replacement reads one of them. */
    @ParameterizedTest
    @CsvSource({"total, false", "most, true"})
    void distinguishesAServedAggregateFromThoseOfAPendingVersion(String readName, boolean isRefused) {
        String text = TEMPLATE.formatted("1h");
        String addedText = text.replace("{spend:", "{total: {function: count, window: lifetime}, spend:");
        String extendedText =
                addedText.replace("{total:", "{most: {function: max, field: amount, window: lifetime}, total:");
        Schema first = Schema.parse(text, "1.yaml");
        Schema added = first.parseSuccessor(new SchemaSource(addedText, true), "2.yaml");
        Schema pending = added.parseSuccessor(
                new SchemaSource(extendedText.replace("function: count", "function: sum, field: amount"), false),
                "3.yaml");
        String decision =
                "    decisions: {check: {target: key, require: [{condition: aggregates.%s < 9, reason: high}]}}"
                        .formatted(readName);
        Schema replacement = pending.parseSuccessor(new SchemaSource(extendedText + decision, false), "4.yaml");
        try (TestReplica replica = new TestReplica(first, 0, 1, 1)) {
            replica.executeWrite(
                    FrameType.APPEND, new Requests(first, 0).encodeAppend("e", "c", TIME, Map.of("amount", 1)), TIME);
            replica.applySchema(added, TIME);
            replica.completeBackfill(TIME);
            replica.applySchema(pending, TIME);
            SchemaProgress progress =
                    SchemaProgress.read(replica.executeRead(FrameType.READ_SCHEMA_PROGRESS, new byte[0], TIME));

            assertThat(new SchemaEffects(pending, replacement, Set.of(), List.of(progress)).getEffects())
                    .filteredOn(effect -> effect.risk() == SchemaRisk.INCOMPLETE_AGGREGATES)
                    .hasSize(isRefused ? 1 : 0);
        }
    }

    /** The merchant always has a count of {@code window}. A card was erased {@code ageMinutes} ago, unless that is negative. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            merchant | lifetime | sum | count | 999 | AGGREGATE_LOSS        | its window may cover erased events
            merchant | 1h       | max | count | 30  | AGGREGATE_LOSS        | its window may cover erased events
            merchant | 1h       | sum | count | 61  | NONE                  | a backfill can restore them
            merchant | lifetime | sum | count | -1  | NONE                  | a backfill can restore them
            card     | lifetime | sum | count | 1   | NONE                  | a backfill can restore them
            merchant | lifetime | count | sum | 999 | INCOMPLETE_AGGREGATES | can never be complete
            merchant | 1h       | count | sum | 30  | NONE                  | its window has passed the last erasure
            merchant | lifetime | count | max | 30  | NONE                  | until the backfill ends
            merchant | lifetime | count | sum | -1  | NONE                  | until the backfill ends
            """)
    void namesTheRiskAfterAnErasure(
            String key,
            String window,
            String oldFunction,
            String newFunction,
            long ageMinutes,
            String expectedRisk,
            String expectedText) {
        UnaryOperator<String> formatSchema =
                function -> """
                streams:
                  charges:
                    fields: {card: string, merchant: string, amount: int}
                    primary_key: card
                    aggregates: {%s: {events: {function: count, window: %s}, %s: {function: %3$s, window: %2$s%s}}}
                """.formatted(key, window, function, function.equals("count") ? "" : ", field: amount");
        Schema before = Schema.parse(formatSchema.apply(oldFunction), "old.yaml");
        Schema after = before.parseSuccessor(new SchemaSource(formatSchema.apply(newFunction), true), "new.yaml");
        try (TestReplica replica = new TestReplica(before, 0, 1, 1)) {
            replica.executeWrite(
                    FrameType.APPEND,
                    new Requests(before, 0).encodeAppend("e", "c", TIME, Map.of("merchant", "m", "amount", 1)),
                    TIME);
            if (ageMinutes >= 0) {
                replica.executeWrite(
                        FrameType.ERASE,
                        new ByteWriter()
                                .writeVarLong(0)
                                .writeBytes(Requests.encodeText("c"))
                                .toByteArray(),
                        TIME);
            }
            SchemaProgress progress = SchemaProgress.read(replica.executeRead(
                    FrameType.READ_SCHEMA_PROGRESS, new byte[0], TIME + Math.max(0, ageMinutes) * 60_000));

            assertThat(new SchemaEffects(before, after, Set.of(), List.of(progress)).getEffects())
                    .singleElement()
                    .satisfies(effect -> {
                        assertThat(effect.risk())
                                .isEqualTo(expectedRisk.equals("NONE") ? null : SchemaRisk.valueOf(expectedRisk));
                        assertThat(effect.description()).contains(expectedText);
                    });
        }
    }

    private static SchemaEffects describeEffects(
            String oldWindow, String newWindow, boolean backfills, long ageMinutes) {
        Schema before = Schema.parse(TEMPLATE.formatted(oldWindow), "old.yaml");
        Schema after = before.parseSuccessor(new SchemaSource(TEMPLATE.formatted(newWindow), backfills), "new.yaml");
        try (TestReplica replica = new TestReplica(before, 0, 1, 1)) {
            if (ageMinutes >= 0) {
                byte[] body = new Requests(before, 0).encodeAppend("e", "c", TIME, Map.of("amount", 1));
                replica.executeWrite(FrameType.APPEND, body, TIME);
            }
            long asOf = TIME + Math.max(0, ageMinutes) * 60_000;
            replica.applyEntry(TestReplica.beginEntry(asOf), null);
            SchemaProgress progress =
                    SchemaProgress.read(replica.executeRead(FrameType.READ_SCHEMA_PROGRESS, new byte[0], asOf));
            return new SchemaEffects(before, after, Set.of(), List.of(progress));
        }
    }
}
