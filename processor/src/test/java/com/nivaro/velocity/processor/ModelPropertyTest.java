package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

/**
 * Drives three partitions with random requests, lost, repeated and reordered delta batches, checkpoints and restarts,
 * and compares every answer with a list of the accepted events. The clocks of the partitions differ.
 */
class ModelPropertyTest {
    private static final int PARTITION_COUNT = 3;
    private static final int KEY_COUNT = 6;
    private static final List<String> KEY_NAMES = List.of("card", "merchant", "device");
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              unused: {fields: {key: string}, primary_key: key}
              transactions:
                fields:
                  amount: int
                  merchant: {type: string, default: merchant0}
                  card: string
                  device: {type: string, optional: true}
                  fee: {type: int, default: 3}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                aggregates:
                  merchant: &aggregates
                    spend_long: {function: sum, field: amount, window: 20s}
                    count_short: {function: count, window: 500ms}
                    fees_long: {function: sum, field: fee, window: 20s}
                    spend_short: {function: sum, field: amount, window: 500ms}
                    count_again: {function: count, window: 500ms}
                  card: *aggregates
                  device: *aggregates
                decisions:
                  refund:
                    target: event
                    parameters: {amount: int}
                    require: [{condition: "event.refunded + params.amount <= event.amount", reason: exceeds}]
                    update: {refunded: "event.refunded + params.amount"}
            """, "model.yaml");
    private static final Requests REQUESTS = new Requests(SCHEMA, 1);

    private record Event(String card, @Nullable Long sentTime, Map<String, Object> fields, long time, long offset) {
        Object getField(String name) {
            Map<String, Object> defaults = Map.of("card", card, "merchant", "merchant0", "device", "", "fee", 3L);
            return fields.getOrDefault(name, defaults.get(name));
        }
    }

    private record Batch(int destination, byte[] bytes) {}

    private final List<TestReplica> owners = new ArrayList<>();
    private final List<TestReplica> followers = new ArrayList<>();
    private final Map<String, Event> events = new HashMap<>();
    private final Map<String, Long> refundedByEvent = new HashMap<>();
    private final Map<String, Answers.Outcome> outcomes = new HashMap<>();
    private final List<Batch> network = new ArrayList<>();
    private final long[] clocks = {100_000, 103_000, 90_000};
    private final Random random = new Random();

    @Property(tries = 40, seed = "20270107", shrinking = ShrinkingMode.OFF)
    void matchesTheModel(@ForAll long seed) {
        new ModelPropertyTest().runScenario(seed);
    }

    private void runScenario(long seed) {
        random.setSeed(seed);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            owners.add(new TestReplica(SCHEMA, partition, PARTITION_COUNT, random.nextLong()));
            followers.add(new TestReplica(SCHEMA, partition, PARTITION_COUNT, random.nextLong()));
        }
        try {
            for (int step = 0; step < 500; step++) {
                int partition = random.nextInt(PARTITION_COUNT);
                clocks[partition] += random.nextInt(50) == 0 ? random.nextInt(25_000) : random.nextInt(200);
                TestReplica replica = (random.nextBoolean() ? owners : followers).get(partition);
                switch (random.nextInt(12)) {
                    case 0 -> replica.advanceCheckpoint();
                    case 1 -> replica.getState().sweep();
                    case 2 -> restartAndCheck(replica);
                    case 3, 4 -> sendBatch(partition, random.nextInt(PARTITION_COUNT), random.nextInt(1500));
                    case 5, 6 -> checkRead(random.nextInt(KEY_NAMES.size()), random.nextInt(KEY_COUNT), false);
                    default -> commitEntry(partition, random.nextInt(random.nextInt(10) == 0 ? 80 : 6));
                }
            }
            drainOutboxes();
            checkAllKeys(true);
        } finally {
            owners.forEach(TestReplica::close);
            followers.forEach(TestReplica::close);
        }
    }

    /** Restarts before, during or right after a checkpoint, so that recent inputs also come from window chunks. */
    private void restartAndCheck(TestReplica replica) {
        for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
            replica.advanceCheckpoint();
        }
        replica.restartReplica(random.nextLong());
        checkAllKeys(false);
    }

    private void checkAllKeys(boolean isDrained) {
        for (int index = 0; index < KEY_NAMES.size() * KEY_COUNT; index++) {
            checkRead(index / KEY_COUNT, index % KEY_COUNT, isDrained);
        }
    }

    private void commitEntry(int partition, int attemptCount) {
        PartitionState state = owners.get(partition).getState();
        ByteWriter entry = TestReplica.beginEntry(clocks[partition]);
        Set<String> latches = new HashSet<>();
        List<Consumer<TestReplica.Result>> checks = new ArrayList<>();
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            String card = "card" + random.nextInt(KEY_COUNT);
            String id = Integer.toString(random.nextInt(300));
            int choice = random.nextInt(12);
            if (choice == 0) {
                state.writeDigestCommand(entry);
            } else if (choice == 1) {
                long[] sequences = new long[PARTITION_COUNT];
                Arrays.setAll(
                        sequences,
                        destination -> owners.get(destination).getState().getDeliveredSequence(partition));
                state.writeTrimCommand(sequences, entry);
            } else if (choice <= 3) {
                Batch batch = network.isEmpty() ? null : network.get(random.nextInt(network.size()));
                if (batch == null || batch.destination() != partition) {
                    continue;
                }
                state.writeDeliverCommand(new ByteReader(batch.bytes()), entry);
            } else {
                if (findPartition(card) == partition && latches.add(card + "/" + id)) {
                    long offset = state.getOffset() + checks.size() + 1;
                    checks.add(choice <= 5 ? addRefund(card, id, entry) : addAppend(card, id, offset, entry));
                }
                continue;
            }
            checks.add(result -> assertThat(result.answer()).isEmpty());
        }
        List<TestReplica.Result> results = commit(partition, entry);
        assertThat(results).hasSameSizeAs(checks);
        for (int index = 0; index < checks.size(); index++) {
            checks.get(index).accept(results.get(index));
        }
    }

    private Consumer<TestReplica.Result> addAppend(String card, String id, long offset, ByteWriter entry) {
        long now = clocks[findPartition(card)];
        Event original = events.get(card + "/" + id);
        Event event = original != null && random.nextBoolean() ? original : createEvent(card, now, offset);
        writeCommand(FrameType.APPEND, card, REQUESTS.encodeAppend(id, card, event.sentTime(), event.fields()), entry);
        if (original != null
                && !(Objects.equals(original.sentTime(), event.sentTime())
                        && original.fields().equals(event.fields()))) {
            ErrorCode expectedCode =
                    event.time() > now + 10_000 ? ErrorCode.INVALID_INPUT : ErrorCode.IDENTITY_CONFLICT;
            return result -> assertThat(result.refusal().getCode()).isEqualTo(expectedCode);
        }
        if (event.time() > now + 10_000) {
            return result -> assertThat(result.refusal().getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
        }
        events.putIfAbsent(card + "/" + id, event);
        Answers.Append expected = new Answers.Append(
                new Position(0, TestReplica.EPOCH, offset),
                now,
                original == null ? null : new Position(0, TestReplica.EPOCH, original.offset()),
                computeAggregates("card", card, now, Map.of()));
        return result -> assertThat(Answers.readAppend(result.openAnswer())).isEqualTo(expected);
    }

    private Event createEvent(String card, long now, long offset) {
        Map<String, Object> fields = new HashMap<>(Map.of("amount", random.nextLong(-20, 100)));
        for (String name : List.of("merchant", "device", "fee")) {
            if (random.nextInt(4) > 0) {
                fields.put(name, name.equals("fee") ? (Object) random.nextLong(9) : name + random.nextInt(KEY_COUNT));
            }
        }
        long time = now + (random.nextBoolean() ? random.nextLong(-600, 10) : random.nextLong(-25_000, 12_000));
        return random.nextBoolean()
                ? new Event(card, null, fields, now, offset)
                : new Event(card, time, fields, time, offset);
    }

    private Consumer<TestReplica.Result> addRefund(String card, String id, ByteWriter entry) {
        long amount = 10 + 20 * random.nextLong(3);
        String idempotencyKey = card + "/" + id + "/" + amount;
        writeCommand(
                FrameType.DECIDE,
                card,
                REQUESTS.encodeDecision("refund", idempotencyKey, card, id, Map.of("amount", amount)),
                entry);
        Answers.Outcome stored = outcomes.get(idempotencyKey);
        if (stored != null) {
            return result -> assertThat(Answers.readDecision(result.openAnswer(), REQUESTS.getStream()))
                    .isEqualTo(new Answers.Decision(true, stored));
        }
        Event event = events.get(card + "/" + id);
        long refunded = refundedByEvent.getOrDefault(card + "/" + id, 0L);
        String reason = event == null
                ? "event_not_found"
                : refunded + amount > (Long) event.getField("amount") ? "exceeds" : "";
        long expectedRefunded = refundedByEvent.merge(card + "/" + id, reason.isEmpty() ? amount : 0, Long::sum);
        return result -> {
            Answers.Outcome outcome = Answers.readDecision(result.openAnswer(), REQUESTS.getStream())
                    .outcome();
            assertThat(outcome.reason()).isEqualTo(reason);
            assertThat(outcome.fields()).isEqualTo(event == null ? Map.of() : Map.of("refunded", expectedRefunded));
            outcomes.put(idempotencyKey, outcome);
        };
    }

    private void writeCommand(FrameType type, String card, byte[] body, ByteWriter entry) {
        TestReplica owner = owners.get(findPartition(card));
        owner.writeCommand(
                owner.getState().prepareWrite(type, new ByteReader(body)), clocks[findPartition(card)], entry);
    }

    /** The replicas then exchange roles, so each must have the same records and outbox. */
    private List<TestReplica.Result> commit(int partition, ByteWriter entry) {
        followers.get(partition).applyEntry(entry, null);
        List<TestReplica.Result> results = owners.get(partition).applyAsOwner(entry);
        owners.set(partition, followers.set(partition, owners.get(partition)));
        return results;
    }

    private void sendBatch(int source, int destination, int maxBytes) {
        long afterSequence = owners.get(destination).getState().getDeliveredSequence(source) + random.nextInt(-6, 3);
        network.add(new Batch(destination, writeBatch(source, destination, afterSequence, maxBytes)));
        if (network.size() > 8) {
            network.remove(random.nextInt(network.size()));
        }
    }

    private byte[] writeBatch(int source, int destination, long afterSequence, int maxBytes) {
        ByteWriter batch = new ByteWriter();
        owners.get(source).getState().writeDeltaBatch(destination, afterSequence, maxBytes, batch);
        return batch.toByteArray();
    }

    private void drainOutboxes() {
        for (int destination = 0; destination < PARTITION_COUNT; destination++) {
            ByteWriter entry = TestReplica.beginEntry(clocks[destination]);
            for (int source = 0; source < PARTITION_COUNT; source++) {
                byte[] batch = writeBatch(source, destination, 0, Integer.MAX_VALUE);
                owners.get(destination).getState().writeDeliverCommand(new ByteReader(batch), entry);
            }
            commit(destination, entry);
        }
    }

    private void checkRead(int keyIndex, int keyNumber, boolean isDrained) {
        String key = KEY_NAMES.get(keyIndex) + keyNumber;
        int partition = findPartition(key);
        long asOf = clocks[partition] + random.nextInt(300);
        for (TestReplica replica : List.of(owners.get(partition), followers.get(partition))) {
            ByteReader answer = replica.executeRead(
                    FrameType.READ_AGGREGATES, REQUESTS.encodeAggregatesRead(keyIndex, key, true), asOf);
            List<Object> aggregates = Answers.readAggregates(answer);
            Map<Integer, Long> offsetBySource = new HashMap<>();
            answer.readList(reader -> Map.entry(reader.readVarInt(), reader.readVarLong()))
                    .forEach(source -> offsetBySource.put(source.getKey(), source.getValue()));
            assertThat(offsetBySource).hasSize(keyIndex == 0 ? 0 : PARTITION_COUNT);
            assertThat(aggregates)
                    .isEqualTo(computeAggregates(
                            KEY_NAMES.get(keyIndex), key, asOf, isDrained ? Map.of() : offsetBySource));
        }
    }

    /** A source that {@code offsetBySource} omits counts in full. */
    private List<Object> computeAggregates(String keyName, String key, long asOf, Map<Integer, Long> offsetBySource) {
        long[] totals = new long[4];
        for (Event event : events.values()) {
            if (event.time() > asOf - 20_000
                    && event.getField(keyName).equals(key)
                    && event.offset() <= offsetBySource.getOrDefault(findPartition(event.card()), Long.MAX_VALUE)) {
                long shortCount = event.time() > asOf - 500 ? 1 : 0;
                totals[0] += (Long) event.getField("amount");
                totals[1] += shortCount;
                totals[2] += (Long) event.getField("fee");
                totals[3] += shortCount * (Long) event.getField("amount");
            }
        }
        return List.of(totals[0], totals[1], totals[2], totals[3], totals[1]);
    }

    private static int findPartition(String key) {
        byte[] text = Requests.encodeText(key);
        return ClusterLayout.findPartition(text, 0, text.length, PARTITION_COUNT);
    }
}
