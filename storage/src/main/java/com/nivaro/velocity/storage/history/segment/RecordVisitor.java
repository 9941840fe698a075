package com.nivaro.velocity.storage.history.segment;

import java.io.IOException;

/** Receives the records of a scan. */
public interface RecordVisitor {
    /**
     * Returns whether to continue.
     *
     * @param array starts with the key, directly followed by the value, and is valid only during the call
     */
    boolean visitRecord(long address, byte[] array, int keyLength, int valueLength) throws IOException;

    /** See {@code RecordScan#needsTexts}. Only a scan of events asks. */
    default boolean needsTexts() {
        return true;
    }
}
