package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.protocol.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks which writes of a history a cluster has kept through a restore or an accepted data loss: in each partition a
 * prefix, with every write that was acknowledged before the cut. It fills a second history with the same rows, in which
 * the kept writes are acknowledged and the others are unresolved. Thread-safe.
 *
 * <p>A replica's log can end in attempts that never committed, and whose repetitions were acknowledged in a later epoch.
 * Such a write counts as lost at its acknowledged position, and its attempt must follow every kept acknowledged write.
 */
public final class HistoryPrefix {
    private record Write(WriteTable table, int row) {
        long getOffset() {
            return table.getOffset(row);
        }

        @Override
        public String toString() {
            return table.describeWrite(row);
        }
    }

    private record UncommittedAttempt(Write write, Position position) {}

    private final History source;
    private final History copy;
    private final long cutNanos;
    private final boolean mayKeepUncommittedAttempts;
    private final List<UncommittedAttempt> uncommittedAttempts = new ArrayList<>();
    private final Map<Integer, Write> lastKeptByPartition = new HashMap<>();
    private final Map<Integer, Write> firstLostByPartition = new HashMap<>();

    /**
     * Adds the first rows of {@code source} to the empty {@code copy}, which also receives the violations.
     *
     * @param mayKeepUncommittedAttempts true after an accepted data loss, and false for a backup, which is committed
     */
    public HistoryPrefix(
            History source,
            History copy,
            int eventCount,
            int refundCount,
            long cutNanos,
            boolean mayKeepUncommittedAttempts) {
        this.mayKeepUncommittedAttempts = mayKeepUncommittedAttempts;
        this.source = source;
        this.copy = copy;
        this.cutNanos = cutNanos;
        EventTable events = source.getEvents();
        for (int row = 0; row < eventCount; row++) {
            copy.getEvents()
                    .addEvent(
                            events.getEventIndex(row),
                            events.getCard(row),
                            events.getMerchant(row),
                            events.getAmount(row),
                            events.getTimeMillis(row),
                            events.getSentNanos(row));
        }
        RefundTable refunds = source.getRefunds();
        for (int row = 0; row < refundCount; row++) {
            copy.getRefunds()
                    .addRefund(
                            refunds.getEventIndex(row),
                            refunds.getChargeAmount(row),
                            refunds.getAmount(row),
                            refunds.getSentNanos(row));
        }
    }

    /** Records a read of the event in {@code row}; {@code null} means not found. */
    public void recordEvent(int row, @Nullable StoredEvent stored, long receivedNanos) {
        if (stored == null) {
            recordLoss(new Write(source.getEvents(), row));
            return;
        }
        recordKept(new Write(source.getEvents(), row), stored.position());
        copy.getEvents().recordAcknowledgement(row, stored.position(), /* repeated= */ false, receivedNanos);
        copy.getEvents().checkStoredEvent(row, stored);
    }

    /** Records a lookup of the refund in {@code row}; {@code null} means not found. */
    public void recordRefund(int row, @Nullable RefundOutcome outcome, long receivedNanos) {
        RefundTable refunds = source.getRefunds();
        Write write = new Write(refunds, row);
        if (outcome == null) {
            recordLoss(write);
            return;
        }
        recordKept(write, outcome.position());
        if (refunds.isAcknowledged(row)
                && !isUncommittedAttempt(write, outcome.position())
                && !outcome.equals(refunds.getOutcome(row))) {
            addViolation(
                    ViolationKind.REPLAY_MISMATCH,
                    "%s had %s, but is kept as %s".formatted(write, refunds.getOutcome(row), outcome));
        }
        copy.getRefunds().recordOutcome(row, outcome, /* replayed= */ false, receivedNanos);
    }

    /** Runs once, after every row has been recorded. */
    public synchronized void checkPrefix() {
        firstLostByPartition.forEach((partition, lost) -> {
            Write kept = lastKeptByPartition.get(partition);
            if (kept != null && kept.getOffset() > lost.getOffset()) {
                addViolation(ViolationKind.LOST_EVENT, "%s is lost, but the later %s is kept".formatted(lost, kept));
            }
        });
        for (UncommittedAttempt attempt : uncommittedAttempts) {
            Write kept = lastKeptByPartition.get(attempt.position().partition());
            if (kept != null && kept.getOffset() >= attempt.position().offset()) {
                addViolation(
                        ViolationKind.POSITION_CONFLICT,
                        "%s is kept at %s, which does not follow %s"
                                .formatted(attempt.write(), attempt.position(), kept));
            }
        }
    }

    private boolean isUncommittedAttempt(Write write, Position keptPosition) {
        return mayKeepUncommittedAttempts
                && keptPosition.partition() == write.table().getPartition(write.row())
                && keptPosition.epoch() < write.table().getEpoch(write.row());
    }

    private synchronized void recordKept(Write write, Position position) {
        if (write.table().isRefused(write.row())) {
            addViolation(ViolationKind.REFUSED_WRITE_APPLIED, "%s is kept at %s".formatted(write, position));
        } else if (write.table().isAcknowledged(write.row()) && isUncommittedAttempt(write, position)) {
            recordLoss(write);
            uncommittedAttempts.add(new UncommittedAttempt(write, position));
        } else if (write.table().isAcknowledged(write.row())) {
            if (!position.equals(write.table().getPosition(write.row()))) {
                addViolation(ViolationKind.POSITION_CONFLICT, "%s is kept at %s".formatted(write, position));
            }
            lastKeptByPartition.merge(
                    position.partition(), write, (first, second) -> isBefore(first, second) ? second : first);
        }
    }

    private synchronized void recordLoss(Write write) {
        WriteTable table = write.table();
        if (!table.isAcknowledged(write.row())) {
            return;
        }
        if (table.getAcknowledgedNanos(write.row()) < cutNanos) {
            addViolation(ViolationKind.LOST_EVENT, "%s precedes cutNanos=%s, but is lost".formatted(write, cutNanos));
        }
        firstLostByPartition.merge(
                table.getPartition(write.row()), write, (first, second) -> isBefore(first, second) ? first : second);
    }

    private static boolean isBefore(Write first, Write second) {
        return first.getOffset() < second.getOffset();
    }

    private void addViolation(ViolationKind kind, String detail) {
        copy.getViolations().add(kind, () -> detail);
    }
}
