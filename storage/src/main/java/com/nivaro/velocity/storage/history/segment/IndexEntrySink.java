package com.nivaro.velocity.storage.history.segment;

/** Receives the block address of each appended record. */
public interface IndexEntrySink {
    /** Hashes a record key while its record is added. */
    long computeFingerprint(byte[] array, int offset, int length);

    /**
     * Is called once the block is known, so not in the order of the records. Consecutive feed records with one fingerprint
     * and address share a call. Other pairs can repeat, also across appends.
     */
    void addEntry(long fingerprint, long address);
}
