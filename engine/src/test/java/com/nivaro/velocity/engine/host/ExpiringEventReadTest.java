package com.nivaro.velocity.engine.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Event {@code i} of an idle partition expires {@code i} ms after the first. One tick is one millisecond. */
class ExpiringEventReadTest {
    private static final int EVENT_COUNT = 40;
    private static final long RETENTION_MILLIS = 7_200_000;
    private static final int FIRST_EXPIRY_DELAY_MILLIS = 1_000;
    private static final int SCHEMA_LOGGING_DELAY_MILLIS = 250;
    private static final int TIMEOUT_MILLIS = 100;
    private static final String TEXT = """
            streams:
              charges:
                retention: 2h
                fields: {card: string}
                primary_key: card
                aggregates: {card: {total: {function: count, window: 1h}}}
            """;
    private static final Schema SCHEMA = Schema.parse(TEXT, "test");

    private final ShardGroup group = new ShardGroup(SCHEMA);
    private long firstExpiryTime;

    @BeforeEach
    void appendEvents() {
        // The storage of these shards keeps no records.
        group.shards.forEach(shard -> shard.areCheckpointsStalled = true);
        firstExpiryTime = group.receiver.getWallMillis() + FIRST_EXPIRY_DELAY_MILLIS;
        IntStream.range(0, EVENT_COUNT)
                .forEach(index -> group.sendRequest(FrameType.APPEND, body -> {
                    PackedText.write(body.writeVarLong(0).writeBoolean(true), "e" + index);
                    PackedText.write(body, "card");
                    body.writeVarLong(firstExpiryTime + index - RETENTION_MILLIS);
                }));
        group.awaitAnswers(EVENT_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "0, 1000", "1, 1000"})
    void keepsAnEventExpiredThatAReadMissedWhileALongerRetentionWasCommitted(int shardIndex, long maxStalenessMillis) {
        BenchmarkShard reader = group.shards.get(shardIndex);
        Schema longer = SCHEMA.parseSuccessor(new SchemaSource(TEXT.replace("2h", "9h"), false), "test");
        runUntil(firstExpiryTime + EVENT_COUNT / 2 - SCHEMA_LOGGING_DELAY_MILLIS);
        group.shards.forEach(shard -> shard.shard.updateSchema(longer));
        runUntil(firstExpiryTime - 1);

        for (int tick = 0; tick < EVENT_COUNT; tick++) {
            sendReads(reader, maxStalenessMillis);
            group.runTicks(1);
        }
        Set<Integer> missedDuringChange = awaitMissedEvents(reader, EVENT_COUNT * EVENT_COUNT);
        sendReads(reader, maxStalenessMillis);

        assertThat(awaitMissedEvents(reader, EVENT_COUNT))
                .as("an expired event is found again")
                .containsAll(missedDuringChange)
                .contains(0)
                .doesNotContain(EVENT_COUNT - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void missesAnExpiredEventBeforeTheNextDigestCommand(int shardIndex) {
        BenchmarkShard reader = group.shards.get(shardIndex);
        runUntil(firstExpiryTime + EVENT_COUNT);

        sendReads(reader, 0);

        assertThat(awaitMissedEvents(reader, EVENT_COUNT)).hasSize(EVENT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void answersABoundedStaleReadAtLogTimeWhileItIsCutOff(int shardIndex) {
        BenchmarkShard reader = group.shards.get(shardIndex);
        runUntil(firstExpiryTime + EVENT_COUNT);
        group.areLinksCut = true;

        sendReads(reader, 60_000);
        assertThat(awaitMissedEvents(reader, EVENT_COUNT)).isEmpty();

        // The last entry is older than this bound, although the last proof is not.
        sendReads(reader, FIRST_EXPIRY_DELAY_MILLIS);
        assertThatThrownBy(() -> awaitMissedEvents(reader, EVENT_COUNT))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NO_QUORUM);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void countsAnOutageOnceInTheStaleness(int shardIndex, boolean isClusterTimeKnown) {
        BenchmarkShard reader = group.shards.get(shardIndex);
        runUntil(firstExpiryTime + EVENT_COUNT);
        group.areLinksCut = true;
        group.deliversClockMessages = isClusterTimeKnown;
        int outageMillis = 10_000;
        group.runTicks(outageMillis);

        sendReads(reader, outageMillis * 3 / 2);
        assertThat(awaitMissedEvents(reader, EVENT_COUNT)).isEmpty();

        // The last entry is older than this bound, although the last proof is not.
        sendReads(reader, outageMillis + FIRST_EXPIRY_DELAY_MILLIS);
        assertThatThrownBy(() -> awaitMissedEvents(reader, EVENT_COUNT))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NO_QUORUM);
    }

    private void runUntil(long time) {
        group.runTicks((int) (time - group.receiver.getWallMillis()));
    }

    /** Reads every event, with its index as the request id. */
    private static void sendReads(BenchmarkShard reader, long maxStalenessMillis) {
        for (int index = 0; index < EVENT_COUNT; index++) {
            int prefixOffset = FrameType.READ_EVENT.beginFrame(reader.requests);
            reader.requests.writeVarLong(index).writeVarLong(0).writeVarLong(TIMEOUT_MILLIS);
            ReadBounds.write(reader.requests, maxStalenessMillis, 0, new long[] {0});
            PackedText.write(reader.requests.writeVarLong(0), "e" + index);
            PackedText.write(reader.requests, "card");
            reader.requests.endLengthPrefix(prefixOffset);
        }
    }

    /** Returns the indexes of the events that any of the answers did not find. */
    private Set<Integer> awaitMissedEvents(BenchmarkShard reader, int expectedAnswerCount) {
        group.runTicks(2 * TIMEOUT_MILLIS);
        ByteReader frames = new ByteReader(reader.responses.toByteArray());
        reader.responses.clear();
        Set<Integer> missedIndexes = new HashSet<>();
        int answerCount = 0;
        for (; frames.hasRemaining(); answerCount++) {
            ByteReader frame = frames.readFrame(new ByteReader());
            FrameType.read(frame);
            int index = frame.readVarInt();
            int status = frame.readByte();
            if (status != Responses.STATUS_OK) {
                throw Responses.readRefusal(status, frame);
            }
            // The epoch, offset, as_of, stale flag and staleness each read as a varint.
            IntStream.range(0, 5).forEach(_ -> frame.readVarLong());
            if (!frame.readBoolean()) {
                missedIndexes.add(index);
            }
        }
        assertThat(answerCount).isEqualTo(expectedAnswerCount);
        return missedIndexes;
    }
}
