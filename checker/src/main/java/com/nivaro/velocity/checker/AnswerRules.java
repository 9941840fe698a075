package com.nivaro.velocity.checker;

import com.nivaro.velocity.protocol.Position;

/** The rules that relate one answer to its own request. */
public final class AnswerRules {
    private AnswerRules() {}

    /** Returns whether a read's labels are allowed by its {@code maxStalenessMillis}. A partial answer must be stale, by any amount. */
    public static boolean isWithinStalenessBound(
            long maxStalenessMillis, boolean isStale, long stalenessMillis, boolean isPartial) {
        return isPartial ? isStale : stalenessMillis <= maxStalenessMillis && (maxStalenessMillis > 0 || !isStale);
    }

    /** Returns how stale a source may be in a stale answer: by the label, and unless it is named as missing also by the bound. */
    public static long getSourceStalenessMillis(long maxStalenessMillis, long stalenessMillis, boolean isMissing) {
        return isMissing ? stalenessMillis : Math.min(stalenessMillis, maxStalenessMillis);
    }

    /** Returns whether a read at {@code position} was served before {@code minimum}, a position of its token. */
    public static boolean precedesMinimum(Position position, Position minimum) {
        return position.partition() == minimum.partition() && position.offset() < minimum.offset();
    }

    /** Returns whether a refund of {@code amount} must be approved, after earlier approvals of {@code refunded}. */
    public static boolean isRefundable(long chargeAmount, long refunded, long amount) {
        return amount <= chargeAmount - refunded;
    }
}
