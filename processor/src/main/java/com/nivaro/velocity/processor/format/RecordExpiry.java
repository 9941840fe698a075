package com.nivaro.velocity.processor.format;

/** Tells the storage which records it may delete, as of one checkpoint. Thread-safe. */
public interface RecordExpiry {
    long NEVER = Long.MAX_VALUE;

    /** Returns the log time, or the earlier time at which the retention horizon has paused. */
    long logTime();

    /** Returns whether the purge times of the records of earlier checkpoints are too late. */
    default boolean isRetentionShortened() {
        return false;
    }

    /** Returns whether the record has expired at {@link #logTime}. */
    boolean isExpired(byte[] key, byte[] value);

    /** Returns the log time at which a purge is due because of this record, or {@link #NEVER}. */
    long getPurgeTime(byte[] key, byte[] value);
}
