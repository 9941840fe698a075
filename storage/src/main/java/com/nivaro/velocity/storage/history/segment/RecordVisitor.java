package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.EventColumns;
import com.nivaro.velocity.processor.format.RecordScan;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Receives the records of a scan. */
public interface RecordVisitor {
    /**
     * Returns whether to continue.
     *
     * @param array starts with the key, directly followed by the value, and is valid only during the call
     */
    boolean visitRecord(long address, byte[] array, int keyLength, int valueLength) throws IOException;

    /** See {@code RecordScan#visitRedactedRecord}. */
    default boolean visitRedactedRecord(long address, byte[] array, int keyLength, int valueLength) throws IOException {
        return visitRecord(address, array, keyLength, valueLength);
    }

    /** See {@code RecordScan#findUpdateVisitor}. Only a scan of events asks. */
    default RecordScan.@Nullable UpdateVisitor findUpdateVisitor() {
        return null;
    }

    /** See {@code RecordScan#findColumnVisitor}. Only a scan of events asks. */
    default EventColumns.@Nullable Visitor findColumnVisitor() {
        return null;
    }
}
