package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AppendTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final long WINDOW_MILLIS = 300_000;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              transactions:
                fields: {card: string, amount: {type: int, default: 7}, note: {type: string, optional: true}}
                primary_key: card
                aggregates:
                  card:
                    count: {function: count, window: 5m}
                    spend: {function: sum, field: amount, window: 5m}
              audits:
                fields: {card: string}
                primary_key: card
            """, "test.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void answersEachCommandOfAnEntryWithTheStateAtItsOwnPosition() {
        ByteWriter entry = TestReplica.beginEntry(NOW);
        for (int index = 0; index < 100; index++) {
            byte[] body = requests.encodeAppend("e" + index, "c1", null, Map.of("amount", 2));
            replica.writeCommand(replica.getState().prepareWrite(APPEND, new ByteReader(body)), NOW, entry);
        }
        List<TestReplica.Result> results = replica.applyAsOwner(entry);
        for (long count = 1; count <= 100; count++) {
            assertThat(Answers.readAppend(results.get((int) count - 1).openAnswer()))
                    .isEqualTo(new Answers.Append(
                            new Position(0, TestReplica.EPOCH, count), NOW, null, List.of(count, 2 * count)));
        }
    }

    @Test
    void answersADuplicateWithCurrentAggregatesAndTheOriginalPosition() {
        Answers.Append first = append("e1", null, Map.of(), NOW);
        append("e2", null, Map.of("amount", 1), NOW);
        Answers.Append duplicate = append("e1", null, Map.of(), NOW + 1);
        assertThat(duplicate.original()).isEqualTo(first.position());
        assertThat(duplicate.position().offset()).isEqualTo(3);
        assertThat(duplicate.aggregates()).containsExactly(2L, 8L);
    }

    @Test
    void comparesPayloadsAsSent() {
        append("e1", null, Map.of(), NOW);
        append("e2", NOW, Map.of(), NOW);
        assertConflict("e1", null, Map.of("amount", 7));
        assertConflict("e1", NOW, Map.of());
        assertConflict("e2", null, Map.of());
        assertConflict("e2", NOW + 1, Map.of());
        assertConflict("e2", NOW + 10_000, Map.of());
        assertThatThrownBy(() -> append("e2", Long.MAX_VALUE, Map.of(), NOW))
                .as("a conflict whose time would keep its segment on disk")
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
        assertThat(append("e3", null, Map.of(), NOW).aggregates()).containsExactly(3L, 21L);
    }

    @Test
    void refusesATimeMoreThanTenSecondsAheadWithoutUsingTheId() {
        assertThatThrownBy(() -> append("e1", NOW + 10_001, Map.of(), NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
                .hasMessageContaining("10000 ms");
        assertThat(append("e1", NOW + 10_000, Map.of(), NOW).aggregates()).containsExactly(1L, 7L);
        assertThat(append("e1", NOW + 10_000, Map.of(), NOW - 5000).original()).isNotNull();
        assertThat(replica.getState().getLogTime()).isEqualTo(NOW);
    }

    @Test
    void storesALateEventAndCountsItOnlyWhileTheWindowCoversIt() {
        assertThat(append("e1", NOW - WINDOW_MILLIS, Map.of(), NOW).aggregates())
                .containsExactly(0L, 0L);
        assertThat(append("e1", NOW - WINDOW_MILLIS, Map.of(), NOW).original()).isNotNull();
        assertThat(append("e2", NOW - WINDOW_MILLIS + 1, Map.of(), NOW).aggregates())
                .containsExactly(1L, 7L);
        assertThat(append("e3", 0L, Map.of(), NOW + 1).aggregates()).containsExactly(0L, 0L);
    }

    @Test
    void returnsASumBeyond64Bits() {
        append("e1", null, Map.of("amount", Long.MAX_VALUE), NOW);
        assertThat(append("e2", null, Map.of("amount", Long.MAX_VALUE), NOW).aggregates())
                .containsExactly(2L, BigInteger.valueOf(Long.MAX_VALUE).shiftLeft(1));
    }

    @Test
    void storesEventsOfEverySizeOfLengthPrefix() {
        for (int size : List.of(0, 110, 127, 128, 16_370, 16_380)) {
            Map<String, ?> fields = Map.of("note", "x".repeat(size));
            append("e" + size, null, fields, NOW);
            ByteReader answer =
                    replica.executeRead(FrameType.READ_EVENT, requests.encodeEventRead("e" + size, "c1"), NOW);
            assertThat(Answers.readEvent(answer, requests.getStream()).fields()).containsAllEntriesOf(fields);
        }
    }

    @Test
    void keepsIdentitiesOfStreamsApartAndAcceptsAStreamWithoutAggregates() {
        append("e1", null, Map.of(), NOW);
        byte[] audit = new Requests(SCHEMA, 1).encodeAppend("e1", "c1", null, Map.of());
        Answers.Append answer = Answers.readAppend(replica.executeWrite(APPEND, audit, NOW));
        assertThat(answer.original()).isNull();
        assertThat(answer.aggregates()).isEmpty();
        assertThat(Answers.readAppend(replica.executeWrite(APPEND, audit, NOW)).original())
                .isEqualTo(answer.position());
    }

    @Test
    void advancesOnlyTheLogTimeForAnEmptyEntry() {
        append("e1", null, Map.of(), NOW);
        replica.getState().applyEntry(9, TestReplica.beginEntry(NOW + 1).toByteArray(), 1, null);
        assertThat(replica.getState().getLogTime()).isEqualTo(NOW + 1);
        assertThat(replica.getState().getOffset()).isEqualTo(1);
        assertThat(replica.getState().getEpoch()).isEqualTo(TestReplica.EPOCH);
    }

    private Answers.Append append(String id, @Nullable Long time, Map<String, ?> fields, long logTime) {
        return Answers.readAppend(replica.executeWrite(APPEND, requests.encodeAppend(id, "c1", time, fields), logTime));
    }

    private void assertConflict(String id, @Nullable Long time, Map<String, ?> fields) {
        assertThatThrownBy(() -> append(id, time, fields, NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.IDENTITY_CONFLICT);
    }
}
