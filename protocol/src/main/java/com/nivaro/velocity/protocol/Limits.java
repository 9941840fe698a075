package com.nivaro.velocity.protocol;

/** Limits that clients and nodes both enforce. */
public final class Limits {
    /** The UTF-8 size of a key, an event id or an idempotency key. */
    public static final int MAX_KEY_BYTES = 256;

    public static final int MAX_EVENT_BYTES = 16 * 1024;
    public static final int MAX_REQUEST_FRAME_BYTES = 64 * 1024;

    /** The UTF-8 size of a schema that is applied to a live cluster, which must fit a request. */
    public static final int MAX_SCHEMA_BYTES = 60 * 1024;

    public static final int MAX_OUTCOME_FEED_COUNT = 256;
    public static final int MAX_LISTED_EVENT_COUNT = 1000;
    public static final int MAX_PARTITION_COUNT = 4096;
    public static final long MAX_FUTURE_MILLIS = 10_000;
    public static final long MAX_TIMEOUT_MILLIS = 600_000;

    /** The erased keys of one stream beyond which a partition refuses an erasure. Each of its checkpoints has them all, in about 50 bytes each. */
    public static final int MAX_TOMBSTONE_COUNT = 100_000;

    /** Those up to which it takes the tombstones of other partitions, which may have erased keys at the same time. */
    public static final int MAX_FORWARDED_TOMBSTONE_COUNT = 2 * MAX_TOMBSTONE_COUNT;

    private Limits() {}
}
