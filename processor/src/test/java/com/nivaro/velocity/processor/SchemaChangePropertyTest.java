package com.nivaro.velocity.processor;

import static com.nivaro.velocity.processor.RandomAggregates.KEY_FIELDS;
import static com.nivaro.velocity.processor.RandomAggregates.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.aggregate.WindowShortenings;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.delta.DeltaBatchHeader;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.SuccessorRules;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Adds, replaces and drops random aggregates and keys on two partitions that apply each revision at different times or skip it. Versions
 * are pending or as release 0.1.0 stored them, and may be replaced before their switch. It
 * appends late events, updates them, backfills in steps, takes checkpoints and restarts. Every value that is not marked
 * incomplete must equal {@link AggregateModel}, and after a last backfill none is marked.
 */
class SchemaChangePropertyTest {
    private static final int PARTITION_COUNT = 2;

    /** Makes a batch of a backfill end after a few events. */
    private static final String PADDING = "p".repeat(15_000);

    @Property(tries = 10, seed = "20270108", shrinking = ShrinkingMode.OFF)
    void completeValuesMatchTheModel(@ForAll long seed) {
        runScenario(new Scenario(seed, false));
    }

    @Property(tries = 10, seed = "20270110", shrinking = ShrinkingMode.OFF)
    void windowsThatAreShortenedInPlaceMatchTheModel(@ForAll long seed) {
        runScenario(new Scenario(seed, true));
    }

    private static void runScenario(Scenario scenario) {
        try {
            scenario.runScenario();
        } finally {
            scenario.replicas.forEach(TestReplica::close);
        }
    }

    /** {@code models} has the aggregates by name, for each of {@link RandomAggregates#KEY_FIELDS}. */
    private record Version(Schema schema, List<Map<String, AggregateModel>> models) {}

    private static final class Scenario {
        private static final List<String> KEY_NAMES = List.of("card", "device", "card_device");

        private final Random random;
        private final boolean shortensWindows;
        private final int activationStep;
        private final RandomAggregates choices;
        private final List<Version> versions = new ArrayList<>();
        private final List<TestReplica> replicas = new ArrayList<>();
        private final Map<Integer, BackfillBatch> scannedBatches = new HashMap<>();
        private final List<Map<String, Object>> events = new ArrayList<>();
        private final List<byte[]> appendBodies = new ArrayList<>();
        private long clock = Instant.parse("2026-10-31T02:00:00Z").toEpochMilli();

        Scenario(long seed, boolean shortensWindows) {
            this.shortensWindows = shortensWindows;
            random = new Random(seed);
            choices = new RandomAggregates(random, Math.floorMod(seed, 3) == 0);
            activationStep = 250 * Math.floorMod(seed, 4);
            addVersion(false, false);
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                replicas.add(new TestReplica(versions.getFirst().schema(), partition, PARTITION_COUNT, seed));
            }
        }

