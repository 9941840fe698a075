package com.nivaro.velocity.testkit.history;

import static com.nivaro.velocity.testkit.history.ViolationKind.REPLAY_MISMATCH;
import static com.nivaro.velocity.testkit.history.ViolationKind.UNJUSTIFIED_APPROVAL;
import static com.nivaro.velocity.testkit.history.ViolationKind.UNJUSTIFIED_DECLINE;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The daily limit is 100, and only card 1 is verified. */
class ApprovalCheckTest extends HistoryFixture {
    private static final long MIDNIGHT_MILLIS = TimeUnit.DAYS.toMillis(1) - ORIGIN_MILLIS % TimeUnit.DAYS.toMillis(1);

    private int appendGuardedEvent(int card, int amount, int dayIndex, long offset, boolean isApproved) {
        int row = appendEvent(card, amount, MIDNIGHT_MILLIS - 1 + dayIndex, createPosition(0, offset));
        events.recordVerdict(row, isApproved);
        return row;
    }

    private void assertVerdictViolations(ViolationKind... expectedKinds) {
        history.checkApprovals(card -> card == 1, 100);
        assertViolations(expectedKinds);
    }

    @Test
    void acceptsTheVerdictsOfTheLogOrderWithANewLimitEachDay() {
        appendGuardedEvent(1, 50, 0, 2, false);
        appendGuardedEvent(1, 60, 0, 1, true);
        appendGuardedEvent(1, 40, 0, 3, true);
        appendGuardedEvent(2, 1, 0, 4, false);
        appendGuardedEvent(1, 100, 1, 5, true);
        assertVerdictViolations();
    }

    @Test
    void reportsAnApprovalAboveTheLimit() {
        appendGuardedEvent(1, 60, 0, 1, true);
        appendGuardedEvent(1, 41, 0, 2, true);
        assertVerdictViolations(UNJUSTIFIED_APPROVAL);
    }

    @Test
    void reportsADeclineWithinTheLimit() {
        appendGuardedEvent(1, 60, 0, 1, true);
        appendGuardedEvent(1, 40, 0, 2, false);
        assertVerdictViolations(UNJUSTIFIED_DECLINE);
    }

    @Test
    void reportsARetryWithAnotherVerdict() {
        events.recordVerdict(appendGuardedEvent(1, 60, 0, 1, true), false);
        assertVerdictViolations(REPLAY_MISMATCH);
    }
}
