package com.nivaro.velocity.processor.definition;

/**
 * What a decision acts on. Every decision also sees the aggregates and the state of the primary key. The
 * ordinal is stored, so add constants only at the end.
 */
public enum DecisionTarget {
    /** A stored event. An idempotency key deduplicates the request. */
    EVENT,
    /** A primary or local key, without an event. An idempotency key deduplicates the request. */
    KEY,
    /** The event that is being appended, whose identity deduplicates the request. */
    APPEND
}
