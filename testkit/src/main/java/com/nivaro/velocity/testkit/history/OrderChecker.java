package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.checker.AnswerRules;
import com.nivaro.velocity.protocol.Position;
import java.util.concurrent.TimeUnit;

/** Checks that positions agree with each other and with the real-time order of requests and answers. */
final class OrderChecker {
    private final HistoryOptions options;
    private final ViolationLog violations;

    OrderChecker(HistoryOptions options, ViolationLog violations) {
        this.options = options;
        this.violations = violations;
    }

    /** Checks each write of {@code subjects} against {@code others}, which are of the same partition. */
    void checkWrites(WriteSequence subjects, WriteSequence others) {
        WriteTable table = subjects.getTable();
        WriteTable otherTable = others.getTable();
        for (int row : subjects.getRows()) {
            int prefixLength = others.countWritesThrough(table.getOffset(row));
            int omittedRow = others.findOmittedRow(prefixLength, table.getSentNanos(row));
            if (omittedRow != WriteSequence.NO_ROW) {
                violations.add(
                        ViolationKind.REAL_TIME_ORDER,
                        () -> "%s was sent after, but is logged before, %s"
                                .formatted(table.describeWrite(row), otherTable.describeWrite(omittedRow)));
            }
            boolean isLastOfPrefix = table.equals(otherTable) && others.getRows()[prefixLength - 1] == row;
            int previousIndex = prefixLength - (isLastOfPrefix ? 2 : 1);
            if (previousIndex >= 0) {
                checkDistinctPositions(otherTable, others.getRows()[previousIndex], table, row);
            }
        }
    }

    private void checkDistinctPositions(WriteTable previousTable, int previousRow, WriteTable table, int row) {
        if (previousTable.getOffset(previousRow) == table.getOffset(row)
                || previousTable.getEpoch(previousRow) > table.getEpoch(row)) {
            violations.add(
                    ViolationKind.POSITION_CONFLICT,
                    () -> "%s and %s cannot be in one log"
                            .formatted(previousTable.describeWrite(previousRow), table.describeWrite(row)));
        }
    }

    /**
     * Checks that an answer which reflects {@code writes} through {@code offset} is as fresh as its label says, and
     * reflects nothing that was sent later. A replica measures its staleness after the read was sent, so an honest
     * answer includes everything acknowledged before the send time minus the staleness.
     */
    void checkFreshness(AnswerTable answers, int row, int source, WriteSequence writes, long offset) {
        AggregateAnswer answer = answers.getAnswer(row);
        int prefixLength = writes.countWritesThrough(offset);
        long stalenessMillis = AnswerRules.getSourceStalenessMillis(
                answer.maxStalenessMillis(),
                answer.stalenessMillis(),
                answers.getMissingSources(row).contains(source));
        long stalenessNanos = answer.stale() ? TimeUnit.MILLISECONDS.toNanos(stalenessMillis) : 0;
        int omittedRow = writes.findOmittedRow(prefixLength, answer.sentNanos() - stalenessNanos);
        if (omittedRow != WriteSequence.NO_ROW) {
            violations.add(
                    ViolationKind.STALE_ANSWER,
                    () -> answers.describeAnswer(row) + " omits "
                            + writes.getTable().describeWrite(omittedRow));
        }
        int prematureRow = writes.findPrematureRow(prefixLength, answer.receivedNanos());
        if (prematureRow != WriteSequence.NO_ROW) {
            violations.add(
                    ViolationKind.REAL_TIME_ORDER,
                    () -> answers.describeAnswer(row) + " covers the later "
                            + writes.getTable().describeWrite(prematureRow));
        }
    }

    /** Checks that the token of an answer does not cover {@code omittedRow}, the first write of its key that it omits. */
    void checkTokenIsReflected(AnswerTable answers, int row, WriteTable writes, int omittedRow) {
        Position minimum = answers.getAnswer(row).minimumPosition();
        if (minimum != null
                && minimum.partition() == writes.getPartition(omittedRow)
                && minimum.offset() >= writes.getOffset(omittedRow)) {
            violations.add(
                    ViolationKind.MINIMUM_POSITION,
                    () -> answers.describeAnswer(row) + " omits " + writes.describeWrite(omittedRow));
        }
    }

    /** Checks an answer against what its own request asked for. */
    void checkBounds(AnswerTable answers, int row) {
        AggregateAnswer answer = answers.getAnswer(row);
        if (!AnswerRules.isWithinStalenessBound(
                answer.maxStalenessMillis(),
                answer.stale(),
                answer.stalenessMillis(),
                !answers.getMissingSources(row).isEmpty())) {
            violations.add(ViolationKind.STALE_ANSWER, () -> answers.describeAnswer(row) + " exceeds its bound");
        }
        Position minimum = answer.minimumPosition();
        if (minimum != null && AnswerRules.precedesMinimum(answer.position(), minimum)) {
            violations.add(ViolationKind.MINIMUM_POSITION, () -> answers.describeAnswer(row));
        }
        long sentMillis = options.originMillis() + TimeUnit.NANOSECONDS.toMillis(answer.sentNanos());
        long receivedMillis = options.originMillis() + TimeUnit.NANOSECONDS.toMillis(answer.receivedNanos());
        if (answer.asOfMillis() < sentMillis - options.maxClockSkewMillis()
                || answer.asOfMillis() > receivedMillis + options.maxClockSkewMillis()) {
            violations.add(
                    ViolationKind.WRONG_AS_OF,
                    () -> "%s was served between %s and %s"
                            .formatted(answers.describeAnswer(row), sentMillis, receivedMillis));
        }
    }

    /** Checks that the answers of one key come from one partition, whose position determines the source offsets. */
    void checkPositionsOfKey(AnswerTable answers, int[] unsortedRows) {
        int[] rows = Rows.sortRows(unsortedRows, answers::getOffset);
        for (int index = 1; index < rows.length; index++) {
            int previousRow = rows[index - 1];
            int row = rows[index];
            boolean isSameOffset = answers.getOffset(previousRow) == answers.getOffset(row);
            boolean isConsistent = answers.getPartition(previousRow) == answers.getPartition(row);
            for (int source = 0; source < answers.getSourceCount(); source++) {
                long advance =
                        answers.getReflectedOffset(row, source) - answers.getReflectedOffset(previousRow, source);
                isConsistent &= isSameOffset ? advance == 0 : advance >= 0;
            }
            if (!isConsistent) {
                violations.add(
                        ViolationKind.POSITION_CONFLICT,
                        () -> "%s and %s cannot come from one log"
                                .formatted(answers.describeAnswer(previousRow), answers.describeAnswer(row)));
            }
        }
    }
}
