package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Which events a column that was added to a live schema reflects.
 *
 * <p>As the <em>source</em> of events, a partition feeds the column those that it stored after the change, and the
 * earlier ones up to the key that its backfill has reached. As the <em>holder</em> of the column's values, it knows for
 * each source the latest time of an event that is missing. The column is complete once its window excludes them all.
 */
final class Coverage {
    private static final byte[] BEFORE_ALL_KEYS = {};

    /** Sorts after every record key, because the kind in the low bits of the first byte of a key is less than 15. */
    static final byte[] AFTER_ALL_KEYS = {-1};

    private static final long UNKNOWN_TIME = Long.MAX_VALUE;

    private final TimeWindow window;
    private final long[] missingTimeBySource;
    private long missingTime = UNKNOWN_TIME;
    private long addedOffset;
    private long ownMissingTime;
    private byte[] backfilledKey = BEFORE_ALL_KEYS;
    private boolean isBackfilling;
    private long pendingEventCount;

    /** A primary key has one source, and a secondary key has every partition. */
    Coverage(TimeWindow window, int sourceCount) {
        this.window = window;
        missingTimeBySource = new long[sourceCount];
        Arrays.fill(missingTimeBySource, UNKNOWN_TIME);
    }

    /** Records that the column was added at {@code offset}, after the events in {@code statistics}. */
    void recordAddition(long offset, EventStatistics statistics) {
        addedOffset = offset;
        ownMissingTime = statistics.getLatestTime();
        pendingEventCount = statistics.getCount();
    }

    boolean isComplete(long asOf) {
        return missingTime == EventStatistics.NO_TIME || missingTime <= window.getCutoff(asOf);
    }

    /** Returns the log time from which the column is complete without a backfill, or {@link Long#MAX_VALUE}. */
    long estimateCompletionTime() {
        if (missingTime == UNKNOWN_TIME || window instanceof TimeWindow.Lifetime) {
            return Long.MAX_VALUE;
        }
        long resolutionMillis = window instanceof TimeWindow.Sliding sliding ? sliding.resolutionMillis() : 1;
        return window.getBucketStart(missingTime) + resolutionMillis - 1 + window.getTypicalLengthMillis();
    }

    void recordMissingTime(int source, long time) {
        missingTimeBySource[source] = Math.min(missingTimeBySource[source], time);
        missingTime = Arrays.stream(missingTimeBySource).max().orElseThrow();
    }

    /** Returns the latest time of an event of this partition that the column lacks. */
    long getOwnMissingTime() {
        return ownMissingTime;
    }

    /** Returns whether the column has been fed the stored event, and so must be corrected when it changes. */
    boolean includesEvent(byte[] recordKey, long eventOffset) {
        return eventOffset > addedOffset || Arrays.compareUnsigned(recordKey, backfilledKey) <= 0;
    }

    /** Starts a backfill, unless one has run or the window has passed this partition's missing events. */
    void requestBackfill(long logTime) {
        isBackfilling = !Arrays.equals(backfilledKey, AFTER_ALL_KEYS)
                && (isBackfilling || ownMissingTime > window.getCutoff(logTime));
    }

    boolean isBackfilling() {
        return isBackfilling;
    }

    byte[] getBackfilledKey() {
        return backfilledKey;
    }

    long getAddedOffset() {
        return addedOffset;
    }

    long getCutoff(long logTime) {
        return window.getCutoff(logTime);
    }

    /** Returns how many events from before the change the backfill has not passed, including deleted ones. */
    long getPendingEventCount() {
        return isBackfilling ? pendingEventCount : 0;
    }

    void advanceBackfill(byte[] lastKey, long passedEventCount) {
        backfilledKey = lastKey;
        pendingEventCount = Math.max(0, pendingEventCount - passedEventCount);
    }

    /** The backfill has skipped the events that had left the window, and those up to {@code deletedTime}. */
    void completeBackfill(long logTime, long deletedTime) {
        isBackfilling = false;
        ownMissingTime = Math.min(ownMissingTime, Math.max(window.getCutoff(logTime), deletedTime));
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeVarLong(addedOffset).writeSignedVarLong(ownMissingTime).writeSizedBytes(backfilledKey);
        metadata.writeBoolean(isBackfilling).writeVarLong(pendingEventCount);
        Arrays.stream(missingTimeBySource).forEach(metadata::writeSignedVarLong);
    }

    void restoreCheckpoint(ByteReader metadata) {
        addedOffset = metadata.readVarLong();
        ownMissingTime = metadata.readSignedVarLong();
        backfilledKey = metadata.readSizedBytes();
        isBackfilling = metadata.readBoolean();
        pendingEventCount = metadata.readVarLong();
        Arrays.setAll(missingTimeBySource, _ -> metadata.readSignedVarLong());
        missingTime = Arrays.stream(missingTimeBySource).max().orElseThrow();
    }
}
