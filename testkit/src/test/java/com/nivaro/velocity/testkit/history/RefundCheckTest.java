package com.nivaro.velocity.testkit.history;

import static com.nivaro.velocity.testkit.history.RefundOutcome.Verdict.APPROVED;
import static com.nivaro.velocity.testkit.history.RefundOutcome.Verdict.EVENT_NOT_FOUND;
import static com.nivaro.velocity.testkit.history.RefundOutcome.Verdict.EXCEEDS_REFUNDABLE_AMOUNT;
import static com.nivaro.velocity.testkit.history.ViolationKind.APPLIED_TWICE;
import static com.nivaro.velocity.testkit.history.ViolationKind.DUPLICATE_DECISION_ID;
import static com.nivaro.velocity.testkit.history.ViolationKind.LOST_EVENT;
import static com.nivaro.velocity.testkit.history.ViolationKind.OUTCOME_FEED;
import static com.nivaro.velocity.testkit.history.ViolationKind.POSITION_CONFLICT;
import static com.nivaro.velocity.testkit.history.ViolationKind.REFUSED_WRITE_APPLIED;
import static com.nivaro.velocity.testkit.history.ViolationKind.REPLAY_MISMATCH;
import static com.nivaro.velocity.testkit.history.ViolationKind.UNJUSTIFIED_APPROVAL;
import static com.nivaro.velocity.testkit.history.ViolationKind.UNJUSTIFIED_DECLINE;
import static com.nivaro.velocity.testkit.history.ViolationKind.WRONG_REFUNDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.testkit.history.RefundOutcome.Verdict;
import org.junit.jupiter.api.Test;

/** All refunds race for one charge of 100. */
class RefundCheckTest extends HistoryFixture {
    private static RefundOutcome createOutcome(long offset, Verdict verdict, long refunded) {
        return new RefundOutcome(createPosition(0, offset), verdict, refunded, offset);
    }

    private int sendRefund(int amount) {
        return refunds.addRefund(0, 100, amount, toNanos(100));
    }

    private int decideRefund(int amount, RefundOutcome outcome) {
        int row = sendRefund(amount);
        refunds.recordOutcome(row, outcome, false, toNanos(110));
        return row;
    }

    private void readCharge(long refunded) {
        StoredEvent charge = new StoredEvent(createPosition(0, 1), ORIGIN_MILLIS, 100, "merchant-0", refunded);
        refunds.streamChargeRows().forEach(row -> refunds.recordStoredCharge(row, charge));
    }

    private void readFeed(int... rows) {
        for (int row : rows) {
            refunds.recordFeedEntry(row, refunds.getOutcome(row));
        }
        refunds.recordFeedEnd();
    }

    @Test
    void acceptsRaceThatFollowsTheLogOrder() {
        int third = decideRefund(40, createOutcome(12, APPROVED, 100));
        int second = decideRefund(41, createOutcome(11, EXCEEDS_REFUNDABLE_AMOUNT, 60));
        int first = decideRefund(60, createOutcome(10, APPROVED, 60));
        refunds.recordOutcome(first, createOutcome(10, APPROVED, 60), true, toNanos(200));
        refunds.recordFailure(sendRefund(1), ErrorCode.NO_QUORUM);
        readCharge(100);
        readFeed(first, second, third);
        assertThat(refunds.streamChargeRows()).containsExactly(third);
        assertViolations();
    }

    @Test
    void reportsChargeThatIsRefundedTwice() {
        decideRefund(100, createOutcome(10, APPROVED, 100));
        decideRefund(100, createOutcome(11, APPROVED, 100));
        assertViolations(UNJUSTIFIED_APPROVAL);
    }

    @Test
    void reportsDeclineOfARefundableAmount() {
        decideRefund(100, createOutcome(10, EXCEEDS_REFUNDABLE_AMOUNT, 0));
        assertViolations(UNJUSTIFIED_DECLINE);
    }

    @Test
    void reportsAcknowledgedChargeThatARefundDoesNotFind() {
        decideRefund(101, createOutcome(10, EVENT_NOT_FOUND, RefundOutcome.NOT_REPORTED));
        assertViolations(UNJUSTIFIED_DECLINE);
    }

