package com.nivaro.velocity.testkit.history;

import static com.nivaro.velocity.testkit.history.ViolationKind.APPLIED_TWICE;
import static com.nivaro.velocity.testkit.history.ViolationKind.LOST_EVENT;
import static com.nivaro.velocity.testkit.history.ViolationKind.POSITION_CONFLICT;
import static com.nivaro.velocity.testkit.history.ViolationKind.REAL_TIME_ORDER;
import static com.nivaro.velocity.testkit.history.ViolationKind.REFUSED_WRITE_APPLIED;
import static com.nivaro.velocity.testkit.history.ViolationKind.WRONG_STORED_EVENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExcludingAnswer;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import org.junit.jupiter.api.Test;

class EventCheckTest extends HistoryFixture {
    private static final Position POSITION = createPosition(0, 10);

    private static StoredEvent createStoredEvent(long amount) {
        return new StoredEvent(POSITION, ORIGIN_MILLIS + 100, amount, "merchant-0", 0);
    }

    @Test
    void acceptsDuplicateThatOvertakesTheFirstAnswer() {
        int row = sendEvent(0, 10, 100);
        events.recordAcknowledgement(row, POSITION, true, toNanos(105));
        events.recordAcknowledgement(row, POSITION, false, toNanos(106));
        events.checkStoredEvent(row, createStoredEvent(10));
        assertViolations();
    }

    @Test
    void reportsIdentityWithTwoPositions() {
        events.recordAcknowledgement(appendEvent(0, 10, 100, POSITION), createPosition(0, 11), true, toNanos(200));
        assertViolations(APPLIED_TWICE);
    }

    @Test
    void reportsIdentityThatTwoAttemptsApplied() {
        events.recordAcknowledgement(appendEvent(0, 10, 100, POSITION), POSITION, false, toNanos(200));
        assertViolations(APPLIED_TWICE);
    }

    @Test
    void reportsTwoEventsAtOneOffset() {
        appendEvent(0, 10, 100, POSITION);
        appendEvent(1, 10, 200, new Position(0, 2, 10));
        assertViolations(POSITION_CONFLICT);
    }

    @Test
    void reportsAcknowledgementFromAnEarlierEpoch() {
        appendEvent(0, 10, 100, new Position(0, 2, 10));
        appendEvent(1, 10, 100, new Position(0, 1, 11));
        assertViolations(POSITION_CONFLICT);
    }

    @Test
    void acceptsConcurrentAppendsInEitherOrder() {
        appendEvent(0, 10, 100, createPosition(0, 11));
        appendEvent(1, 10, 105, POSITION);
        assertViolations();
    }

    @Test
    void reportsAppendThatIsLoggedBeforeAnAcknowledgedOne() {
        appendEvent(0, 10, 100, createPosition(0, 11));
        appendEvent(1, 10, 106, POSITION);
        assertViolations(REAL_TIME_ORDER);
    }

    @Test
    void reportsAcknowledgedEventThatIsNotStored() {
        events.checkStoredEvent(appendEvent(0, 10, 100, POSITION), null);
        assertViolations(LOST_EVENT);
    }

    @Test
    void reportsEventThatIsStoredWithAnotherAmount() {
        events.checkStoredEvent(appendEvent(0, 10, 100, POSITION), createStoredEvent(11));
        assertViolations(WRONG_STORED_EVENT);
    }

    @Test
    void reportsRefusedEventThatIsStored() {
        int row = sendEvent(0, 10, 100);
        events.recordFailure(row, ErrorCode.NO_QUORUM);
        events.checkStoredEvent(row, null);
        assertThat(history.getViolations().getCount()).isZero();
        events.checkStoredEvent(row, createStoredEvent(10));
        assertViolations(REFUSED_WRITE_APPLIED);
    }

    @Test
    void reportsEventThatIsAcknowledgedAfterItsConflict() {
        int row = sendEvent(0, 10, 100);
        events.recordFailure(row, ErrorCode.OUTCOME_UNKNOWN);
        events.recordFailure(row, ErrorCode.IDENTITY_CONFLICT);
        events.recordAcknowledgement(row, POSITION, true, toNanos(200));
        assertViolations(REFUSED_WRITE_APPLIED);
    }

    @Test
    void reportsRetryThatDoesNotReplayTheFirstAnswer() {
        int row = appendEvent(0, 10, 100, POSITION);
        events.checkExcludingAnswer(row, new ExcludingAnswer(POSITION, POSITION, 100, false, true), false);
        events.checkExcludingAnswer(row, new ExcludingAnswer(POSITION, POSITION, 100, true, true), false);
        assertThat(history.getViolations().getCount()).isZero();
        events.checkExcludingAnswer(row, new ExcludingAnswer(POSITION, POSITION, 200, true, true), false);
        assertViolations(ViolationKind.REPLAY_MISMATCH);
    }

    @Test
    void countsEveryViolationAndKeepsTenOfAKind() {
        int row = appendEvent(0, 10, 100, POSITION);
        for (int count = 0; count < 25; count++) {
            events.checkStoredEvent(row, null);
        }
        assertThat(history.getViolations().getCount()).isEqualTo(25);
        assertThat(history.getViolations().getExamples()).hasSize(10);
    }
}
