package com.nivaro.velocity.processor.format;

/**
 * A bounded visit of the checkpointed records that follow a key, in unsigned order of their keys. It is used by one
 * thread at a time.
 */
public interface RecordScan {
    /** Returns the first key to visit, if it exists. */
    byte[] getStartKey();

    /** Returns whether to continue with the next record. */
    boolean visitRecord(byte[] key, byte[] value);
}
