package com.nivaro.velocity.storage.history.segment.row;

/**
 * The constants of the records that have columns. They are repeated here, because stored rows must decode to the same
 * bytes after the processor's formats have changed. A record that does not follow them is stored whole.
 */
public final class RecordLayout {
    public static final int KIND_EVENT = 0;
    public static final int KIND_BINDING = 1;
    public static final int KIND_OUTCOME = 2;
    public static final int KIND_FEED = 3;
    public static final int KIND_STATE = 4;
    public static final int KIND_ANSWER = 5;
    public static final int KIND_OUTBOX = 6;
    public static final int KIND_BITS = 4;
    public static final int KIND_MASK = (1 << KIND_BITS) - 1;

    static final int FLAG_EXPLICIT_TIME = 1;
    static final int FLAG_MUTABLE_FIELDS = 2;
    static final int FLAG_OUTCOME = 4;
    static final int FLAG_CONFLICT_TIME = 16;
    static final int FLAG_LOG_TIME = 32;

    static final int OUTCOME_FULL = 2;
    static final int OUTCOME_WITH_SENT_BODY = 3;
    static final int OUTCOME_COMPACT = 5;

    /** The feed record's value is the outcome. */
    static final int FEED_OUTCOME = 0;

    /** The feed record's value is this byte, the sized key of the event and its value. */
    static final int FEED_EVENT = 4;

    private RecordLayout() {}
}
