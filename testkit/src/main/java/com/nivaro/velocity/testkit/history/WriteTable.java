package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.checker.CallResults;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.testkit.history.RowTable.Column;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** One row per write identity, which merges the results of all its attempts. Thread-safe. */
public abstract sealed class WriteTable permits EventTable, RefundTable {
    private static final int LOCK_COUNT = 256;

    private static final Column FLAGS = Column.createFirst(Byte.BYTES);
    private static final Column EVENT_INDEX = FLAGS.createNext(Long.BYTES);
    private static final Column AMOUNT = EVENT_INDEX.createNext(Integer.BYTES);
    private static final Column SENT_NANOS = AMOUNT.createNext(Long.BYTES);
    private static final Column ACKNOWLEDGED_NANOS = SENT_NANOS.createNext(Long.BYTES);
    private static final Column PARTITION = ACKNOWLEDGED_NANOS.createNext(Integer.BYTES);
    private static final Column EPOCH = PARTITION.createNext(Integer.BYTES);
    private static final Column OFFSET = EPOCH.createNext(Long.BYTES);
    static final Column LAST_SHARED_COLUMN = OFFSET;

    final RowTable table;
    final ViolationLog violations;
    private final Object[] locks = new Object[LOCK_COUNT];
    /** Guarded by itself. */
    private final BitSet unknownRows = new BitSet();

    WriteTable(Arena arena, Column lastColumn, ViolationLog violations) {
        this.table = new RowTable(arena, lastColumn);
        this.violations = violations;
        Arrays.setAll(locks, _ -> new Object());
    }

    abstract String describeIdentity(int row);

    final int addWrite(long eventIndex, int amount, long sentNanos) {
        int row = table.addRow();
        table.set(row, EVENT_INDEX, eventIndex);
        table.set(row, AMOUNT, amount);
        table.set(row, SENT_NANOS, sentNanos);
        return row;
    }

    final Object getLock(int row) {
        return locks[row % LOCK_COUNT];
    }

    /** Records that one attempt failed, definitely or with an unknown outcome. */
    public final void recordFailure(int row, ErrorCode code) {
        synchronized (getLock(row)) {
            setResults(row, getResults(row).withError(code));
            if (isUnresolved(row)) {
                synchronized (unknownRows) {
                    unknownRows.set(row);
                }
            }
        }
    }

    /** Returns the unresolved rows of which a call has failed since the previous call of this method. */
    public final int[] takeUnknownRows() {
        BitSet rows = new BitSet();
        synchronized (unknownRows) {
            rows.or(unknownRows);
            unknownRows.clear();
        }
        return rows.stream().filter(this::isUnresolved).toArray();
    }

    /**
     * Records one attempt's answer.
     *
     * @param position where the write took effect
     * @param repeated whether the answer was a duplicate or a replay
     */
    public final void recordAcknowledgement(int row, Position position, boolean repeated, long receivedNanos) {
        synchronized (getLock(row)) {
            if (!isAcknowledged(row)) {
                table.set(row, PARTITION, position.partition());
                table.set(row, EPOCH, position.epoch());
                table.set(row, OFFSET, position.offset());
                table.set(row, ACKNOWLEDGED_NANOS, receivedNanos);
            } else if (!position.equals(getPosition(row))
                    || (!repeated && getResults(row).isApplied())) {
                violations.add(
                        ViolationKind.APPLIED_TWICE,
                        () -> "%s was acknowledged again at %s with repeated=%b, receivedNanos=%s"
                                .formatted(describeWrite(row), position, repeated, receivedNanos));
            }
            // The client retries by itself, so a call that is answered as a repetition may have applied the write.
            CallResults results = getResults(row).withAnswer(repeated);
            setResults(row, repeated ? results.withLostAttempt() : results);
        }
    }

    public final int getRowCount() {
        return table.getRowCount();
    }

    public final IntStream streamRows() {
        return table.streamRows();
    }

    public final boolean isAcknowledged(int row) {
        return getResults(row).isAcknowledged();
    }

    /** Returns whether the write can never take effect. */
    public final boolean isRefused(int row) {
        return getResults(row).isRefused();
    }

    /** Returns whether the write must be retried to learn its outcome. Of the refusals, only a conflict resolves it. */
    public final boolean isUnresolved(int row) {
        return !isAcknowledged(row) && !isRefused(row);
    }

    /** Returns the index of the event, or of the charge that a refund targets. */
    public final long getEventIndex(int row) {
        return table.get(row, EVENT_INDEX);
    }

    public final int getAmount(int row) {
        return table.getInt(row, AMOUNT);
    }

    public final long getSentNanos(int row) {
        return table.get(row, SENT_NANOS);
    }

    public final long getAcknowledgedNanos(int row) {
        return table.get(row, ACKNOWLEDGED_NANOS);
    }

    public final int getPartition(int row) {
        return table.getInt(row, PARTITION);
    }

    final long getEpoch(int row) {
        return table.get(row, EPOCH);
    }

    public final long getOffset(int row) {
        return table.get(row, OFFSET);
    }

    final Position getPosition(int row) {
        return new Position(getPartition(row), getEpoch(row), getOffset(row));
    }

    public final String describeWrite(int row) {
        String state = isAcknowledged(row)
                ? "acknowledgedNanos=%s, %s".formatted(getAcknowledgedNanos(row), getPosition(row))
                : isRefused(row) ? "refused" : "outcome unknown";
        return "%s (amount=%s, sentNanos=%s, %s)"
                .formatted(describeIdentity(row), getAmount(row), getSentNanos(row), state);
    }

    /** Reports the promise of an error code that the write breaks by having taken effect, if there is one. */
    final void checkEffect(int row, String evidence) {
        String violation = getResults(row).findEffectViolation();
        if (violation != null) {
            violations.add(
                    ViolationKind.REFUSED_WRITE_APPLIED,
                    () -> "%s %s: it is %s".formatted(describeWrite(row), violation, evidence));
        }
    }

    private CallResults getResults(int row) {
        return new CallResults(table.getInt(row, FLAGS));
    }

    private void setResults(int row, CallResults results) {
        table.set(row, FLAGS, results.flags());
    }
}
