package com.nivaro.velocity.processor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.packing.PackedChunks;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.FeedHistory;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.ErasureAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The effects of a tombstone on one partition, which is also the destination of its deltas. */
class ErasureTest {
    private static final long TIME = 1_800_000_000_000L;
    private static final String ERASED_CARD = "~erased~";
    private static final String KEPT_CARD = "~kept~";
    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string, merchant: string, amount: int}
                mutable_fields: {refunded: {type: int, default: 0}}
                primary_key: card
                local_keys: {terminal: [card, merchant]}
                composite_keys: {pair: [merchant, card]}
                state: {refund_count: {type: int, default: 0}}
                aggregates:
                  card:
                    recent: {function: count, window: 5m}
                    amounts: {function: count_distinct, field: amount, window: lifetime, cap: 1000}
                  terminal: {spend: {function: sum, field: amount, window: lifetime}}
                  pair:
                    recent: {function: count, window: 5m}
                    largest: {function: max, field: amount, window: lifetime}
                  merchant: {spend: {function: sum, field: amount, window: 1h} %s}
                decisions:
                  authorize: {target: append, require: [{condition: "event.amount > 0", reason: empty}]}
                  refund: {target: event, update: {refunded: "event.amount", refund_count: "state.refund_count + 1"}}
            """;
    private static final Schema SCHEMA = Schema.parse(TEMPLATE.formatted(""), "s.yaml");
    private static final Requests REQUESTS = new Requests(SCHEMA, 0);

    /** More distinct amounts than a record holds, so that the card has entries in a table too. */
    private static final int CHARGE_COUNT = 100;

    private static final long SPEND = CHARGE_COUNT * (CHARGE_COUNT + 1L) / 2;

    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);
    private long time = TIME;

    @BeforeEach
    void appendCharges() {
        ByteWriter entry = TestReplica.beginEntry(TIME);
        EvaluationRules.writeActivation(entry);
        replica.applyEntry(entry, null);
        replica.activateThirdLevel(TIME);
        for (String card : List.of(ERASED_CARD, KEPT_CARD)) {
            for (int amount = 1; amount <= CHARGE_COUNT; amount++) {
                replica.executeWrite(FrameType.APPEND, encodeCharge(card, amount), TIME);
            }
            replica.executeWrite(FrameType.DECIDE, encodeRefund(card), TIME);
        }
        deliverDeltas();
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void refusesEveryReadAndWriteOfTheKeyAfterARestart() {
        eraseCard();
        replica.takeCheckpoint();
        replica.restartReplica(2);

        listReads(ERASED_CARD)
                .forEach((body, type) -> assertThatThrownBy(() -> replica.executeRead(type, body, TIME))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.ERASED));
        listReads(KEPT_CARD)
                .forEach((body, type) -> assertThat(
                                replica.executeRead(type, body, TIME).hasRemaining())
                        .isTrue());
        Tombstones tombstones = replica.getState().getTombstones();
        assertThat(listWrites(ERASED_CARD)).allMatch(write -> write.hasErasedKey(tombstones));
        assertThat(listWrites(KEPT_CARD)).noneMatch(write -> write.hasErasedKey(tombstones));
        assertThat(readAggregates("merchant", "m")).containsExactly(2 * SPEND);
    }

    @Test
    void omitsTheKeyFromSnapshotsProbesAndMetadataWithoutADivergence() {
        assertThat(completeSnapshot()).contains(ERASED_CARD, KEPT_CARD);
        eraseCard();

        assertThat(completeSnapshot()).contains(KEPT_CARD).doesNotContain(ERASED_CARD);
        replica.getState().getDigest().setWritesProbes(true);
        ByteWriter probes = new ByteWriter();
        replica.getState().writeDigestCommand(probes);
        assertThat(new String(probes.toByteArray(), ISO_8859_1))
                .contains(KEPT_CARD)
                .doesNotContain(ERASED_CARD);
        replica.restartReplica(2);
        assertThat(readAggregates("card", KEPT_CARD)).containsExactly((long) CHARGE_COUNT, (long) CHARGE_COUNT);
        assertThat(readAggregates("terminal", KEPT_CARD, "m")).containsExactly(SPEND);
    }

    @Test
    void coversExactlyTheRecordsOfTheKey() {
        eraseCard();

        int coveredCount = 0;
        for (RecordCursor cursor = replica.beginCheckpoint().records().openCursor(); cursor.moveToNext(); ) {
            boolean isCovered = replica.getState().getTombstones().coversRecord(cursor.copyKey(), cursor.copyValue());
            String content = new String(cursor.copyKey(), ISO_8859_1) + new String(cursor.copyValue(), ISO_8859_1);
            assertThat(isCovered).isEqualTo(content.contains(ERASED_CARD));
            coveredCount += isCovered ? 1 : 0;
        }
        assertThat(coveredCount).isGreaterThan(2 * CHARGE_COUNT);
    }

    @Test
    void answersErasedForAPurgedOutcome() {
        byte[] idempotencyKey = Requests.encodeText(createIdempotencyKey(ERASED_CARD));
        byte[] outcome = replica.getState()
                .findRecentRecord(RecordKeys.createOutcomeKey(idempotencyKey, 0, idempotencyKey.length));
        byte[] purged = OutcomeRecord.encodeErasedValue(Objects.requireNonNull(outcome));
        eraseCard();

        byte[] query =
                new ByteWriter().writeBytes(idempotencyKey).writeVarLong(0).toByteArray();
        PreparedRead read = replica.getState().prepareRead(FrameType.READ_OUTCOME, new ByteReader(query));
        assertThat(read.findRefusal(new byte[][] {purged, null}, TIME))
                .hasFieldOrPropertyWithValue("code", ErrorCode.ERASED);
        assertThat(new String(purged, ISO_8859_1)).doesNotContain(ERASED_CARD);
    }

    @Test
    void endsAFeedPageBeforeAnErasedRefundAndMarksTheOneThatPassesIt() {
        replica.executeWrite(
                FrameType.DECIDE, REQUESTS.encodeDecision("refund", "last", ERASED_CARD, "e2", Map.of()), TIME);
        eraseCard();

        int firstKeptIndex = CHARGE_COUNT + 1;
        assertThat(describeFeedPage(0, CHARGE_COUNT)).isEqualTo("0 outcomes, 100 passed");
        assertThat(describeFeedPage(0, 256)).isEqualTo("101 outcomes, 101 passed, marked");
        assertThat(describeFeedPage(firstKeptIndex, 256)).isEqualTo("101 outcomes, 0 passed");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(describeFeedPage(2 * firstKeptIndex, 256)).isEqualTo("0 outcomes, 1 passed, marked");
        }
    }

    @Test
    void namesAnErasedRefundByItsIdempotencyKeyAlsoAfterAPurge() {
        int index = CHARGE_COUNT;
        byte[] outcome =
                Objects.requireNonNull(replica.getState().findRecentRecord(RecordKeys.createFeedKey(0, index)));
        byte[] purged = OutcomeRecord.encodeErasedValue(outcome);
        byte[] purgedByFormerRelease = OutcomeRecord.getTombstone(purged)
                .write(new ByteWriter().writeByte(purged[0]))
                .toByteArray();
        eraseCard();

        assertThat(readErasedKeys(index, outcome)).containsExactly(createIdempotencyKey(ERASED_CARD));
        assertThat(readErasedKeys(index, purged)).containsExactly(createIdempotencyKey(ERASED_CARD));
        assertThat(readErasedKeys(index, purgedByFormerRelease)).containsExactly("");
    }

    @Test
    void leavesTheKeyOutOfABackfill() {
        eraseCard();

        backfillMerchant(", total: {function: count, window: lifetime}");

        assertThat(readAggregates("merchant", "m")).containsExactly(2 * SPEND, (long) CHARGE_COUNT);
    }

    @Test
    void givesNoAverageOfASumThatHasTheKeyAndACountThatLacksIt() {
        eraseCard();

        backfillMerchant(", mean: {function: avg, field: amount, window: 1h}");

        assertThat(readAggregates("merchant", "m")).containsExactly(2 * SPEND, new AggregateValues.Incomplete(null));
        time = TIME + 3_600_000 + Limits.MAX_FUTURE_MILLIS;
        assertThat(readAggregates("merchant", "m")).containsExactly(0L, null);
    }

    @Test
    void givesNoAverageThatALaterVersionAddsToSuchASumAndCount() {
        eraseCard();
        String count = ", total: {function: count, window: 1h}";

        backfillMerchant(count);
        backfillMerchant(count + ", mean: {function: avg, field: amount, window: 1h}");

        assertThat(readAggregates("merchant", "m"))
                .containsExactly(
                        2 * SPEND,
                        new AggregateValues.Incomplete((long) CHARGE_COUNT),
                        new AggregateValues.Incomplete(null));
    }

    @Test
    void takesATombstoneOnlyAfterTheDeltasOfTheErasuresOwnEntry() {
        ByteWriter entry = TestReplica.beginEntry(TIME);
        replica.writeCommand(prepareWrite(FrameType.APPEND, encodeCharge(ERASED_CARD, 500)), TIME, entry);
        replica.writeCommand(prepareWrite(FrameType.ERASE, REQUESTS.encodeStateRead(ERASED_CARD)), TIME, entry);
        ErasureAnswer answer =
                ErasureAnswer.read(replica.applyAsOwner(entry).getLast().openAnswer(), 0);
        byte[] body = answer.tombstone()
                .write(new ByteWriter())
                .writeVarLong(answer.deltaSequences().getFirst())
                .toByteArray();

        assertThatThrownBy(() -> replica.executeWrite(FrameType.ADD_TOMBSTONE, body, TIME))
                .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
        deliverDeltas();
        replica.executeWrite(FrameType.ADD_TOMBSTONE, body, TIME);
        assertThat(replica.getState().getTombstones().listEntries()).hasSize(1);
    }

    private String describeFeedPage(int skipCount, int limit) {
        byte[] query = new ByteWriter()
                .writeBytes(REQUESTS.encodeFeedRead(skipCount, limit))
                .writeByte(RequestFlags.FEED_REPORTS_EXPIRY)
                .toByteArray();
        ByteReader page = replica.executeRead(FrameType.READ_OUTCOME_FEED, query, TIME);
        int count = page.readList(outcome -> Answers.readOutcome(outcome, REQUESTS.getStream()))
                .size();
        long[] passedCounts = new long[count + 1];
        FeedHistory.read(page, new UUID(1, 1), passedCounts);
        return "%s outcomes, %s passed%s".formatted(count, passedCounts[count], page.hasRemaining() ? ", marked" : "");
    }

    private List<String> readErasedKeys(int index, byte[] feedValue) {
        ByteWriter query = new ByteWriter()
                .writeBytes(REQUESTS.encodeFeedRead(index, 1))
                .writeByte(RequestFlags.FEED_REPORTS_EXPIRY);
        PreparedRead read =
                replica.getState().prepareRead(FrameType.READ_OUTCOME_FEED, new ByteReader(query.toByteArray()));
        var answer = new ByteWriter();
        read.writeAnswer(Arrays.copyOf(new byte[][] {feedValue}, read.getRecordKeys().length), TIME, answer);
        var page = new ByteReader(answer.toByteArray());
        assertThat(page.readCount()).isZero();
        FeedHistory.read(page, new UUID(1, 1), new long[1]);
        assertThat(page.readBoolean()).isTrue();
        return page.readList(ByteReader::readString);
    }

    private void eraseCard() {
        replica.executeWrite(FrameType.ERASE, REQUESTS.encodeStateRead(ERASED_CARD), TIME);
    }

    /** Returns the window chunks and the metadata of a checkpoint that has only a whole snapshot. */
    private String completeSnapshot() {
        replica.takeCheckpoint();
        replica.getState().requestWindowSnapshot();
        while (replica.getState().isWindowSnapshotRunning()) {
            replica.getState().sweep();
        }
        CheckpointCut cut = replica.beginCheckpoint();
        String content = cut.windowChunks().stream()
                        .map(chunk -> new String(PackedChunks.unpackChunk(chunk), ISO_8859_1))
                        .collect(Collectors.joining())
                + new String(cut.encodeMetadata(), ISO_8859_1);
        replica.advanceCheckpoint();
        return content;
    }

    private void backfillMerchant(String aggregate) {
        replica.applySchema(
                replica.getState()
                        .getSchema()
                        .parseSuccessor(new SchemaSource(TEMPLATE.formatted(aggregate), true), "s"),
                TIME);
        replica.completeBackfill(TIME);
        deliverDeltas();
    }

    private void deliverDeltas() {
        PartitionState state = replica.getState();
        ByteWriter batch = new ByteWriter();
        state.writeDeltaBatch(0, state.getDeliveredSequence(0), Integer.MAX_VALUE, batch);
        ByteWriter entry = TestReplica.beginEntry(TIME);
        state.writeDeliverCommand(new ByteReader(batch.toByteArray()), entry);
        state.writeTrimCommand(new long[] {state.getLastDeltaSequence(0)}, entry);
        replica.applyEntry(entry, null);
    }

    private List<Object> readAggregates(String keyName, String... values) {
        return Answers.readAggregates(
                replica.executeRead(FrameType.READ_AGGREGATES, encodeRead(keyName, values), time));
    }

    private List<PreparedWrite> listWrites(String card) {
        return List.of(
                prepareWrite(FrameType.APPEND, encodeCharge(card, 1)),
                prepareWrite(
                        FrameType.APPEND,
                        REQUESTS.encodeAppend("new", card, null, Map.of("merchant", "m", "amount", 1))),
                prepareWrite(FrameType.DECIDE, encodeRefund(card)));
    }

    private PreparedWrite prepareWrite(FrameType type, byte[] body) {
        return replica.getState().prepareWrite(type, new ByteReader(body));
    }

    private static Map<byte[], FrameType> listReads(String card) {
        return Map.of(
                encodeRead("card", card), FrameType.READ_AGGREGATES,
                encodeRead("terminal", card, "m"), FrameType.READ_AGGREGATES,
                encodeRead("pair", "m", card), FrameType.READ_AGGREGATES,
                REQUESTS.encodeEventRead("e1", card), FrameType.READ_EVENT,
                REQUESTS.encodeStateRead(card), FrameType.READ_STATE,
                Requests.encodeText(createIdempotencyKey(card)), FrameType.READ_OUTCOME);
    }

    private static byte[] encodeRead(String keyName, String... values) {
        int keyIndex = REQUESTS.getStream().keys().stream()
                .filter(key -> key.name().equals(keyName))
                .findFirst()
                .orElseThrow()
                .index();
        ByteWriter query =
                new ByteWriter().writeVarLong(0).writeVarLong(keyIndex).writeByte(0);
        Arrays.stream(values).forEach(value -> Requests.writeText(query, value));
        return query.toByteArray();
    }

    private static byte[] encodeCharge(String card, int amount) {
        return REQUESTS.encodeGuardedAppend(
                "e" + amount, card, TIME, Map.of("merchant", "m", "amount", amount), "authorize", Map.of());
    }

    private static byte[] encodeRefund(String card) {
        return REQUESTS.encodeDecision("refund", createIdempotencyKey(card), card, "e1", Map.of());
    }

    private static String createIdempotencyKey(String card) {
        return "r" + card.length();
    }
}
