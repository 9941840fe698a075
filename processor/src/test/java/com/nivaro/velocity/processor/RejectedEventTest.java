package com.nivaro.velocity.processor;

import static com.nivaro.velocity.processor.AccountReplica.SCHEMA;
import static com.nivaro.velocity.processor.AccountReplica.START_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code if_missing: reject_event}. */
class RejectedEventTest {
    private static final long RETENTION_MILLIS = 3_600_000;

    private final AccountReplica account = new AccountReplica(SCHEMA.replace("window: 5m", "window: lifetime"));

    @AfterEach
    void closeReplica() {
        account.close();
    }

    @Test
    void refusesEveryAppendOfAnEventWhoseReversalCameFirst() {
        assertThat(account.reverse("e1", 1).reason()).isEqualTo("event_not_found");
        assertRejected(START_TIME);
        account.restartFromCheckpoint();
        assertRejected(START_TIME + 10_000);
        assertRejected(
                FrameType.APPEND, account.getRequests().encodeAppend("e1", "a1", START_TIME, Map.of("amount", 1)));
        ByteWriter recorded = new ByteWriter();
        new RecordedOutcome("", null).write(recorded);
        assertRejected(
                FrameType.APPEND_WITH_OUTCOME,
                recorded.writeBytes(account.encodeCharge("e1", "c1", 5, START_TIME))
                        .toByteArray());

        assertThat(account.reverse("e1", 1).reason()).isEqualTo("event_not_found");
        assertThat(account.decide(account.encodeEventDecision("pardon", "e1", Map.of()))
                        .reason())
                .isEqualTo("event_not_found");
        byte[] read = account.getRequests().encodeEventRead("e1", "a1");
        assertThat(account.replica
                        .executeRead(FrameType.READ_EVENT, read, account.time)
                        .readBoolean())
                .isFalse();
        assertThat(account.readAggregates(0, "a1")).containsEntry("held", 0L);
    }

    @Test
    void leavesTheIdentityFreeAfterAnyOtherDecision() {
        account.decide(account.encodeEventDecision("pardon", "e1", Map.of()));
        assertThat(account.authorize("e1", "c1", 5).reason()).isEmpty();
    }

    @Test
    void keepsTheMarkerForTheRetentionAndTenSeconds() {
        account.reverse("e1", 1);
        account.reverse("e2", 1);
        account.time = START_TIME + RETENTION_MILLIS + 9_999;
        assertRejected(START_TIME + 10_000);
        account.time++;
        assertThat(account.authorize("e2", "c1", 5).reason()).isEmpty();
    }

    @Test
    void extendsTheMarkerToTheExpiryOfEachRefusedEvent() {
        account.reverse("e1", 1);
        long eventTime = START_TIME + RETENTION_MILLIS;
        account.time = eventTime;
        assertRejected(eventTime);
        account.time = eventTime + RETENTION_MILLIS - 1;
        account.authorize("other", "c1", 1);
        account.restartFromCheckpoint();
        assertRejected(eventTime);

        account.time++;
        assertThatThrownBy(() -> account.authorize("e1", "c1", 5, eventTime))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
        assertThat(account.authorize("e1", "c1", 5).reason()).isEmpty();
    }

    @Test
    void keepsTheMarkerOutOfABackfillAndAfterItsDecisionIsDropped() {
        account.reverse("e1", 1);
        account.authorize("e2", "c1", 5);
        account.applySchema(account.getSchema()
                .getSource()
                .text()
                .replace("  reverse:", "  release:")
                .replace(
                        "  card:\n        held: *held",
                        "    count: {function: count, window: lifetime}\n      card:\n        held: *held"));
        account.replica.completeBackfill(account.time);

        assertThat(account.readAggregates(0, "a1")).containsEntry("count", 1L);
        assertRejected(START_TIME);
    }

    private void assertRejected(long eventTime) {
        assertRejected(FrameType.APPEND, account.encodeCharge("e1", "c1", 5, eventTime));
    }

    private void assertRejected(FrameType type, byte[] body) {
        assertThatThrownBy(() -> account.replica.executeWrite(type, body, account.time))
                .hasMessageContaining("decision reverse")
                .hasFieldOrPropertyWithValue("code", ErrorCode.EVENT_REJECTED);
    }
}
