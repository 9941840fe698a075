package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * How far the files of a manifest are free of erased keys ({@code journal/design/erasure.md}). A purge covers the erasures up to one offset.
 *
 * @param purgedOffset no file has data of a key that was erased up to this offset
 * @param targetOffset that of the running purge, and otherwise {@code purgedOffset}
 * @param startTime the log time at which the last purge began, or 0
 * @param windowSequence the last window segment that may have a key of the running purge
 */
public record PurgeState(long purgedOffset, long targetOffset, long startTime, long windowSequence) {
    public static final PurgeState NONE = new PurgeState(0, 0, 0, 0);

    static PurgeState read(ByteReader reader) {
        return new PurgeState(reader.readCounter(), reader.readCounter(), reader.readCounter(), reader.readCounter());
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(purgedOffset)
                .writeVarLong(targetOffset)
                .writeVarLong(startTime)
                .writeVarLong(windowSequence);
    }

    boolean isRunning() {
        return targetOffset > purgedOffset;
    }

    /** Returns the state for a checkpoint whose last window segment has at most {@code sequence}. */
    PurgeState startIfDue(RecordExpiry expiry, long sequence, long intervalMillis) {
        long lastOffset = expiry.purge().settledOffset();
        // Log time can be set back.
        boolean isDue = startTime == 0 || Math.abs(expiry.logTime() - startTime) >= intervalMillis;
        return !isRunning() && lastOffset > purgedOffset && isDue
                ? new PurgeState(purgedOffset, lastOffset, expiry.logTime(), sequence)
                : this;
    }

    /** Returns the state for these window segments, with records of which some are purged only up to {@code baseOffset}. */
    PurgeState mergeBase(long baseOffset) {
        return new PurgeState(Math.min(purgedOffset, baseOffset), targetOffset, startTime, windowSequence);
    }

    PurgeState completePurge() {
        return new PurgeState(targetOffset, targetOffset, startTime, 0);
    }
}
