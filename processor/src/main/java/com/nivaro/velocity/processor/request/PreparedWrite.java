package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A validated write request. The owner latches and looks up its records, then logs the result as one command. */
public interface PreparedWrite {
    /** The {@link #getRequiredTime} of a write whose result does not depend on time. */
    long ANY_TIME = Long.MIN_VALUE;

    /** The {@link #getRequiredTime} of a write that takes its own time from the log. */
    long EXACT_TIME = Long.MAX_VALUE;

    int NO_OUTCOME = -1;

    /** Returns the id of the stream in which the write stores an outcome, or {@link #NO_OUTCOME}. */
    default int getOutcomeStreamId() {
        return NO_OUTCOME;
    }

    /** Returns whether its answer has the values of local keys, which the partition also keeps for retries. */
    default boolean hasFeatures() {
        return false;
    }

    /** Returns the lowest lower bound of the true time that suffices to log this write. */
    default long getRequiredTime() {
        return ANY_TIME;
    }

    /** Returns the distinct keys of the records that the command reads or writes. */
    byte[][] getRecordKeys();

    /**
     * Returns how many of the last records the command logs as a snapshot; see {@code KeyStateUpdates}. Such writes share
     * the record, but its value must be the one at the partition's applied offset when {@link #writeCommand} is called.
     */
    default int getSnapshotCount() {
        return 0;
    }

    /**
     * Returns the write that replaces this one because {@code stored} shows that it needs other records, or null. The
     * owner then releases this write's latches, and looks up the successor.
     */
    default @Nullable PreparedWrite findSuccessor(byte[] @Nullable [] stored) {
        return null;
    }

    /** Returns whether it relies on the binding of its idempotency key, which another partition can hold. */
    default boolean requiresBinding() {
        return false;
    }

    /** Returns whether it relies on a binding that was not checked after fence number {@code fenceCount}. */
    default boolean isFenced(long fenceCount) {
        return false;
    }

    /** Returns whether it is for a primary key among {@code tombstones}, and so must not be logged. */
    default boolean hasErasedKey(Tombstones tombstones) {
        return false;
    }

    /** Returns whether its command raises the count of {@code DecisionFences}. */
    default boolean addsFence() {
        return false;
    }

    /**
     * Appends exactly one command to {@code entry}.
     *
     * @param stored the current value of each record key, or null; no other command may change a record before this one
     *     is applied, unless both log it as a snapshot
     * @param timeMillis the log time of the entry
     */
    void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry);
}
