package com.nivaro.velocity.processor;

import static com.nivaro.velocity.protocol.frame.FrameType.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers to an event id that is sent again: with {@code exclude_current}, and with another payload. */
class RetriedAppendTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final long DAY = 24 * 3_600_000L;
    private static final String STREAM = """
                fields: {card: string, amount: int}
                mutable_fields:
                  score: {type: int, default: 0}
                primary_key: card
                state:
                  attempt_count: {type: int, default: 0}
                aggregates:
                  card:
                    spend: {function: sum, field: amount, window: 5m}
                decisions:
                  authorize:
                    target: append
                    require: [{condition: "event.amount < 100", reason: over_limit}]
                    update: {attempt_count: "state.attempt_count + 1"}
                  mark: {target: event, update: {score: "1"}}
            """;
    private static final Schema SCHEMA = Schema.parse(
            "streams:\n  permanent:\n" + STREAM + "  expiring:\n    retention: 10s\n" + STREAM, "test.yaml");

    private final Requests permanent = new Requests(SCHEMA, 0);
    private final Requests expiring = new Requests(SCHEMA, 1);
    private final TestReplica replica = new TestReplica(SCHEMA, 0, 1, 1);

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysTheFirstAnswerFor24HoursThroughRestarts(boolean isGuarded) {
        append(encodeCharge(permanent, "e0", NOW, 1, false), NOW);
        byte[] request = excludeCurrent(encodeCharge(permanent, "e1", NOW, 10, isGuarded));
        Answers.Append first = append(request, NOW + 1);
        Answers.Append expected = new Answers.Append(first.position(), NOW + 1, first.position(), List.of(1L));
        append(encodeCharge(permanent, "e2", NOW, 20, false), NOW + 2);

        assertThat(first.aggregates()).containsExactly(1L);
        assertThat(append(request, NOW + 3)).isEqualTo(expected);
        replica.restartReplica(2);
        assertThat(append(request, NOW + 4)).isEqualTo(expected);
        replica.takeCheckpoint();
        replica.restartReplica(3);
        assertThat(append(request, NOW + DAY)).isEqualTo(expected);
        assertThat(append(request, NOW + DAY + 1))
                .isEqualTo(new Answers.Append(first.position(), NOW + DAY + 1, first.position(), List.of()));
    }

    @Test
    void replaysTheOutcomeAndTheValuesOfADeclinedEvent() {
        append(encodeCharge(permanent, "e0", NOW, 1, false), NOW);
        byte[] request = excludeCurrent(encodeCharge(permanent, "e1", NOW, 100, true));
        Answers.GuardedAppend first = appendGuarded(request, NOW);
        append(encodeCharge(permanent, "e2", NOW, 20, false), NOW);
        Answers.GuardedAppend retry = appendGuarded(request, NOW + 1);

        assertThat(retry.decision())
                .isEqualTo(new Answers.Decision(true, first.decision().outcome()));
        assertThat(retry.append().aggregates()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsNoValuesIfTheFirstCallIncludedTheEvent(boolean isGuarded) {
        byte[] request = encodeCharge(permanent, "e1", NOW, 10, isGuarded);
        append(request, NOW);

        assertThat(append(excludeCurrent(request), NOW).aggregates()).isEmpty();
    }

    @Test
    void returnsCurrentValuesToARetryWithoutExcludeCurrent() {
        byte[] request = encodeCharge(permanent, "e1", NOW, 10, false);
        append(excludeCurrent(request), NOW);

        assertThat(append(request, NOW).aggregates()).containsExactly(10L);
    }

    @Test
    void doesNotReplayTheAnswerOfAnExpiredEventWithTheSameId() {
        append(excludeCurrent(encodeCharge(expiring, "e1", NOW, 10, false)), NOW);
        byte[] reused = encodeCharge(expiring, "e1", NOW + 10_000, 20, false);
        append(reused, NOW + 10_000);

        assertThat(append(excludeCurrent(reused), NOW + 10_000).aggregates()).isEmpty();
    }

    @Test
    void expiresAnAnswerAfter24HoursOrWithItsEvent() {
        RecordExpiry expiry = createExpiry(NOW + DAY);

        assertThat(expiry.expiredAnswerTime()).isEqualTo(NOW);
        assertThat(expiry.getStream(0).expiredTime()).isNegative();
        assertThat(expiry.getStream(1).expiredTime()).isEqualTo(NOW + DAY - 10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverStoresARequestThatWasAConflict(boolean isGuarded) {
        append(encodeCharge(expiring, "e1", NOW, 1, isGuarded), NOW);
        byte[] conflicting = encodeCharge(expiring, "e1", NOW + 9_000, 2, isGuarded);
        assertRefused(conflicting, NOW + 9_000, ErrorCode.IDENTITY_CONFLICT);
        replica.executeWrite(FrameType.DECIDE, expiring.encodeDecision("mark", "k", "c1", "e1", Map.of()), NOW + 9_000);
        replica.takeCheckpoint();
        replica.restartReplica(2);

        assertRefused(conflicting, NOW + 10_000, ErrorCode.IDENTITY_CONFLICT);
        assertThat(replica.executeRead(FrameType.READ_EVENT, expiring.encodeEventRead("e1", "c1"), NOW + 10_000)
                        .readBoolean())
                .isFalse();
        assertThat(append(encodeCharge(expiring, "e1", NOW + 9_001, 3, isGuarded), NOW + 10_000)
                        .original())
                .isNull();
        assertRefused(conflicting, NOW + 18_999, ErrorCode.IDENTITY_CONFLICT);
        assertRefused(conflicting, NOW + 19_001, ErrorCode.INVALID_INPUT);
    }

    @Test
    void keepsARecordUntilTheTimeOfItsConflictHasExpired() {
        append(encodeCharge(expiring, "e1", NOW, 1, false), NOW);
        assertRefused(encodeCharge(expiring, "e1", NOW + 9_000, 2, false), NOW, ErrorCode.IDENTITY_CONFLICT);
        assertRefused(encodeCharge(expiring, "e1", NOW + DAY, 2, false), NOW, ErrorCode.INVALID_INPUT);
        byte[] key = replica.getState()
                .prepareWrite(FrameType.APPEND, new ByteReader(encodeCharge(expiring, "e1", NOW, 1, false)))
                .getRecordKeys()[0];

        assertThat(EventRecord.decode(replica.getState().findRecentRecord(key)).conflictTime())
                .isEqualTo(NOW + 9_000);
    }

    @Test
    void doesNotCallTheRetryOfAnExpiredEventAConflict() {
        byte[] original = encodeCharge(expiring, "e1", NOW, 1, false);
        append(original, NOW);
        append(encodeCharge(expiring, "e1", NOW + 10_000, 2, false), NOW + 10_000);

        assertRefused(original, NOW + 10_000, ErrorCode.INVALID_INPUT);
    }

    private static RecordExpiry createExpiry(long logTime) {
        try (TestReplica idle = new TestReplica(SCHEMA, 0, 1, 1)) {
            idle.applyEntry(TestReplica.beginEntry(logTime), null);
            return idle.getState().beginCheckpoint().recordExpiry();
        }
    }

    private static byte[] encodeCharge(Requests stream, String id, long time, int amount, boolean isGuarded) {
        return isGuarded
                ? stream.encodeGuardedAppend(id, "c1", time, Map.of("amount", amount), "authorize", Map.of())
                : stream.encodeAppend(id, "c1", time, Map.of("amount", amount));
    }

    private static byte[] excludeCurrent(byte[] request) {
        byte[] changed = request.clone();
        changed[1] |= RequestFlags.EXCLUDE_CURRENT;
        return changed;
    }

    private Answers.Append append(byte[] request, long time) {
        boolean isGuarded = (request[1] & 4) != 0;
        return isGuarded
                ? appendGuarded(request, time).append()
                : Answers.readAppend(replica.executeWrite(APPEND, request, time));
    }

    private Answers.GuardedAppend appendGuarded(byte[] request, long time) {
        return Answers.readGuardedAppend(replica.executeWrite(APPEND, request, time), permanent.getStream());
    }

    private void assertRefused(byte[] request, long time, ErrorCode expectedCode) {
        assertThatThrownBy(() -> append(request, time)).hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
