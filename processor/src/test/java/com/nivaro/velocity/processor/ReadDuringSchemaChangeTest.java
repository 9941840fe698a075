package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.TimeSteps;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads that overlap the commit of a schema version, or the time in which one is pending. */
class ReadDuringSchemaChangeTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long EXPIRY_TIME = NOW + 2 * 3_600_000;
    private static final String MERCHANT_AGGREGATES = ", merchant: {total: {function: count, window: 1h}}";
    private static final String TEXT = """
            streams:
              charges:
                retention: 2h
                fields: {card: string, merchant: string, amount: int}
                primary_key: card
                aggregates: {card: {spend: {function: sum, field: amount, window: 1h}}%s}
            """.formatted(MERCHANT_AGGREGATES);
    private static final Schema SCHEMA = Schema.parse(TEXT, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @BeforeEach
    void appendEvent() {
        replica.executeWrite(
                FrameType.APPEND, requests.encodeAppend("e", "c", NOW, Map.of("merchant", "m", "amount", 5)), NOW);
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void refusesAReadThatWaitedWhileItsKeyWasDropped() {
        PreparedRead read = replica.getState()
                .prepareRead(FrameType.READ_AGGREGATES, new ByteReader(requests.encodeAggregatesRead(1, "m", false)));
        assertThat(read.findRefusal(new byte[0][], NOW)).isNull();

        applyVersion(TEXT.replace(MERCHANT_AGGREGATES, ""), NOW);

        assertThat(read.findRefusal(new byte[0][], NOW))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_KEY_NAME);
    }

    /** Replacing a pending version therefore deletes no value that has served, and needs no option. */
    @Test
    void servesNoRedefinedAggregateOfAPendingVersion() {
        applyVersion(TEXT.replace("amount, window: 1h}", "amount, window: 9h}"), EXPIRY_TIME);
        replica.executeWrite(
                FrameType.APPEND,
                requests.encodeAppend("late", "c", NOW + 1, Map.of("merchant", "m", "amount", 20)),
                EXPIRY_TIME);

        Answers.Append answer = Answers.readAppend(replica.executeWrite(
                FrameType.APPEND,
                requests.encodeAppend("new", "c", EXPIRY_TIME, Map.of("merchant", "m", "amount", 7)),
                EXPIRY_TIME));

        assertThat(replica.getState().getSchema().isPending()).isTrue();
        assertThat(answer.aggregates()).containsExactly(7L);
    }

    @Test
    void delaysTheReadOfAnEventThatReachesItsRetentionWhileALongerOneIsCommitted() {
        replica.applyEntry(TestReplica.beginEntry(EXPIRY_TIME - 1), null);
        assertThat(awaitsLogTime(EXPIRY_TIME - 1)).isFalse();
        assertThat(awaitsLogTime(EXPIRY_TIME)).isTrue();

        applyVersion(TEXT.replace("retention: 2h", "retention: 9h"), EXPIRY_TIME - 1);

        assertThat(awaitsLogTime(EXPIRY_TIME + 1)).isFalse();
        assertThat(isEventFound(EXPIRY_TIME + 1)).isTrue();
    }

    @Test
    void keepsAnEventExpiredThatAReadMissedBeforeALongerRetention() {
        replica.applyEntry(TestReplica.beginEntry(EXPIRY_TIME), null);
        assertThat(awaitsLogTime(EXPIRY_TIME)).isFalse();
        assertThat(isEventFound(EXPIRY_TIME)).isFalse();

        applyVersion(TEXT.replace("retention: 2h", "retention: 9h"), EXPIRY_TIME);

        assertThat(isEventFound(EXPIRY_TIME + 1)).isFalse();
    }

    /** A change of owner can postpone the next entry. */
    @Test
    void delaysTheReadOfAnEventThatExpiresLongAfterTheLastEntry() {
        long logTime = EXPIRY_TIME - 9_000;
        ByteWriter entry = TestReplica.beginEntry(logTime);
        TimeSteps.writeLagCommand(0, logTime, false, entry);
        replica.applyEntry(entry, null);

        assertThat(awaitsLogTime(EXPIRY_TIME - 1)).isFalse();
        assertThat(awaitsLogTime(EXPIRY_TIME)).isTrue();
    }

    private boolean awaitsLogTime(long asOf) {
        PreparedRead read = replica.getState()
                .prepareRead(FrameType.READ_EVENT, new ByteReader(requests.encodeEventRead("e", "c")));
        return read.awaitsLogTime(new byte[][] {replica.getState().findRecentRecord(read.getRecordKeys()[0])}, asOf);
    }

    private boolean isEventFound(long asOf) {
        return replica.executeRead(FrameType.READ_EVENT, requests.encodeEventRead("e", "c"), asOf)
                .readBoolean();
    }

    private void applyVersion(String text, long time) {
        replica.applySchema(
                replica.getState().getSchema().parseSuccessor(new SchemaSource(text, false), "s.yaml"), time);
    }
}
