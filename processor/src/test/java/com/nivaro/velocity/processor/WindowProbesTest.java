package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowProbesTest {
    private static final long NOW = 1_800_000_000_000L;

    /** Replaying a window chunk changes a table, and neither a record nor a window input that the digest covers. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "function: sum, field: amount, window: 5m, where: 'event.amount > 0'",
                "function: sum, field: amount, window: lifetime",
                "function: max, field: amount, window: 30d",
                "function: count_distinct, field: note, window: 1h",
                "function: last, field: note, window: 1h"
            })
    void digestsDifferOnlyOnceATableDiffers(String aggregate) {
        Schema schema = Schema.parse("""
                streams:
                  charges:
                    fields: {card: string, amount: int, note: string}
                    primary_key: card
                    aggregates: {card: {value: {%s}}}
                """.formatted(aggregate), "s.yaml");
        try (var owner = new PartitionState(schema, 0, 1, 1, null);
                var follower = new PartitionState(schema, 0, 1, 2, null);
                var unrelated = new PartitionState(schema, 0, 1, 3, null)) {
            appendEvent(List.of(owner, follower), 5);
            applyDigest(owner, follower);
            assertThat(follower.getDigest().getSampleValue())
                    .isEqualTo(owner.getDigest().getSampleValue());

            appendEvent(List.of(unrelated), 7);
            unrelated.beginCheckpoint().windowChunks().forEach(follower::replayWindowChunk);
            applyDigest(owner, follower);

            assertThat(follower.getDigest().getSampleValue())
                    .isNotEqualTo(owner.getDigest().getSampleValue());
        }
    }

    /** A copy counts as an independent replica once the digests agree after a complete pass of probes. */
    @Test
    void detectsAWrongEntryBehindALargerOlderMaximum() {
        Schema schema = Schema.parse("""
                streams:
                  charges:
                    fields: {card: string, amount: int, note: string}
                    primary_key: card
                    aggregates: {card: {largest: {function: max, field: amount, window: 120s}}}
                """, "s.yaml");
        try (var owner = new PartitionState(schema, 0, 1, 1, null);
                var follower = new PartitionState(schema, 0, 1, 2, null);
                var unrelated = new PartitionState(schema, 0, 1, 3, null)) {
            appendEvent(List.of(owner, follower), 500, NOW - 60_000);
            appendEvent(List.of(owner, follower), 5);
            appendEvent(List.of(unrelated), 7);
            unrelated.beginCheckpoint().windowChunks().forEach(owner::replayWindowChunk);

            applyDigest(owner, follower);
            applyDigest(owner, follower);

            assertThat(owner.getDigest().hasSampledAllWindows()).isTrue();
            assertThat(owner.getDigest().getSampleValue())
                    .as("digest after a complete pass over a masked wrong entry")
                    .isNotEqualTo(follower.getDigest().getSampleValue());
        }
    }

    /** The replicas have loaded one event with another amount and note, or another time, and have equal results. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            function: sum, field: amount, window: 5m, where: event.amount > 0 | 5 | 1
            function: sum, field: amount, window: 30d, resolution: 1s         | 5 | 1
            function: count_distinct, field: note, window: 1h                 | 5 | 1
            function: count_distinct, field: note, window: lifetime           | 7 | 0
            function: first, field: note, window: 120s                        | 7 | 0
            function: last, field: note, window: lifetime                     | 5 | 1
            """)
    void detectsAWrongEntryThatOnlyALaterResultShows(String aggregate, int ownerAmount, long ownerAgeMillis) {
        Schema schema = createSchema(aggregate, "");
        try (var owner = new PartitionState(schema, 0, 1, 1, null);
                var follower = new PartitionState(schema, 0, 1, 2, null)) {
            appendEvent(List.of(owner, follower), 500, NOW - 60_000);
            loadWindowInput(owner, ownerAmount, NOW - ownerAgeMillis);
            loadWindowInput(follower, 5, NOW);

            assertDigestsDifferAfterAPass(owner, follower);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum", "max"})
    void detectsAWrongExpiredEntryThatALateGuardedAppendWouldRead(String function) {
        Schema schema = createSchema(
                "function: %s, field: amount, window: 120s, where: event.amount > 0".formatted(function),
                "decisions: {check: {target: append, require: [{condition: aggregates.value < 9, reason: high}]}}");
        try (var owner = new PartitionState(schema, 0, 1, 1, null);
                var follower = new PartitionState(schema, 0, 1, 2, null)) {
            ByteWriter activation = new ByteWriter().writeLong(NOW);
            EvaluationRules.writeActivation(activation);
            for (PartitionState state : List.of(owner, follower)) {
                state.applyEntry(1, activation.toByteArray(), 0, null);
                loadWindowInput(state, state.equals(owner) ? 7 : 5, NOW);
                state.applyEntry(1, new ByteWriter().writeLong(NOW + 150_000).toByteArray(), 0, null);
            }

            assertDigestsDifferAfterAPass(owner, follower);
        }
    }

    @Test
    void dividesTheEntriesOfALargeKeyAmongDigestCommands() {
        Schema schema = createSchema("function: max, field: amount, window: 120s", "");
        try (var owner = new PartitionState(schema, 0, 1, 1, null);
                var follower = new PartitionState(schema, 0, 1, 2, null)) {
            for (int ageMillis = 70_000; ageMillis > 0; ageMillis--) {
                appendEvent(List.of(owner, follower), 10 + ageMillis, NOW - ageMillis);
            }
            loadWindowInput(owner, 7, NOW);

            applyDigest(owner, follower);
            applyDigest(owner, follower);
            assertThat(owner.getDigest().hasSampledAllWindows()).isFalse();
            assertThat(owner.getDigest().getSampleValue())
                    .isEqualTo(follower.getDigest().getSampleValue());

            assertDigestsDifferAfterAPass(owner, follower);
        }
    }

    @Test
    void completesAPassOfAFollowerOnlyIfNoBatchWasLost() {
        Schema schema = createSchema("function: first, field: amount, window: 120s", "");
        try (var owner = new PartitionState(schema, 0, 1, 1, null);
                var follower = new PartitionState(schema, 0, 1, 2, null)) {
            for (int ageMillis = 0; ageMillis < 40_000; ageMillis++) {
                appendEvent(List.of(follower), 5, NOW - ageMillis);
            }
            follower.getDigest().encodeProbes();

            for (boolean isComplete : List.of(false, false, true)) {
                owner.getDigest().addPeerProbes(2, follower.getDigest().encodeProbes());
                applyDigest(owner, follower);
                assertThat(owner.getDigest().hasSampledAllWindows(List.of(2))).isEqualTo(isComplete);
            }
        }
    }

    @Test
    void completesNoPassWhileATableIsSkippedAfterLogTimeWasSetBack() {
        Schema schema = Schema.parse("""
                streams:
                  charges:
                    fields: {card: string, amount: int, note: string}
                    primary_key: card
                    aggregates: {card: {total: {function: sum, field: amount, window: lifetime}}}
                """, "s.yaml");
        try (var owner = new PartitionState(schema, 0, 1, 1, null);
                var follower = new PartitionState(schema, 0, 1, 2, null);
                var unrelated = new PartitionState(schema, 0, 1, 3, null)) {
            List<PartitionState> replicas = List.of(owner, follower);
            appendEvent(replicas, 5);
            appendEvent(List.of(unrelated), 7);
            unrelated.beginCheckpoint().windowChunks().forEach(owner::replayWindowChunk);
            ByteWriter step = new ByteWriter().writeLong(NOW - 60_000);
            owner.getTimeSteps().writeCommand(NOW - 60_000, step);
            replicas.forEach(state -> state.applyEntry(1, step.toByteArray(), 0, null));

            for (long time = NOW; time <= NOW + 3 * 3_600_000; time += 600_000) {
                ByteWriter entry = new ByteWriter().writeLong(time);
                owner.writeDigestCommand(entry);
                replicas.forEach(state -> state.applyEntry(1, entry.toByteArray(), 0, null));

                boolean isUndetected = owner.getDigest().getSampleValue()
                        == follower.getDigest().getSampleValue();
                assertThat(isUndetected && follower.getDigest().hasSampledAllWindows())
                        .as("a complete pass has missed the wrong total")
                        .isFalse();
            }
            assertThat(follower.getDigest().hasSampledAllWindows()).isTrue();
        }
    }

    /** The first batch ends inside the key, and the restarted replica has never held the entries that have expired. */
    @Test
    void discardsTheRemainderOfAKeyAfterLogTimeWasSetBack() {
        Schema schema = createSchema("function: max, field: amount, window: 120s", "");
        try (var owner = new PartitionState(schema, 0, 1, 1, null)) {
            for (int ageMillis = 40_000; ageMillis > 0; ageMillis--) {
                appendEvent(List.of(owner), 10 + ageMillis, NOW - ageMillis);
            }
            owner.getDigest().encodeProbes();
            owner.applyEntry(1, new ByteWriter().writeLong(NOW + 120_000).toByteArray(), 0, null);
            try (var restarted =
                    new PartitionState(schema, 0, 1, 2, owner.beginCheckpoint().encodeMetadata())) {
                ByteWriter step = new ByteWriter().writeLong(NOW);
                owner.getTimeSteps().writeCommand(NOW, step);
                List.of(owner, restarted).forEach(state -> state.applyEntry(1, step.toByteArray(), 0, null));

                applyDigest(owner, restarted);

                assertThat(owner.getDigest().getSampleValue())
                        .isEqualTo(restarted.getDigest().getSampleValue());
            }
        }
    }

    private static Schema createSchema(String aggregate, String decisions) {
        return Schema.parse("""
                streams:
                  charges:
                    fields: {card: string, amount: int, note: string}
                    primary_key: card
                    aggregates: {card: {value: {%s}}}
                    %s
                """.formatted(aggregate, decisions), "s.yaml");
    }

    /** Adds an event to the tables of {@code state}, as a checkpoint does, and not to its digest. */
    private static void loadWindowInput(PartitionState state, int amount, long eventTime) {
        try (var unrelated = new PartitionState(state.getSchema(), 0, 1, 3, null)) {
            appendEvent(List.of(unrelated), amount, eventTime);
            unrelated.beginCheckpoint().windowChunks().forEach(state::replayWindowChunk);
        }
    }

    private static void assertDigestsDifferAfterAPass(PartitionState owner, PartitionState follower) {
        applyDigest(owner, follower);
        applyDigest(owner, follower);
        assertThat(owner.getDigest().hasSampledAllWindows()).isTrue();
        assertThat(owner.getDigest().getSampleValue())
                .isNotEqualTo(follower.getDigest().getSampleValue());
    }

    private static void appendEvent(List<PartitionState> states, int amount) {
        appendEvent(states, amount, NOW);
    }

    private static void appendEvent(List<PartitionState> states, int amount, long eventTime) {
        PartitionState first = states.getFirst();
        byte[] body = new Requests(first.getSchema(), 0)
                .encodeAppend("e", "c", eventTime, Map.of("amount", amount, "note", "a note of the amount " + amount));
        ByteWriter entry = new ByteWriter().writeLong(NOW);
        first.prepareWrite(FrameType.APPEND, new ByteReader(body)).writeCommand(new byte[1][], NOW, entry);
        states.forEach(state -> state.applyEntry(1, entry.toByteArray(), 0, null));
    }

    private static void applyDigest(PartitionState owner, PartitionState follower) {
        ByteWriter entry = new ByteWriter().writeLong(NOW);
        owner.getDigest().setWritesProbes(true);
        owner.writeDigestCommand(entry);
        List.of(owner, follower).forEach(state -> state.applyEntry(1, entry.toByteArray(), 0, null));
    }
}
