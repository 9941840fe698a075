package com.nivaro.velocity.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A replica that checkpoints to the real store and restarts from it must log and answer the same bytes as a reference
 * that keeps everything in memory. The traffic reuses ids after their expiry, corrects events, changes the retention,
 * switches between replayed events and window inputs, and sets log time back.
 */
@Tag("extended")
class StoredStateTest {
    private static final long MINUTE = 60_000;
    private static final int STEP_COUNT = 1200;
    private static final int CARD_COUNT = 5;
    private static final int FEED_PAGE_LIMIT = 20;
    private static final int ID_COUNT = 300;
    private static final List<String> RETENTIONS =
            List.of("", "retention: 30s", "retention: 2m", "retention: 5m", "retention: 6m", "retention: 20m");
    private static final String BACKFILLED_AGGREGATE =
            "spend_copy: {function: sum, field: amount, window: 5m, where: \"event.amount >= 0\"}";
    private static final String TEMPLATE = """
            streams:
              charges:
                %s
                fields: {card: string, amount: int, note: {type: string, optional: true}}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                state: {total: {type: int, default: 0}}
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                    refunds: {function: sum, field: refunded, window: 5m}
                    selected: {function: count, window: 1m, where: "%s"}
                    %s
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "(aggregates.spend + event.amount) %% 4 != 0", reason: refused}]
                    update: {total: "state.total + event.amount", refunded: "1"}
                  refund: {target: event, update: {refunded: "event.refunded + 7", total: "state.total - 7"}}
            """;

    @TempDir
    Path directory;