        void runScenario() {
            for (int step = 0; step < 600; step++) {
                if (step == activationStep) {
                    replicas.forEach(replica -> replica.activateThirdLevel(clock));
                }
                clock += random.nextInt(8) == 0 ? random.nextInt(60) * MINUTE : 0;
                int partition = random.nextInt(PARTITION_COUNT);
                switch (events.isEmpty() ? -1 : step % 90 == 0 ? 0 : 1 + random.nextInt(24)) {
                    case 0 -> addVersion(random.nextInt(3) > 0, false);
                    case 1, 2 -> applyNextVersion(partition);
                    case 3 -> replicas.get(partition).advanceCheckpoint();
                    case 4, 5 -> replicas.get(partition).getState().sweep();
                    case 6 -> restartRarely(partition);
                    case 7, 8, 9, 10 -> updateEvent(choices.pick(events), step);
                    case 11, 12, 13, 14, 15 -> advanceBackfill(partition);
                    case 16, 17 -> checkKeys(choices.pick(events));
                    case 18 -> repeatAppend(random.nextInt(events.size()));
                    default -> appendEvent();
                }
            }
            addVersion(true, true);
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                versions.forEach(_ -> IntStream.range(0, PARTITION_COUNT).forEach(this::applyNextVersion));
                replicas.get(partition).completeBackfill(clock);
            }
            assertThat(events.stream().mapToInt(this::checkKeys).sum())
                    .as("incomplete values")
                    .isZero();
        }

        private void addVersion(boolean backfills, boolean isLast) {
            List<Map<String, AggregateModel>> models = new ArrayList<>();
            boolean onlyShortens = shortensWindows && !versions.isEmpty() && random.nextInt(3) > 0;
            for (int key = 0; key < KEY_NAMES.size(); key++) {
                Map<String, AggregateModel> byName = new TreeMap<>(
                        versions.isEmpty()
                                ? Map.of()
                                : versions.getLast().models().get(key));
                if (onlyShortens) {
                    byName.replaceAll((_, model) ->
                            random.nextInt(4) == 0 ? model : model.shortenWindow(random.nextDouble(0.5, 1)));
                    models.add(byName);
                    continue;
                }
                byName.keySet().removeIf(_ -> random.nextInt(5) == 0);
                for (int count = 1 + random.nextInt(5); count > 0; count--) {
                    // An aggregate of an earlier version can return, also under another name.
                    List<AggregateModel> earlier = versions.isEmpty()
                            ? List.of()
                            : List.copyOf(
                                    choices.pick(versions).models().get(key).values());
                    byName.put(
                            "a" + random.nextInt(12),
                            earlier.isEmpty() || random.nextInt(4) > 0
                                    ? choices.drawAggregate()
                                    : choices.pick(earlier));
                }
                models.add(key == 1 && random.nextInt(4) == 0 ? Map.of() : byName);
            }
            String text = RandomAggregates.formatSchema(
                            models.stream().map(this::formatAggregates).toArray())
                    .replace("device: {}, ", "")
                    .replace("amount: int\n", "amount: int\n      padding: {type: string, optional: true}\n");
            if (versions.isEmpty()) {
                versions.add(new Version(Schema.parse(text, "model.yaml"), models));
                return;
            }
            Version previous = versions.getLast();
            SchemaSource source = new SchemaSource(text, backfills);
            Schema next = versions.size() == 1 && random.nextBoolean()
                    ? previous.schema().resolveSuccessor(source)
                    : previous.schema()
                            .parseSuccessor(
                                    source,
                                    "model.yaml",
                                    SuccessorRules.DEFAULTS.withShortenings(WindowShortenings::new));
            versions.add(new Version(next, next.isPending() ? previous.models() : models));
            if (next.isPending() && (isLast || random.nextInt(4) > 0)) {
                versions.add(new Version(next.completeSwitch(), models));
            }
        }

        private String formatAggregates(Map<String, AggregateModel> models) {
            List<String> declarations = new ArrayList<>();
            models.forEach((name, model) -> declarations.add(name + ": " + model.toYaml()));
            Collections.shuffle(declarations, random);
            return String.join(", ", declarations);
        }

        private Version getVersion(int partition) {
            return versions.get(
                    (int) replicas.get(partition).getState().getSchema().getRevision() - 1);
        }

        private void applyNextVersion(int partition) {
            int index = versions.indexOf(getVersion(partition)) + 1;
            if (index < versions.size()) {
                index = random.nextInt(3) == 0 ? random.nextInt(index, versions.size()) : index;
                replicas.get(partition).applySchema(versions.get(index).schema(), clock);
                scannedBatches.remove(partition);
                if (replicas.get(partition).getState().findBackfillBatch() != null) {
                    replicas.get(partition).takeCheckpoint();
                }
            }
        }

        /** Events are updated between the scan of a batch and its command, which is sometimes logged twice. */
        private void advanceBackfill(int partition) {
            TestReplica replica = replicas.get(partition);
            BackfillBatch batch = scannedBatches.get(partition);
            if (batch != null) {
                replica.applyWrite(batch, clock);
                scannedBatches.compute(partition, (_, logged) -> random.nextInt(8) == 0 ? logged : null);
            } else if ((batch = replica.getState().findBackfillBatch()) != null) {
                replica.scanRecords(batch);
                scannedBatches.put(partition, batch);
            }
        }

        private void restartRarely(int partition) {
            if (random.nextInt(3) == 0) {
                replicas.get(partition).restartReplica(random.nextLong());
                scannedBatches.remove(partition);
            }
        }

        /** Times are distinct, because a backfill does not know the order of events with equal times. */
        private void appendEvent() {
            Map<String, Object> event = choices.drawFields();
            event.put("padding", PADDING);
            String id = Integer.toString(events.size());
            String card = "card" + random.nextInt(4);
            long time = clock + events.size() - choices.pick(List.of(0L, 30 * MINUTE, random.nextInt(2500) * MINUTE));
            appendBodies.add(new Requests(versions.getFirst().schema(), 0).encodeAppend(id, card, time, event));
            event.putAll(Map.of("id", id, "card", card, "time", time, "declined", false));
            event.putIfAbsent("online", true);
            events.add(event);
            assertThat(sendAppend(events.size() - 1).original()).isNull();
        }

        private void repeatAppend(int index) {
            assertThat(sendAppend(index).original()).isNotNull();
        }

        private Answers.Append sendAppend(int index) {
            int partition = findPartition(0, events.get(index));
            Answers.Append answer = Answers.readAppend(
                    replicas.get(partition).executeWrite(FrameType.APPEND, appendBodies.get(index), clock));
            checkValues(answer.aggregates(), partition, 0, events.get(index), clock);
            return answer;
        }

        private void updateEvent(Map<String, Object> event, int step) {
            Map<String, Object> parameters = Map.of("declined", random.nextBoolean(), "score", choices.drawNumber());
            byte[] body = new Requests(versions.getFirst().schema(), 0)
                    .encodeDecision(
                            "review",
                            "k" + step,
                            String.valueOf(event.get("card")),
                            String.valueOf(event.get("id")),
                            parameters);
            replicas.get(findPartition(0, event)).executeWrite(FrameType.DECIDE, body, clock);
            event.putAll(parameters);
        }

        /** Returns false if a source has deltas that wait for the destination's schema, as a current read would. */
        private boolean tryDeliverDeltas(int destination) {
            PartitionState state = replicas.get(destination).getState();
            for (int source = 0; source < PARTITION_COUNT; source++) {
                ByteWriter batch = new ByteWriter();
                replicas.get(source)
                        .getState()
                        .writeDeltaBatch(destination, state.getDeliveredSequence(source), Integer.MAX_VALUE, batch);
                if (DeltaBatchHeader.read(new ByteReader(batch.toByteArray())).schemaVersion()
                        > state.getSchema().getRevision()) {
                    return false;
                }
                ByteWriter entry = TestReplica.beginEntry(clock);
                state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
                replicas.get(destination).applyEntry(entry, null);
            }
            return true;
        }

        /** Returns the number of incomplete values. */
        private int checkKeys(Map<String, Object> event) {
            int incompleteCount = 0;
            for (int key = 0; key < (event.containsKey("device") ? KEY_NAMES.size() : 1); key++) {
                int partition = findPartition(key, event);
                if (!getVersion(partition).models().get(key).isEmpty() && (key == 0 || tryDeliverDeltas(partition))) {
                    ByteWriter query = new ByteWriter()
                            .writeVarLong(0)
                            .writeVarLong(getDefinition(partition, key).index());
                    query.writeByte(0).writeBytes(encodeKey(key, event));
                    long asOf = clock + (random.nextBoolean() ? 0 : random.nextLong(2100) * MINUTE);
                    ByteReader answer =
                            replicas.get(partition).executeRead(FrameType.READ_AGGREGATES, query.toByteArray(), asOf);
                    incompleteCount += checkValues(Answers.readAggregates(answer), partition, key, event, asOf);
                }
            }
            return incompleteCount;
        }

        private int checkValues(List<Object> values, int partition, int key, Map<String, Object> keyEvent, long asOf) {
            List<Map<String, Object>> keyEvents = events.stream()
                    .filter(event -> KEY_FIELDS.get(key).stream()
                            .allMatch(field -> Objects.equals(event.get(field), keyEvent.get(field))))
                    .toList();
            List<String> names = getDefinition(partition, key).aggregateNames();
            assertThat(values).hasSameSizeAs(names);
            int incompleteCount = 0;
            for (int id = 0; id < names.size(); id++) {
                AggregateModel model = getVersion(partition).models().get(key).get(names.get(id));
                if (model == null) {
                    assertThat(values.get(id)).isEqualTo(new AggregateValues.Dropped());
                } else if (values.get(id) instanceof AggregateValues.Incomplete) {
                    incompleteCount++;
                } else {
                    assertThat(values.get(id))
                            .as(() -> model.toYaml() + " of " + KEY_NAMES.get(key))
                            .isEqualTo(model.computeValue(keyEvents, asOf));
                }
            }
            return incompleteCount;
        }

        private KeyDefinition getDefinition(int partition, int key) {
            return getVersion(partition).schema().getStreams().getFirst().keys().stream()
                    .filter(definition -> definition.name().equals(KEY_NAMES.get(key)))
                    .findFirst()
                    .orElseThrow();
        }

        private static byte[] encodeKey(int key, Map<String, Object> event) {
            ByteWriter writer = new ByteWriter();
            KEY_FIELDS.get(key).forEach(field -> Requests.writeText(writer, String.valueOf(event.get(field))));
            return writer.toByteArray();
        }

        private static int findPartition(int key, Map<String, Object> event) {
            byte[] encoded = encodeKey(key, event);
            return ClusterLayout.findPartition(encoded, 0, encoded.length, PARTITION_COUNT);
        }
    }
}
