package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.checker.ExcludingAnswer;
import com.nivaro.velocity.testkit.history.RowTable.Column;
import java.lang.foreign.Arena;
import org.jspecify.annotations.Nullable;

/** Every event that has a verified card or a verified merchant. */
public final class EventTable extends WriteTable {
    private static final Column CARD = LAST_SHARED_COLUMN.createNext(Integer.BYTES);
    private static final Column MERCHANT = CARD.createNext(Integer.BYTES);
    private static final Column TIME_MILLIS = MERCHANT.createNext(Long.BYTES);
    private static final Column FIRST_AS_OF_MILLIS = TIME_MILLIS.createNext(Long.BYTES);
    /** Of a guarded append: 0 until it is answered. */
    private static final Column VERDICT = FIRST_AS_OF_MILLIS.createNext(Byte.BYTES);

    private static final int APPROVED = 1;
    private static final int DECLINED = 2;

    private final KeyNames names;

    EventTable(Arena arena, KeyNames names, ViolationLog violations) {
        super(arena, VERDICT, violations);

        this.names = names;
    }

    /** Adds an event before its first attempt is sent, and returns its row. */
    public int addEvent(long eventIndex, int card, int merchant, int amount, long timeMillis, long sentNanos) {
        int row = addWrite(eventIndex, amount, sentNanos);
        table.set(row, CARD, card);
        table.set(row, MERCHANT, merchant);
        table.set(row, TIME_MILLIS, timeMillis);
        return row;
    }

    public int getCard(int row) {
        return table.getInt(row, CARD);
    }

    public int getMerchant(int row) {
        return table.getInt(row, MERCHANT);
    }

    public long getTimeMillis(int row) {
        return table.get(row, TIME_MILLIS);
    }

    /** Records the verdict in an answer to a guarded append, which must be that of every earlier answer. */
    public void recordVerdict(int row, boolean isApproved) {
        synchronized (getLock(row)) {
            if (table.get(row, VERDICT) == 0) {
                table.set(row, VERDICT, isApproved ? APPROVED : DECLINED);
            } else if (isApproved != isApproved(row)) {
                violations.add(
                        ViolationKind.REPLAY_MISMATCH,
                        () -> "%s had approved=%s and then approved=%s"
                                .formatted(describeWrite(row), !isApproved, isApproved));
            }
        }
    }

    /** Returns false also for an append without a guard. */
    public boolean isDeclined(int row) {
        return table.get(row, VERDICT) == DECLINED;
    }

    boolean hasVerdict(int row) {
        return table.get(row, VERDICT) != 0;
    }

    boolean isApproved(int row) {
        return table.get(row, VERDICT) == APPROVED;
    }

    /** Checks an answer against the event's other answers with {@code exclude_current}. */
    public void checkExcludingAnswer(int row, ExcludingAnswer answer, boolean mayLackValues) {
        synchronized (getLock(row)) {
            String violation = answer.findViolation(table.get(row, FIRST_AS_OF_MILLIS), mayLackValues);
            if (violation != null) {
                violations.add(
                        ViolationKind.REPLAY_MISMATCH,
                        () -> "%s: %s %s".formatted(describeWrite(row), answer, violation));
            } else if (answer.hasValues()) {
                table.set(row, FIRST_AS_OF_MILLIS, answer.asOf());
            }
        }
    }

    /** Checks a read of the event that was sent after its outcome was resolved; {@code null} means not found. */
    public void checkStoredEvent(int row, @Nullable StoredEvent stored) {
        if (stored == null) {
            if (isAcknowledged(row)) {
                violations.add(ViolationKind.LOST_EVENT, () -> describeWrite(row) + " is not stored");
            }
        } else if (isRefused(row)) {
            checkEffect(row, "stored as " + stored);
        } else if (!stored.position().equals(getPosition(row))
                || stored.timeMillis() != getTimeMillis(row)
                || stored.amount() != getAmount(row)
                || !stored.merchantId().equals(names.getMerchantId(getMerchant(row)))) {
            violations.add(ViolationKind.WRONG_STORED_EVENT, () -> describeWrite(row) + " is stored as " + stored);
        }
    }

    @Override
    String describeIdentity(int row) {
        return "event id=%s card=%s merchant=%s time=%s"
                .formatted(
                        names.getEventId(getEventIndex(row)),
                        names.getCardNumber(getCard(row)),
                        names.getMerchantId(getMerchant(row)),
                        getTimeMillis(row));
    }
}
