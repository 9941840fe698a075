package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.TimeSteps;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues.Incomplete;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The commands with which an owner handles wrong clocks from feature level 2. */
class HorizonLagCommandTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long MINUTE = 60_000;
    private static final long DAY = 24 * 60 * MINUTE;
    private static final Schema SCHEMA = Schema.parse("""
            streams:
              charges:
                retention: 10d
                fields: {card: string, amount: int}
                primary_key: card
                aggregates: {card: {count_5m: {function: count, window: 5m}}}
                decisions:
                  limit:
                    target: append
                    require: [{condition: "false", reason: never}]
            """, "s.yaml");

    private final Requests requests = new Requests(SCHEMA, 0);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void expiresAnEventByElapsedTimeHoweverLongTheClocksStayAhead() {
        stepTime(NOW, 0);
        appendEvent("first", NOW, NOW);
        stepTime(NOW + 100 * DAY, 100 * DAY);
        stepTime(NOW + 99 * DAY, 99 * DAY);
        replica.takeCheckpoint();
        replica.restartReplica(2);

        appendEvent("second", NOW + 9 * DAY, NOW + 109 * DAY - 1);
        assertThat(isStored("first")).isTrue();
        appendEvent("third", NOW + 9 * DAY, NOW + 109 * DAY);
        assertThat(isStored("first")).isFalse();
    }

    @Test
    void restoresTheEventsThatTheFastClocksOfANewClusterHaveExpired() {
        stepTime(NOW + 10 * DAY - MINUTE, 0);
        appendEvent("first", NOW, NOW + 10 * DAY - MINUTE);
        appendEvent("second", NOW + 2 * MINUTE, NOW + 10 * DAY + MINUTE);
        assertThat(isStored("first")).isFalse();
        assertThat(replica.getState()
                        .beginCheckpoint()
                        .recordExpiry()
                        .getStream(0)
                        .expiredTime())
                .isLessThan(NOW);

        stepTime(NOW + 2 * MINUTE, 0);
        assertThat(isStored("first")).isTrue();
    }

    @Test
    void acceptsEventsAfterFastClocksHaveRefusedAllForDays() {
        stepTime(NOW + 100 * DAY, 0);
        assertThatThrownBy(() -> appendEvent("first", NOW + 5 * DAY, NOW + 105 * DAY))
                .hasMessageContaining("retention");

        stepTime(NOW + 5 * DAY, 0);
        appendEvent("first", NOW + 5 * DAY, NOW + 5 * DAY);
        assertThat(isStored("first")).isTrue();
    }

    @Test
    void keepsRefusingARejectedEventThatMayHaveBeenDeleted() {
        stepTime(NOW + 9 * DAY, 0);
        byte[] rejected = requests.encodeGuardedAppend("g", "c", NOW, Map.of("amount", 1), "limit", Map.of());
        replica.executeWrite(FrameType.APPEND, rejected, NOW + 9 * DAY);
        appendEvent("later", NOW + 2 * DAY, NOW + 11 * DAY);
        stepTime(NOW + 2 * DAY, 0);

        assertThatThrownBy(() -> replica.executeWrite(FrameType.APPEND, rejected, NOW + 2 * DAY))
                .hasMessageContaining("has expired events");
    }

    @Test
    void replaysALabelledFirstAnswerAfterAJumpOfDays() {
        stepTime(NOW, 0);
        byte[] body = requests.encodeAppend("e", "c", NOW, Map.of("amount", 1));
        // The flags follow the stream id; 2 is exclude_current.
        body[1] |= 2;
        PreparedWrite write = replica.getState().prepareWrite(FrameType.APPEND, new ByteReader(body));
        ByteWriter entry = TestReplica.beginEntry(NOW);
        CommandType.UNCERTAIN_TIME.writeCommand(body, 0, 0, entry);
        replica.writeCommand(write, NOW, entry);
        assertThat(Answers.readAppend(replica.applyAsOwner(entry).getLast().openAnswer())
                        .aggregates())
                .containsExactly(new Incomplete(0L));

        stepTime(NOW + 3 * DAY, 3 * DAY);
        assertThat(Answers.readAppend(replica.executeWrite(FrameType.APPEND, body, NOW + 3 * DAY))
                        .aggregates())
                .containsExactly(new Incomplete(0L));
    }

    @Test
    void needsAnUndisputedTimeForAGuard() {
        byte[] body = requests.encodeGuardedAppend("g", "c", NOW, Map.of("amount", 1), "limit", Map.of());
        assertThat(replica.getState()
                        .prepareWrite(FrameType.APPEND, new ByteReader(body))
                        .getRequiredTime())
                .isEqualTo(PreparedWrite.EXACT_TIME);
    }

    private void appendEvent(String id, long time, long logTime) {
        replica.executeWrite(FrameType.APPEND, requests.encodeAppend(id, "c", time, Map.of("amount", 1)), logTime);
    }

    private boolean isStored(String id) {
        return replica.executeRead(
                        FrameType.READ_EVENT,
                        requests.encodeEventRead(id, "c"),
                        replica.getState().getLogTime())
                .readBoolean();
    }

    private void stepTime(long time, long lagMillis) {
        long logTime = replica.getState().getLogTime();
        ByteWriter entry = TestReplica.beginEntry(logTime);
        TimeSteps.writeLagCommand(lagMillis, time, time < logTime, entry);
        replica.getState().writeTimeStepCommand(time, entry);
        replica.applyEntry(entry, null);
    }
}
