package com.nivaro.velocity.processor.format;

/**
 * A bounded visit of a stream's checkpointed events in the order of their log offsets. An event is visited once, with its
 * first version. It may have expired, and its key may since belong to another event. Used by one thread at a time.
 */
public interface RecordScan {
    int getStreamId();

    /** Returns the lowest offset to visit. */
    long getStartOffset();

    /** Returns the event time up to which events may be left out. */
    long getCutoff();

    /** If false, a record may have an empty id and an empty outcome, and may lack its string fields. */
    default boolean needsTexts() {
        return true;
    }

    /** Returns whether to continue with the next event. */
    boolean visitRecord(byte[] key, byte[] value);
}
