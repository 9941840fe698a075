package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any sequence of accepted schemas restarts from the real store, with the totals of a replica that never restarts. The
 * first schema has no window inputs, so every start replays stored events under aggregates that were added after them.
 */
class SchemaChangeRestartPropertyTest {
    private static final int ROUND_COUNT = 5;
    private static final int CARD_COUNT = 3;
    private static final String ADDED_FIELDS = ", region: {type: string, default: eu}, fee: {type: int, default: 2}";
    private static final List<String> FIRST_FUNCTIONS =
            List.of("count", "sum, field: amount", "avg, field: amount", "sum, field: refunded");
    private static final List<String> ADDED_FUNCTIONS = List.of(
            "count",
            "sum, field: fee",
            "max, field: amount",
            "count_distinct, field: note",
            "last, field: region",
            "first, field: card");
    private static final List<String> FIRST_FILTERS =
            List.of("event.amount > 300", "event.time % 2 == 0", "event.refunded == 0", "event.id.endsWith('1')");
    private static final List<String> ADDED_FILTERS = List.of(
            "",
            "event.fee < event.amount",
            "!event.id.startsWith('event-1')",
            "size(event.id) > 7 && event.card != 'card-1'",
            "event.note == 'note-1'",
            "has(event.note) || event.region == 'us'");
    private static final List<String> WINDOWS = List.of("30s", "5m", "2h", "lifetime");

    @TempDir
    Path directory;

