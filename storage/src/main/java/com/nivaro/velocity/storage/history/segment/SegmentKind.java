package com.nivaro.velocity.storage.history.segment;

/** The records that share segments, because they have the same lifetime. The order of the constants is stored. */
public enum SegmentKind {
    /** One stream's events in all versions, with the feed records of its guarded appends. */
    EVENTS,
    /** Bindings, outcomes, their feed records, and records of unknown kinds. */
    PERMANENT,
    KEY_STATE,
    /** One stream's first answers. */
    ANSWERS,
    /** Blocks of deltas that have waited too long for their destination. */
    OUTBOX
}
