package com.nivaro.velocity.testkit.history;

import com.nivaro.velocity.protocol.Position;

/**
 * The outcome of a refund, from an answer or from the outcome feed.
 *
 * @param refunded the charge's {@code refunded} field after the decision, or {@link #NOT_REPORTED}
 * @param decisionIdHash 64 bits of the decision id
 */
public record RefundOutcome(Position position, Verdict verdict, long refunded, long decisionIdHash) {
    public static final long NOT_REPORTED = Long.MIN_VALUE;

    /** Whether the refund was approved, and otherwise why not. */
    public enum Verdict {
        APPROVED,
        EXCEEDS_REFUNDABLE_AMOUNT,
        EVENT_NOT_FOUND,
        /** The reason {@code event_not_found}, at a log time at which the charge can have passed its retention. */
        EVENT_EXPIRED,
        OTHER_REASON
    }
}
