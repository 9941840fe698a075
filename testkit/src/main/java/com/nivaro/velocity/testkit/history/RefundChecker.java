package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.checker.AnswerRules;
import com.nivaro.velocity.testkit.history.RefundOutcome.Verdict;
import java.util.Arrays;

/** Replays the refunds of each charge in log order, and compares each outcome and the stored total with the model. */
final class RefundChecker {
    private static final int TASK_COUNT = 31;

    private final RefundTable refunds;
    private final ViolationLog violations;

    RefundChecker(RefundTable refunds, ViolationLog violations) {
        this.refunds = refunds;
        this.violations = violations;
    }

    void checkRefunds() {
        Arrays.stream(Rows.splitByPartition(
                        refunds.streamRows(), row -> refunds.getEventIndex(row) % TASK_COUNT, TASK_COUNT))
                .parallel()
                .forEach(rows -> Rows.forEachGroup(rows, refunds::getEventIndex, this::checkCharge));
        int[] decidedRows = refunds.streamRows().filter(refunds::isAcknowledged).toArray();
        for (int row : decidedRows) {
            if (refunds.isMissingFromFeed(row)) {
                violations.add(ViolationKind.OUTCOME_FEED, () -> refunds.describeWrite(row) + " is not listed");
            }
        }
        checkDecisionIds(decidedRows);
    }

    private void checkCharge(int[] rows) {
        if (Arrays.stream(rows).anyMatch(refunds::isUnresolved)) {
            return;
        }
        long refunded = 0;
        int[] decidedRows = Arrays.stream(rows).filter(refunds::isAcknowledged).toArray();
        for (int row : Rows.sortRows(decidedRows, refunds::getOffset)) {
            refunded = checkOutcome(row, refunded);
        }
        long expectedRefunded = refunded;
        long storedRefunded = refunds.getStoredRefunded(rows[0]);
        if (storedRefunded != RefundOutcome.NOT_REPORTED && storedRefunded != expectedRefunded) {
            violations.add(
                    ViolationKind.WRONG_REFUNDED,
                    () -> "the charge of %s stores refunded=%s, but approvals add up to %s"
                            .formatted(refunds.describeWrite(rows[0]), storedRefunded, expectedRefunded));
        }
    }

    /** Returns the total of the charge's approved refunds after this one. */
    private long checkOutcome(int row, long refundedBefore) {
        RefundOutcome outcome = refunds.getOutcome(row);
        if (outcome.verdict() == Verdict.EVENT_EXPIRED) {
            return refundedBefore;
        }
        boolean isRefundable =
                AnswerRules.isRefundable(refunds.getChargeAmount(row), refundedBefore, refunds.getAmount(row));
        boolean isApproved = outcome.verdict() == Verdict.APPROVED;
        long refundedAfter = refundedBefore + (isApproved ? refunds.getAmount(row) : 0);
        if (outcome.verdict() != (isRefundable ? Verdict.APPROVED : Verdict.EXCEEDS_REFUNDABLE_AMOUNT)) {
            ViolationKind kind = isApproved ? ViolationKind.UNJUSTIFIED_APPROVAL : ViolationKind.UNJUSTIFIED_DECLINE;
            reportOutcome(kind, row, refundedBefore);
        } else if (outcome.refunded() != refundedAfter
                && (isApproved || outcome.refunded() != RefundOutcome.NOT_REPORTED)) {
            reportOutcome(ViolationKind.WRONG_REFUNDED, row, refundedBefore);
        }
        return refundedAfter;
    }

    private void reportOutcome(ViolationKind kind, int row, long refundedBefore) {
        violations.add(
                kind,
                () -> "%s had %s, while earlier approvals add up to %s"
                        .formatted(refunds.describeWrite(row), refunds.getOutcome(row), refundedBefore));
    }

    private void checkDecisionIds(int[] decidedRows) {
        long[] hashes =
                Arrays.stream(decidedRows).mapToLong(refunds::getDecisionIdHash).toArray();
        Arrays.parallelSort(hashes);
        for (int index = 1; index < hashes.length; index++) {
            long hash = hashes[index];
            if (hash == hashes[index - 1]) {
                violations.add(
                        ViolationKind.DUPLICATE_DECISION_ID,
                        () -> Arrays.stream(decidedRows)
                                .filter(row -> refunds.getDecisionIdHash(row) == hash)
                                .limit(2)
                                .mapToObj(refunds::describeWrite)
                                .toList()
                                .toString());
            }
        }
    }
}
