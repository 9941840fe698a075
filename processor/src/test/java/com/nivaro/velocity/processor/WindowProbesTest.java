package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    @ExpectedToFail(message = "digest after a complete pass over a masked wrong entry")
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