    private final List<byte[]> log = new ArrayList<>();
    private final List<byte[]> sentAppends = new ArrayList<>();
    private SplittableRandom random;
    private String filter;
    private Schema firstSchema;
    private CheckpointStorage storage;
    private StoredPartition stored;
    private PartitionState reference;
    private PartitionState replica;
    private long now = 1_800_000_000_000L;
    private int replayCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("velocity.seedCount", 2));
    }

    @AfterEach
    void closeStates() {
        reference.close();
        replica.close();
        storage.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesAReplicaThatNeverRestarts(long seed) throws IOException {
        compareReplicas(seed, false);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesAReplicaThatNeverRestartsWhileSegmentsAreRewritten(long seed) throws IOException {
        compareReplicas(seed, true);
    }

    private void compareReplicas(long seed, boolean hasActiveRules) throws IOException {
        random = new SplittableRandom(seed);
        filter = seed % 2 == 0 ? "event.refunded == 0" : "event.note == 'note-1'";
        firstSchema = Schema.parse(TEMPLATE.formatted(seed % 4 < 2 ? "" : "retention: 5m", filter, ""), "s.yaml");
        reference = new PartitionState(firstSchema, 0, 1, seed, null);
        openReplica();
        if (hasActiveRules) {
            logCommand((_, entry) -> EvaluationRules.writeActivation(entry));
        }
        compareDigests();
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
        }
        assertThat(replayCount).as("starts that replayed stored events").isPositive();
        if (reference.hasRetention()) {
            checkExpiryOfAllEvents();
        }
    }

    private void runStep() throws IOException {
        now += random.nextLong(random.nextInt(100) == 0 ? 6 * MINUTE : 4000);
        int choice = random.nextInt(1000);
        if (choice < 600) {
            for (int count = random.nextInt(12); count > 0; count--) {
                executeWrite(FrameType.APPEND, createAppend());
            }
        } else if (choice < 800) {
            executeWrite(FrameType.DECIDE, createRefund());
        } else if (choice < 870) {
            checkReads();
        } else if (choice < 910) {
            writeCheckpoint();
        } else if (choice < 972) {
            if (random.nextBoolean()) {
                writeCheckpoint();
            }
            replica.close();
            storage.close();
            openReplica();
            checkReads();
        } else if (choice < 997) {
            changeSchema();
        } else {
            now = Math.min(now, reference.getLogTime()) - random.nextLong(1, 7 * MINUTE);
            logCommand((state, entry) -> state.writeTimeStepCommand(now, entry));
        }
    }

    private byte[] createAppend() {
        if (!sentAppends.isEmpty() && random.nextInt(5) == 0) {
            return sentAppends.get(Math.max(0, sentAppends.size() - 1 - random.nextInt(600)));
        }
        boolean isGuarded = random.nextBoolean();
        ByteWriter body = new ByteWriter()
                .writeVarLong(0)
                .writeByte(RequestFlags.HAS_TIME
                        | (isGuarded ? RequestFlags.HAS_DECISION : 0)
                        | (random.nextInt(4) == 0 ? RequestFlags.EXCLUDE_CURRENT : 0));
        writeCard(writeId(body)).writeVarLong(now + 5000 - random.nextLong(random.nextInt(5) == 0 ? 7 * MINUTE : 6000));
        if (isGuarded) {
            body.writeVarLong(0).writeSizedBytes(new byte[0]);
        }
        body.writeVarLong(2).writeSignedVarLong(random.nextInt(1000));
        if (random.nextBoolean()) {
            PackedText.write(body.writeVarLong(5), "note-" + random.nextInt(3));
        }
        sentAppends.add(body.toByteArray());
        return sentAppends.getLast();
    }

    private byte[] createRefund() {
        ByteWriter body = new ByteWriter().writeVarLong(0).writeVarLong(1);
        PackedText.write(body, "refund-" + random.nextInt(2000));
        return writeId(writeCard(body).writeBoolean(true)).toByteArray();
    }

    /** A third of the ids are UUIDv7, for which the index skips runs by time. */
    private ByteWriter writeId(ByteWriter body) {
        long number = random.nextInt(ID_COUNT);
        PackedText.write(
                body, number % 3 == 0 ? new UUID(number << 27 | 0x7000, Long.MIN_VALUE).toString() : "event-" + number);
        return body;
    }

    private ByteWriter writeCard(ByteWriter body) {
        PackedText.write(body, "card-" + random.nextInt(CARD_COUNT));
        return body;
    }

    private void changeSchema() throws IOException {
        String text = TEMPLATE.formatted(
                RETENTIONS.get(random.nextInt(RETENTIONS.size())),
                filter,
                random.nextInt(3) == 0 ? BACKFILLED_AGGREGATE : "");
        Schema next = reference.getSchema().parseSuccessor(new SchemaSource(text, true), "s.yaml");
        logCommand((state, entry) -> state.writeSchemaCommand(next, entry));
        writeCheckpoint();
        for (BackfillBatch batch = replica.findBackfillBatch(); batch != null; batch = replica.findBackfillBatch()) {
            stored.store().scanRecords(batch);
            ByteWriter entry = new ByteWriter().writeLong(now);
            batch.writeCommand(findRecords(replica, batch.getRecordKeys()), now, entry);
            applyEntry(entry.toByteArray());
            executeWrite(FrameType.DECIDE, createRefund());
        }
        checkReads();
    }

    private void executeWrite(FrameType type, byte[] body) {
        logCommand((state, entry) -> {
            PreparedWrite write = state.prepareWrite(type, new ByteReader(body));
            write.writeCommand(findRecords(state, write.getRecordKeys()), now, entry);
        });
    }

    private void logCommand(BiConsumer<PartitionState, ByteWriter> encoder) {
        ByteWriter expected = new ByteWriter().writeLong(now);
        ByteWriter actual = new ByteWriter().writeLong(now);
        encoder.accept(reference, expected);
        encoder.accept(replica, actual);
        assertThat(actual.toByteArray()).as("entry %s", log.size()).isEqualTo(expected.toByteArray());
        applyEntry(expected.toByteArray());
    }

    /** Each state lists its keys in an order of its own, so both write a command that both apply. */
    private void compareDigests() {
        for (PartitionState owner : List.of(reference, replica)) {
            ByteWriter entry = new ByteWriter().writeLong(now);
            owner.writeDigestCommand(entry);
            applyEntry(entry.toByteArray());
            assertThat(replica.getDigest().getSampleValue())
                    .as("digest after entry %s", log.size() - 1)
                    .isEqualTo(reference.getDigest().getSampleValue());
        }
        assertThat(replica.getDigest().getMismatchCount()).isZero();
        assertThat(reference.getDigest().getMismatchCount()).isZero();
    }

    private void applyEntry(byte[] entry) {
        log.add(entry);
        assertThat(computeAnswer(replica, entry))
                .as("answer of entry %s", log.size() - 1)
                .isEqualTo(computeAnswer(reference, entry));
    }

    private static byte[] computeAnswer(PartitionState state, byte[] entry) {
        ByteWriter answer = new ByteWriter();
        state.applyEntry(1, entry, 0, new AnswerSink() {
            @Override
            public ByteWriter beginAnswer() {
                return answer;
            }

            @Override
            public void endAnswer() {}

            @Override
            public void refuse(ErrorCode code, String message) {
                answer.writeString(code + message);
            }
        });
        state.sweep();
        return answer.toByteArray();
    }

    private void checkReads() {
        for (int count = 0; count < CARD_COUNT; count++) {
            ByteReader answer = compareRead(
                    FrameType.READ_AGGREGATES,
                    writeCard(new ByteWriter().writeVarLong(0).writeVarLong(0).writeByte(0)));
            List<Object> values = Stream.generate(() -> AggregateValues.read(answer))
                    .limit(answer.readCount())
                    .toList();
            if (values.size() > 3 && values.getFirst() instanceof Long && values.getLast() instanceof Long) {
                assertThat(values.getLast()).as("backfilled copy of spend").isEqualTo(values.getFirst());
            }
            compareRead(FrameType.READ_STATE, writeCard(new ByteWriter().writeVarLong(0)));
            compareRead(FrameType.READ_EVENT, writeCard(writeId(new ByteWriter().writeVarLong(0))));
        }
        compareFeedPages(random.nextInt(1 + log.size() / 2));
    }

    /**
     * A restart forgets the ranges of expired outcomes that reads have found. Two empty pages may therefore skip different
     * numbers of them, but must lead to the same next page.
     */
    private void compareFeedPages(long skipCount) {
        byte[] expected = readFeedPage(reference, skipCount, FEED_PAGE_LIMIT);
        byte[] actual = readFeedPage(replica, skipCount, FEED_PAGE_LIMIT);
        if (expected[0] == 0 && actual[0] == 0) {
            long nextSkipCount = skipExpiredOutcomes(reference, skipCount, expected);
            assertThat(skipExpiredOutcomes(replica, skipCount, actual)).isEqualTo(nextSkipCount);
            expected = readFeedPage(reference, nextSkipCount, FEED_PAGE_LIMIT);
            actual = readFeedPage(replica, nextSkipCount, FEED_PAGE_LIMIT);
        }
        assertThat(actual).as("feed after entry %s", log.size() - 1).isEqualTo(expected);
    }

    /** Follows {@code firstPage}, which was read at {@code firstSkipCount}, to the next outcome or the end of the feed. */
    private long skipExpiredOutcomes(PartitionState state, long firstSkipCount, byte[] firstPage) {
        int endPageBytes = readFeedPage(state, log.size(), 1).length;
        long skipCount = firstSkipCount;
        byte[] page = firstPage;
        while (page[0] == 0 && page.length > endPageBytes) {
            skipCount += new ByteReader(Arrays.copyOfRange(page, endPageBytes, page.length)).readVarLong();
            page = readFeedPage(state, skipCount, 1);
        }
        return skipCount;
    }

    private byte[] readFeedPage(PartitionState state, long skipCount, int limit) {
        ByteWriter body = new ByteWriter()
                .writeVarLong(0)
                .writeVarLong(skipCount)
                .writeVarLong(limit)
                .writeBoolean(true);
        return executeRead(state, FrameType.READ_OUTCOME_FEED, body.toByteArray());
    }

    private ByteReader compareRead(FrameType type, ByteWriter body) {
        byte[] expected = executeRead(reference, type, body.toByteArray());
        assertThat(executeRead(replica, type, body.toByteArray()))
                .as("%s after entry %s", type, log.size() - 1)
                .isEqualTo(expected);
        return new ByteReader(expected);
    }

    private byte[] executeRead(PartitionState state, FrameType type, byte[] body) {
        PreparedRead read = state.prepareRead(type, new ByteReader(body));
        ByteWriter answer = new ByteWriter();
        read.writeAnswer(findRecords(state, read.getRecordKeys()), now, answer);
        return answer.toByteArray();
    }

    /** Like the engine, reads the store only for keys that match its filters. */
    private byte[][] findRecords(PartitionState state, byte[][] keys) {
        byte[][] values = new byte[keys.length][];
        for (int index = 0; index < keys.length; index++) {
            values[index] = state.findRecentRecord(keys[index]);
            List<byte[]> key = List.of(keys[index]);
            if (values[index] == null && state.equals(replica) && stored.store().queryFilter(key)[0]) {
                try {
                    values[index] = stored.store().readRecords(key).getFirst();
                } catch (IOException failure) {
                    throw new AssertionError(failure);
                }
            }
        }
        return values;
    }

    private void writeCheckpoint() throws IOException {
        compareDigests();
        CheckpointCut cut = replica.beginCheckpoint();
        RecoveryPoint point = new RecoveryPoint(log.size(), 1, new byte[0]);
        executeWrite(FrameType.APPEND, createAppend());
        stored.store().writeCheckpoint(point, cut);
        replica.completeCheckpoint();
        while (stored.store().tryRunMaintenance()) {}
    }

    private void openReplica() throws IOException {
        storage = new CheckpointStorage(directory, CheckpointOptions.createUnpaced(1));
        storage.getFilterCache().setBudgetBytes(1 << 20);
        stored = new StoredPartition(0, 1, firstSchema, storage.openPartition(0));
        replica = stored.restoreCheckpoint().state();
        replayCount += replica.listEventReplays().isEmpty() ? 0 : 1;
        log.subList((int) stored.getCheckpointPosition().index(), log.size())
                .forEach(entry -> replica.applyEntry(1, entry, 0, null));
        while (random.nextBoolean() && storage.tryLoadFilterPlanes()) {}
    }

    private void checkExpiryOfAllEvents() throws IOException {
        writeCheckpoint();
        now += 40 * MINUTE;
        compareDigests();
        stored.store().writeCheckpoint(new RecoveryPoint(log.size(), 1, new byte[0]), replica.beginCheckpoint());
        Map<String, Long> counters = new HashMap<>();
        storage.addCounters(counters);
        assertThat(counters).doesNotContainKeys("stored_events_bytes", "stored_answers_bytes");
    }
}