    private final List<byte[]> log = new ArrayList<>();
    private final Map<String, String> aggregatesByName = new TreeMap<>();
    private SplittableRandom random;
    private Schema firstSchema;
    private CheckpointStorage storage;
    private StoredPartition stored;
    private PartitionState reference;
    private PartitionState replica;
    private long now = 4_000_000_000_000L;
    private int eventCount;
    private int replayCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("velocity.seedCount", 8));
    }

    @AfterEach
    void closeStates() {
        reference.close();
        replica.close();
        storage.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restartsWithTheSameTotalsAfterEachSchemaChange(long seed) throws IOException {
        random = new SplittableRandom(seed);
        aggregatesByName.put("longest", formatAggregate(pickChoice(FIRST_FUNCTIONS), "5m", ""));
        aggregatesByName.put("a0", formatAggregate(pickChoice(FIRST_FUNCTIONS), "1m", pickChoice(FIRST_FILTERS)));
        firstSchema = Schema.parse(formatSchema(""), "s.yaml");
        reference = new PartitionState(firstSchema, 0, 1, seed, null);
        openReplica();
        for (int round = 0; round < ROUND_COUNT; round++) {
            writeEvents();
            changeSchema(round);
            writeEvents();
            if (round == 0 || random.nextInt(4) > 0) {
                writeCheckpoint();
            }
            replica.close();
            storage.close();
            openReplica();
            for (int card = 0; card < CARD_COUNT; card++) {
                assertThat(readTotals(replica, card))
                        .as("totals of card=%s in round=%s with %s", card, round, aggregatesByName)
                        .isEqualTo(readTotals(reference, card));
            }
        }
        assertThat(replayCount).as("starts that replayed stored events").isPositive();
    }

    private void writeEvents() {
        for (int count = 5 + random.nextInt(30); count > 0; count--) {
            now += random.nextLong(3000);
            ByteWriter append = new ByteWriter().writeVarLong(0).writeByte(RequestFlags.HAS_TIME);
            PackedText.write(append, "event-" + eventCount);
            PackedText.write(append, "card-" + eventCount++ % CARD_COUNT);
            append.writeVarLong(now - random.nextLong(20_000)).writeVarLong(2).writeSignedVarLong(random.nextInt(999));
            if (random.nextBoolean()) {
                PackedText.write(append.writeVarLong(5), "note-" + random.nextInt(3));
            }
            applyWrite(replica.prepareWrite(FrameType.APPEND, new ByteReader(append.toByteArray())));
        }
        int eventNumber = random.nextInt(eventCount);
        ByteWriter refund = new ByteWriter().writeVarLong(0).writeVarLong(0);
        PackedText.write(refund, "refund-" + log.size());
        PackedText.write(refund, "card-" + eventNumber % CARD_COUNT);
        PackedText.write(refund.writeBoolean(true), "event-" + eventNumber);
        applyWrite(replica.prepareWrite(FrameType.DECIDE, new ByteReader(refund.toByteArray())));
    }

    private void changeSchema(int round) throws IOException {
        aggregatesByName
                .keySet()
                .removeIf(name -> name.equals("longest") ? round == ROUND_COUNT - 1 : random.nextInt(3) == 0);
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            aggregatesByName.put(
                    "a" + random.nextInt(6),
                    formatAggregate(pickChoice(ADDED_FUNCTIONS), pickChoice(WINDOWS), pickChoice(ADDED_FILTERS)));
        }
        boolean backfills = random.nextBoolean();
        Schema next =
                replica.getSchema().parseSuccessor(new SchemaSource(formatSchema(ADDED_FIELDS), backfills), "s.yaml");
        ByteWriter entry = new ByteWriter().writeLong(now);
        replica.writeSchemaCommand(next, entry);
        applyEntry(entry);
        if (backfills) {
            writeCheckpoint();
            for (BackfillBatch batch = replica.findBackfillBatch();
                    batch != null;
                    batch = replica.findBackfillBatch()) {
                stored.store().scanRecords(batch);
                applyWrite(batch);
            }
        }
    }

    private String formatSchema(String addedFields) {
        return """
                streams:
                  charges:
                    fields: {card: string, amount: int, note: {type: string, optional: true}%s}
                    mutable_fields: {refunded: {type: int, default: 0}}
                    primary_key: card
                    aggregates: {card: {%s}}
                    decisions:
                      refund: {target: event, update: {refunded: "event.refunded + 7"}}
                """.formatted(
                        addedFields,
                        aggregatesByName.entrySet().stream()
                                .map(aggregate -> aggregate.getKey() + ": " + aggregate.getValue())
                                .collect(Collectors.joining(", ")));
    }

    private static String formatAggregate(String function, String window, String filter) {
        return "{function: %s, window: %s%s}"
                .formatted(function, window, filter.isEmpty() ? "" : ", where: \"" + filter + "\"");
    }

    private String pickChoice(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void applyWrite(PreparedWrite write) {
        byte[][] keys = write.getRecordKeys();
        byte[][] values = new byte[keys.length][];
        for (int index = 0; index < keys.length; index++) {
            values[index] = reference.findRecentRecord(keys[index]);
        }
        ByteWriter entry = new ByteWriter().writeLong(now);
        write.writeCommand(values, now, entry);
        applyEntry(entry);
    }

    private void applyEntry(ByteWriter entry) {
        log.add(entry.toByteArray());
        for (PartitionState state : List.of(reference, replica)) {
            state.applyEntry(1, log.getLast(), 0, null);
            state.sweep();
        }
    }

    private byte[] readTotals(PartitionState state, int card) {
        ByteWriter request = new ByteWriter().writeVarLong(0).writeVarLong(0).writeByte(0);
        PackedText.write(request, "card-" + card);
        ByteWriter answer = new ByteWriter();
        state.prepareRead(FrameType.READ_AGGREGATES, new ByteReader(request.toByteArray()))
                .writeAnswer(new byte[0][], now, answer);
        return answer.toByteArray();
    }

    private void writeCheckpoint() throws IOException {
        stored.store().writeCheckpoint(new RecoveryPoint(log.size(), 1, new byte[0]), replica.beginCheckpoint());
        replica.completeCheckpoint();
    }

    private void openReplica() throws IOException {
        storage = new CheckpointStorage(directory, CheckpointOptions.createUnpaced(1));
        stored = new StoredPartition(0, 1, firstSchema, storage.openPartition(0));
        replica = stored.restoreCheckpoint().state();
        replayCount += replica.listEventReplays().isEmpty() ? 0 : 1;
        log.subList((int) stored.getCheckpointPosition().index(), log.size())
                .forEach(entry -> replica.applyEntry(1, entry, 0, null));
    }
}
