package com.nivaro.velocity.processor;

import static com.nivaro.velocity.processor.RandomAggregates.KEY_FIELDS;
import static com.nivaro.velocity.processor.RandomAggregates.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Draws a schema of random functions, windows and filters on a primary, an optional and a composite or local key. It then
 * appends late events and events of equal time, updates them, takes checkpoints and restarts, across a change of
 * daylight-saving time, and compares every answer with {@link AggregateModel}.
 */
class AggregatePropertyTest {
    @Property(tries = 14, seed = "20270107", shrinking = ShrinkingMode.OFF)
    void matchesTheModel(@ForAll long seed) {
        new Scenario(seed, false).runScenario(400, 3);
    }

    @Property(tries = 8, seed = "20270110", shrinking = ShrinkingMode.OFF)
    void matchesTheModelWhileKeysOutgrowTheirRecords(@ForAll long seed) {
        new Scenario(seed, true).runScenario(5000, 150);
    }

    private static final class Scenario {
        private final Random random;
        private final int activationPercent;
        private final RandomAggregates choices;
        private final List<List<AggregateModel>> modelsByKey;
        private final Requests requests;
        private final TestReplica replica;
        private final List<Map<String, Object>> events = new ArrayList<>();
        private long clock = Instant.parse("2026-10-31T02:00:00Z").toEpochMilli();

        Scenario(long seed, boolean isDense) {
            random = new Random(seed);
            activationPercent = 40 * Math.floorMod(seed, 4);
            choices = new RandomAggregates(random, isDense);
            modelsByKey = KEY_FIELDS.stream()
                    .map(_ -> Stream.generate(choices::drawAggregate)
                            .limit(1 + random.nextInt(random.nextBoolean() ? 3 : 30))
                            .toList())
                    .toList();
            Object[] declarations = modelsByKey.stream()
                    .map(models -> IntStream.range(0, models.size())
                            .mapToObj(index ->
                                    "a%s: %s".formatted(index, models.get(index).toYaml()))
                            .collect(Collectors.joining(", ")))
                    .toArray();
            // With a local key, the exact counts and sums of the primary key are in its records too.
            String text = RandomAggregates.formatSchema(declarations)
                    .replace("composite_keys", Math.floorMod(seed, 3) == 0 ? "composite_keys" : "local_keys");
            requests = new Requests(Schema.parse(text, "model.yaml"), 0);
            replica = new TestReplica(requests.schema(), 0, 1, seed);
        }

        /** Time advances by about half an hour in one of {@code stepsPerJump} steps. Most runs reach feature level 3. */
        void runScenario(int stepCount, int stepsPerJump) {
            try (replica) {
                for (int step = 0; step < stepCount; step++) {
                    if (step == activationPercent * stepCount / 100) {
                        replica.activateThirdLevel(clock);
                    }
                    clock += random.nextInt(stepsPerJump) == 0
                            ? random.nextInt(60) * MINUTE + random.nextInt(3) - 1 + MINUTE
                            : choices.isDense() ? 1 : 0;
                    switch (events.isEmpty() ? -1 : random.nextInt(16)) {
                        case 0, 1 -> replica.advanceCheckpoint();
                        case 2, 3, 4 -> replica.getState().sweep();
                        case 5 -> restartRarely();
                        case 6 -> updateEvent(choices.pick(events), step);
                        case 7, 10 -> updateEvent(events.getLast(), step);
                        case 8, 9 -> checkKeys(choices.pick(events));
                        default -> appendEvent();
                    }
                }
            }
        }

        /** Most snapshot passes complete between two restarts, so that older inputs are discarded. */
        private void restartRarely() {
            if (random.nextInt(choices.isDense() ? 12 : 3) == 0) {
                replica.restartReplica(random.nextLong());
            }
        }

        private void appendEvent() {
            Map<String, Object> event = choices.drawFields();
            String id = Integer.toString(events.size());
            String card = "card" + random.nextInt(3);
            long time = clock - choices.pick(List.of(0L, 0L, -5L, 30 * MINUTE - 1, random.nextInt(2500) * MINUTE));
            byte[] body = requests.encodeAppend(id, card, time, event);
            boolean excludesCurrent = random.nextInt(4) == 0;
            body[1] |= (byte) (excludesCurrent ? RequestFlags.EXCLUDE_CURRENT : 0);
            event.putAll(Map.of("id", id, "card", card, "time", time, "declined", false));
            event.putIfAbsent("online", true);
            ByteReader answer = replica.executeWrite(FrameType.APPEND, body, clock);
            Position.read(answer, 0);
            assertThat(answer.readVarLong()).isEqualTo(clock);
            assertThat(answer.readBoolean()).isFalse();
            if (excludesCurrent) {
                checkValues(answer, 0, event, clock);
                events.add(event);
            } else {
                events.add(event);
                checkValues(answer, 0, event, clock);
            }
        }

        private void updateEvent(Map<String, Object> event, int step) {
            Map<String, Object> parameters = Map.of("declined", random.nextBoolean(), "score", choices.drawNumber());
            String card = String.valueOf(event.get("card"));
            byte[] body =
                    requests.encodeDecision("review", "k" + step, card, String.valueOf(event.get("id")), parameters);
            replica.executeWrite(FrameType.DECIDE, body, clock);
            event.putAll(parameters);
        }

        private void checkKeys(Map<String, Object> event) {
            PartitionState state = replica.getState();
            ByteWriter batch = new ByteWriter();
            long lastSequence = state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
            ByteWriter entry = TestReplica.beginEntry(clock);
            state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
            state.writeTrimCommand(new long[] {lastSequence}, entry);
            replica.applyEntry(entry, null);
            for (int keyIndex = 0; keyIndex < (event.containsKey("device") ? KEY_FIELDS.size() : 1); keyIndex++) {
                ByteWriter query =
                        new ByteWriter().writeVarLong(0).writeVarLong(keyIndex).writeByte(0);
                KEY_FIELDS.get(keyIndex).forEach(field -> Requests.writeText(query, String.valueOf(event.get(field))));
                long asOf = clock + (random.nextBoolean() ? 0 : random.nextLong(2100) * MINUTE);
                checkValues(
                        replica.executeRead(FrameType.READ_AGGREGATES, query.toByteArray(), asOf),
                        keyIndex,
                        event,
                        asOf);
            }
        }

        private void checkValues(ByteReader answer, int keyIndex, Map<String, Object> keyEvent, long asOf) {
            if (choices.isDense() && random.nextInt(20) > 0) {
                return;
            }
            List<Map<String, Object>> keyEvents = events.stream()
                    .filter(event -> KEY_FIELDS.get(keyIndex).stream()
                            .allMatch(field -> Objects.equals(event.get(field), keyEvent.get(field))))
                    .toList();
            assertThat(answer.readCount()).isEqualTo(modelsByKey.get(keyIndex).size());
            for (AggregateModel model : modelsByKey.get(keyIndex)) {
                assertThat(AggregateValues.read(answer))
                        .as(() -> "%s of %s".formatted(model.toYaml(), KEY_FIELDS.get(keyIndex)))
                        .isEqualTo(model.computeValue(keyEvents, asOf));
            }
        }
    }
}
