package com.nivaro.velocity.processor;

/** Tells the storage which records it may delete, as of one checkpoint. Thread-safe. */
public interface RecordExpiry {
    long NEVER = Long.MAX_VALUE;

    long logTime();

    /** Returns whether the record has expired at {@link #logTime}. */
    boolean isExpired(byte[] key, byte[] value);

    /** Returns the log time at which a purge is due because of this record, or {@link #NEVER}. */
    long getPurgeTime(byte[] key, byte[] value);
}
