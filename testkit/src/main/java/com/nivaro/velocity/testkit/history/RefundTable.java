package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.testkit.history.RefundOutcome.Verdict;
import com.nivaro.velocity.testkit.history.RowTable.Column;
import java.lang.foreign.Arena;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Every refund, one row per idempotency key. A refund's charge was acknowledged before the refund was sent. */
public final class RefundTable extends WriteTable {
    private static final List<Verdict> VERDICTS = List.of(Verdict.values());

    private static final Column CHARGE_AMOUNT = LAST_SHARED_COLUMN.createNext(Integer.BYTES);
    private static final Column VERDICT = CHARGE_AMOUNT.createNext(Byte.BYTES);
    private static final Column REFUNDED = VERDICT.createNext(Long.BYTES);
    private static final Column DECISION_ID_HASH = REFUNDED.createNext(Long.BYTES);
    private static final Column STORED_REFUNDED = DECISION_ID_HASH.createNext(Long.BYTES);
    private static final Column IS_IN_FEED = STORED_REFUNDED.createNext(Byte.BYTES);

    private final KeyNames names;
    private final Map<Integer, Long> lastFeedOffsetByPartition = new HashMap<>();
    private volatile boolean isFeedComplete;

    RefundTable(Arena arena, KeyNames names, ViolationLog violations) {
        super(arena, IS_IN_FEED, violations);
        this.names = names;
    }

    /** Adds a refund before its first attempt is sent, and returns its row. */
    public int addRefund(long chargeIndex, int chargeAmount, int amount, long sentNanos) {
        int row = addWrite(chargeIndex, amount, sentNanos);
        table.set(row, CHARGE_AMOUNT, chargeAmount);
        table.set(row, STORED_REFUNDED, RefundOutcome.NOT_REPORTED);
        return row;
    }

    public void recordOutcome(int row, RefundOutcome outcome, boolean replayed, long receivedNanos) {
        synchronized (getLock(row)) {
            if (!isAcknowledged(row)) {
                table.set(row, VERDICT, VERDICTS.indexOf(outcome.verdict()));
                table.set(row, REFUNDED, outcome.refunded());
                table.set(row, DECISION_ID_HASH, outcome.decisionIdHash());
            } else if (!outcome.equals(getOutcome(row))) {
                violations.add(
                        ViolationKind.REPLAY_MISMATCH,
                        () -> "%s had %s and then %s".formatted(describeWrite(row), getOutcome(row), outcome));
            }
            recordAcknowledgement(row, outcome.position(), replayed, receivedNanos);
        }
    }

    /** Records the next entry of an outcome feed that is read after all outcomes were resolved. */
    public synchronized void recordFeedEntry(int row, RefundOutcome outcome) {
        Long previousOffset = lastFeedOffsetByPartition.put(
                outcome.position().partition(), outcome.position().offset());
        if (isRefused(row)) {
            checkEffect(row, "listed in the outcome feed, as " + outcome);
        } else if (isInFeed(row)) {
            reportFeedEntry(ViolationKind.OUTCOME_FEED, row, outcome, "is listed again");
        } else if (!outcome.equals(getOutcome(row))) {
            reportFeedEntry(ViolationKind.OUTCOME_FEED, row, outcome, "had " + getOutcome(row) + " but is listed");
        } else if (previousOffset != null
                && previousOffset >= outcome.position().offset()) {
            reportFeedEntry(ViolationKind.OUTCOME_FEED, row, outcome, "is listed after offset=" + previousOffset);
        }
        table.set(row, IS_IN_FEED, 1);
    }

    private void reportFeedEntry(ViolationKind kind, int row, RefundOutcome outcome, String problem) {
        violations.add(kind, () -> "%s %s in the outcome feed, as %s".formatted(describeWrite(row), problem, outcome));
    }

    public void recordFeedEnd() {
        isFeedComplete = true;
    }

    /** Returns the first row of each charge. */
    public IntStream streamChargeRows() {
        IntStream.Builder chargeRows = IntStream.builder();
        Rows.forEachGroup(streamRows().toArray(), this::getEventIndex, rows -> chargeRows.add(rows[0]));
        return chargeRows.build();
    }

    /** Records a final read of the charge of one of {@link #streamChargeRows}; {@code null} means not found. */
    public void recordStoredCharge(int chargeRow, @Nullable StoredEvent stored) {
        if (stored == null) {
            violations.add(
                    ViolationKind.LOST_EVENT, () -> "the charge of " + describeWrite(chargeRow) + " is not stored");
        } else {
            table.set(chargeRow, STORED_REFUNDED, stored.refunded());
        }
    }

    public boolean isApproved(int row) {
        return isAcknowledged(row) && getOutcome(row).verdict() == Verdict.APPROVED;
    }

    RefundOutcome getOutcome(int row) {
        return new RefundOutcome(
                getPosition(row),
                VERDICTS.get(table.getInt(row, VERDICT)),
                table.get(row, REFUNDED),
                getDecisionIdHash(row));
    }

    long getDecisionIdHash(int row) {
        return table.get(row, DECISION_ID_HASH);
    }

    int getChargeAmount(int row) {
        return table.getInt(row, CHARGE_AMOUNT);
    }

    long getStoredRefunded(int chargeRow) {
        return table.get(chargeRow, STORED_REFUNDED);
    }

    /** The feed lists a partition in log order, so it must have listed the outcomes before the last one that was read. */
    synchronized boolean isMissingFromFeed(int row) {
        return !isInFeed(row)
                && (isFeedComplete || getOffset(row) < lastFeedOffsetByPartition.getOrDefault(getPartition(row), 0L));
    }

    /** Returns the number of refunds whose entry in the outcome feed was compared. */
    public long countFeedEntries() {
        return streamRows().parallel().filter(this::isInFeed).count();
    }

    /** Returns the number of charges whose stored {@code refunded} was compared. */
    public long countStoredCharges() {
        return streamRows()
                .parallel()
                .filter(row -> getStoredRefunded(row) != RefundOutcome.NOT_REPORTED)
                .count();
    }

    private boolean isInFeed(int row) {
        return table.get(row, IS_IN_FEED) != 0;
    }

    @Override
    String describeIdentity(int row) {
        return "refund idempotencyKey=%s of event id=%s chargeAmount=%s"
                .formatted(names.getIdempotencyKey(row), names.getEventId(getEventIndex(row)), getChargeAmount(row));
    }
}