    @Test
    void acceptsRefundThatIsDecidedAfterItsChargeHasExpired() {
        decideRefund(30, createOutcome(10, APPROVED, 30));
        decideRefund(30, createOutcome(11, Verdict.EVENT_EXPIRED, RefundOutcome.NOT_REPORTED));
        assertViolations();
    }

    @Test
    void reportsWrongTotalInAnAnswer() {
        decideRefund(30, createOutcome(10, APPROVED, 60));
        assertViolations(WRONG_REFUNDED);
    }

    @Test
    void reportsWrongStoredTotal() {
        decideRefund(30, createOutcome(10, APPROVED, 30));
        readCharge(60);
        assertViolations(WRONG_REFUNDED);
    }

    @Test
    void reportsChargeThatIsNotStored() {
        refunds.recordStoredCharge(decideRefund(30, createOutcome(10, APPROVED, 30)), null);
        assertViolations(LOST_EVENT);
    }

    @Test
    void reportsReplayWithAnotherVerdict() {
        int row = decideRefund(100, createOutcome(10, APPROVED, 100));
        refunds.recordOutcome(row, createOutcome(10, EXCEEDS_REFUNDABLE_AMOUNT, 100), true, toNanos(200));
        assertViolations(REPLAY_MISMATCH);
    }

    @Test
    void reportsIdempotencyKeyThatIsExecutedTwice() {
        int row = decideRefund(30, createOutcome(10, APPROVED, 30));
        refunds.recordOutcome(row, createOutcome(11, APPROVED, 60), false, toNanos(200));
        assertViolations(REPLAY_MISMATCH, APPLIED_TWICE);
    }

    @Test
    void reportsRefundAtThePositionOfAnEvent() {
        decideRefund(30, createOutcome(10, APPROVED, 30));
        appendEvent(0, 1, 100, createPosition(0, 10));
        assertViolations(POSITION_CONFLICT);
    }

    @Test
    void reportsDecisionIdOfTwoRefunds() {
        decideRefund(30, createOutcome(10, APPROVED, 30));
        decideRefund(30, new RefundOutcome(createPosition(0, 11), APPROVED, 60, 10));
        assertViolations(DUPLICATE_DECISION_ID);
    }

    @Test
    void reportsOutcomeThatTheFeedOmits() {
        decideRefund(30, createOutcome(10, APPROVED, 30));
        readFeed();
        assertViolations(OUTCOME_FEED);
    }

    @Test
    void reportsOutcomeThatThePartOfTheFeedWhichWasReadOmits() {
        decideRefund(30, createOutcome(10, APPROVED, 30));
        int second = decideRefund(30, createOutcome(11, APPROVED, 60));
        decideRefund(30, createOutcome(12, APPROVED, 90));
        refunds.recordFeedEntry(second, refunds.getOutcome(second));
        assertViolations(OUTCOME_FEED);
        assertThat(history.getViolations().getCount()).isEqualTo(1);
    }

    @Test
    void reportsOutcomeThatTheFeedRepeats() {
        int row = decideRefund(30, createOutcome(10, APPROVED, 30));
        readFeed(row, row);
        assertViolations(OUTCOME_FEED);
    }

    @Test
    void reportsFeedThatIsOutOfOrder() {
        int first = decideRefund(30, createOutcome(10, APPROVED, 30));
        readFeed(decideRefund(30, createOutcome(11, APPROVED, 60)), first);
        assertViolations(OUTCOME_FEED);
    }

    @Test
    void reportsOutcomeThatTheFeedChanges() {
        refunds.recordFeedEntry(decideRefund(30, createOutcome(10, APPROVED, 30)), createOutcome(10, APPROVED, 31));
        assertViolations(OUTCOME_FEED);
    }

    @Test
    void reportsRefusedRefundInTheFeed() {
        int row = sendRefund(30);
        refunds.recordFailure(row, ErrorCode.NO_QUORUM);
        refunds.recordFeedEntry(row, createOutcome(10, APPROVED, 30));
        assertViolations(REFUSED_WRITE_APPLIED);
    }
}
