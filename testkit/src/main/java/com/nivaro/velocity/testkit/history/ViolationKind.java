package com.nivaro.velocity.testkit.history;

/** The ways in which a history can contradict the guarantees; {@code docs/internals/load-generator.md} describes each. */
public enum ViolationKind {
    WRONG_AGGREGATES,
    WRONG_ADDED_AGGREGATE,
    WRONG_FEATURE,
    WRONG_AS_OF,
    APPLIED_TWICE,
    POSITION_CONFLICT,
    REAL_TIME_ORDER,
    STALE_ANSWER,
    MINIMUM_POSITION,
    LOST_EVENT,
    REFUSED_WRITE_APPLIED,
    WRONG_STORED_EVENT,
    CONFLICT_NOT_DETECTED,
    REPLAY_MISMATCH,
    UNJUSTIFIED_APPROVAL,
    UNJUSTIFIED_DECLINE,
    WRONG_REFUNDED,
    DUPLICATE_DECISION_ID,
    OUTCOME_FEED,
    UNEXPECTED_ERROR,
    UNVERIFIED
}
