package com.nivaro.velocity.processor.format;

import org.jspecify.annotations.Nullable;

/**
 * A bounded visit of a stream's checkpointed events in the order of their log offsets. An event is visited once, with its
 * first version. It may have expired, and its key may since belong to another event. Used by one thread at a time.
 */
public interface RecordScan {
    /** Receives the later versions of events, in the order in which they are stored among the first ones. */
    interface UpdateVisitor {
        void visitUpdate(byte[] value);

        /**
         * Reports first versions, and returns whether to continue. A scan that starts at {@code lastOffset} visits the
         * updates that this one has not.
         */
        boolean passEvents(int eventCount, long lastOffset);
    }

    int getStreamId();

    /** Returns the lowest offset to visit. */
    long getStartOffset();

    /** Returns the event time up to which events may be left out. */
    long getCutoff();

    /**
     * Returns a visitor to which the store may pass any group of events instead of their records, or null if the scan needs
     * whole records.
     */
    default EventColumns.@Nullable Visitor findColumnVisitor() {
        return null;
    }

    /** Returns a visitor that the store must call instead of {@link #visitRecord}, or null. */
    default @Nullable UpdateVisitor findUpdateVisitor() {
        return null;
    }

    /** Returns whether to continue with the next event. */
    boolean visitRecord(byte[] key, byte[] value);

    /** The same for an expired event of which only the members in a {@link RecordExpiry.Redaction} are left. */
    default boolean visitRedactedRecord(byte[] key, byte[] value) {
        return visitRecord(key, value);
    }
}
