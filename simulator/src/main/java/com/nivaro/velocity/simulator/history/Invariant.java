package com.nivaro.velocity.simulator.history;

import java.util.Arrays;

/** The properties that every run must have. The prefix names the promise. */
public enum Invariant {
    /** An identity is applied at one position with one payload, and every other payload for it is a conflict. */
    P1_ONE_EFFECT_PER_EVENT,
    /** An idempotency key has one outcome, which every retry replays. */
    P1_ONE_OUTCOME_PER_KEY,
    /** A refund is approved exactly if the charge exists and covers it after all earlier refunds. */
    P1_REFUNDS_WITHIN_CHARGE,
    /** A decision on an account has the outcome and the state that follow from all earlier ones, so no limit is exceeded. */
    P1_SERIAL_ACCOUNT_DECISIONS,
    /** At the instant of an acknowledgement, the write has been synced in two zones. */
    P2_DURABLE_IN_TWO_ZONES,
    /** When a move is complete, the remaining replicas have synced every acknowledged write in two zones. */
    P2_DURABLE_AFTER_MOVE,
    /** An acknowledged event is still stored at the end, and a stored event was submitted. */
    P3_ACKNOWLEDGED_IS_STORED,
    /** A merchant's values are those of the events at the source positions that the answer lists. */
    P3_EXACT_MERCHANT_VALUES,
    /** A card's values, and a stored event, are those at the reported position and time. */
    P4_EXACT_VALUES_AT_POSITION,
    /** An offset belongs to one epoch, and epochs rise with offsets. */
    P4_ONE_HISTORY_PER_PARTITION,
    /** The reported time is close to the true time, whatever one node's clock says. */
    P4_ACCURATE_TIME,
    /** A read of any kind is served at or after the minimum position in its own partition. */
    P4_AT_OR_AFTER_MIN_POSITION,
    /** A merchant's answer reflects the charges and refunds behind the minimum positions of its request. */
    P5_TOKEN_IS_REFLECTED,
    /** A write, or a read not labelled stale, reflects everything that was answered before it was sent. */
    P6_REAL_TIME_ORDER,
    /** A read labelled stale is no staler than it says, and no source that it does not name as missing is staler than allowed. */
    P6_STALENESS_BOUND,
    P6_ONE_OWNER_PER_EPOCH,
    /** An append with {@code exclude_current} has the position, time and values of its first answer, or no values. */
    P4_RETRY_REPLAYS_FIRST_ANSWER,
    /** The primary and local keys of a feature set are those just before the event, and every retry gets the same. */
    P4_FEATURES_PRECEDE_EVENT,
    /** A secondary key of a feature set has the values of some events before the event, and of all that its staleness promises. */
    P4_SECONDARY_FEATURES_EXCLUDE_EVENT,
    /** A refused attempt has no effect, a conflict is final, and only the documented errors leave a binding. */
    ERRORS_KEEP_THEIR_PROMISES,
    /** No write of a key follows its erasure, and no read at or after it has the key's data. */
    ERASED_KEY_IS_HIDDEN,
    /** Once a replica reports an erasure as purged, none of its files has the key. */
    ERASED_KEY_IS_PURGED,
    /** A valid request is not refused as invalid. */
    NO_UNEXPECTED_ERROR,
    /** No node throws, as it does when one of its own invariants fails. */
    NO_CRASH,
    /** After the faults end, every move completes, every node serves and every request gets a definite answer. */
    LIVENESS;

    /** Throws a {@link InvariantViolation} unless {@code holds}; {@code evidence} is printed with it. */
    public void check(boolean holds, String description, Object... evidence) {
        if (!holds) {
            throw new InvariantViolation(this, description + " " + Arrays.toString(evidence), null);
        }
    }
}
