package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.ScanPosition;
import com.nivaro.velocity.processor.window.Lateness;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * Which events a column that was added to a live schema reflects.
 *
 * <p>As the <em>source</em> of events, a partition feeds the column those that it stored after the change, and the
 * earlier ones up to the position that its backfill has reached. As the <em>holder</em> of the column's values, it knows for
 * each source the latest time of an event that is missing. The column is complete once its window excludes them all.
 */
public final class Coverage {

    private static final long UNKNOWN_TIME = Long.MAX_VALUE;

    private TimeWindow window;
    private final long[] missingTimeBySource;

    /** By source: the end of the last batch of deltas that backfilled the column or reported progress, or 0. */
    private final long[] backfillSequenceBySource;

    private final int generation;
    private boolean isDamaged;
    private long missingTime = UNKNOWN_TIME;
    private long addedOffset;
    private long ownMissingTime;
    private ScanPosition scanPosition = ScanPosition.START;
    private boolean isBackfilling;
    private long pendingEventCount;
    private long latenessMillis;

    /** The backfill may have skipped the events up to this time, because log time was ahead. */
    private long skippedTime = EventStatistics.NO_TIME;

    /**
     * @param sourceCount 1 for a primary key, and the partition count for a secondary key
     * @param generation equal for the columns of a key that were added together
     */
    Coverage(TimeWindow window, int sourceCount, int generation) {
        this.generation = generation;
        backfillSequenceBySource = new long[sourceCount];
        this.window = window;
        missingTimeBySource = new long[sourceCount];
        Arrays.fill(missingTimeBySource, UNKNOWN_TIME);
    }

    /** Records that the column was added at {@code offset}, after the events in {@code statistics}. */
    public void recordAddition(long offset, EventStatistics statistics) {
        addedOffset = offset;
        ownMissingTime = statistics.getLatestTime();
        pendingEventCount = statistics.getCount();
    }

    boolean isComplete(long asOf) {
        return !isDamaged && isOutsideWindow(missingTime, asOf);
    }

    public boolean lacksEventsOf(int source, long asOf) {
        return !isOutsideWindow(missingTimeBySource[source], asOf);
    }

    void shortenWindow(TimeWindow shorterWindow) {
        window = shorterWindow;
    }

    /** Returns whether both columns have been fed the same events, given that they have the same window. */
    boolean hasSameEvents(Coverage other) {
        return generation == other.generation;
    }

    /** Returns whether the column may count an event twice or lack one unnoticed; see {@code BackfillLossDetector}. */
    public boolean isDamaged() {
        return isDamaged;
    }

    void markDamaged() {
        isDamaged = true;
    }

    public long getBackfillSequence(int source) {
        return backfillSequenceBySource[source];
    }

    public void setBackfillSequence(int source, long sequence) {
        backfillSequenceBySource[source] = sequence;
    }

    /** Returns the log time from which the column is complete without a backfill, or {@link Long#MAX_VALUE}. */
    long estimateCompletionTime() {
        return isDamaged || missingTime == UNKNOWN_TIME ? Long.MAX_VALUE : window.getExpiryTime(missingTime);
    }

    /** Returns whether {@code time} is earlier than what {@code source} had reported. */
    public boolean recordMissingTime(int source, long time) {
        if (time >= missingTimeBySource[source]) {
            return false;
        }
        missingTimeBySource[source] = time;
        missingTime = Arrays.stream(missingTimeBySource).max().orElseThrow();
        return true;
    }

    /** Returns the latest time of an event of this partition that the column lacks. */
    public long getOwnMissingTime() {
        return ownMissingTime;
    }

    /** Returns whether the column has been fed the stored event, and so must be corrected when it changes. */
    public boolean includesEvent(byte[] recordKey, long eventOffset) {
        return eventOffset > addedOffset || scanPosition.hasPassed(recordKey, eventOffset);
    }

    /** Starts a backfill, unless one has run or the window has passed this partition's missing events. */
    public void requestBackfill(long logTime) {
        isBackfilling = !scanPosition.isEnd() && (isBackfilling || ownMissingTime > getCutoff(logTime));
    }

    public boolean isBackfilling() {
        return isBackfilling;
    }

    public ScanPosition getScanPosition() {
        return scanPosition;
    }

    public long getAddedOffset() {
        return addedOffset;
    }

    /** Returns the time up to which a backfill skips events. */
    public long getCutoff(long logTime) {
        return window.getCutoff(logTime - latenessMillis);
    }

    /** Makes a backfill include the expired entries that the column's table keeps. */
    void setKeepsExpiredEntries(boolean keepsEntries) {
        latenessMillis = keepsEntries && window instanceof TimeWindow.Sliding sliding
                ? Lateness.computeMaxMillis(sliding.lengthMillis())
                : 0;
    }

    /** Returns how many events from before the change the backfill has not passed, including deleted ones. */
    public long getPendingEventCount() {
        return isBackfilling ? pendingEventCount : 0;
    }

    public void advanceBackfill(ScanPosition end, long passedEventCount) {
        scanPosition = scanPosition.mergeWith(end);
        pendingEventCount = Math.max(0, pendingEventCount - passedEventCount);
    }

    /** Returns whether a backfill is running for a window that no event ever leaves. */
    public boolean isBackfillingLifetime() {
        return isBackfilling && window instanceof TimeWindow.Lifetime;
    }

    /** Returns whether {@link #advanceBackfill} has counted as many events as the partition had when it added the column. */
    public boolean hasPassedAllEvents() {
        return pendingEventCount == 0;
    }

    /** Counts an update that may have been deleted as one more event, so that {@link #hasPassedAllEvents} stays false. */
    void recordMissedUpdate() {
        pendingEventCount++;
    }

    /** The backfill has skipped the events that had left the window, and those up to {@code deletedTime}. */
    public void completeBackfill(long logTime, long deletedTime) {
        isBackfilling = false;
        long absentTime = Math.max(skippedTime, deletedTime);
        ownMissingTime = Math.min(ownMissingTime, Math.max(getCutoff(logTime), absentTime));
    }

    /** Records that log time is set back from {@code logTime}. */
    public void recordRewind(long logTime) {
        if (isBackfilling) {
            skippedTime = Math.max(skippedTime, window.getCutoff(logTime));
        }
    }

    public long getSkippedTime() {
        return skippedTime;
    }

    public void setSkippedTime(long time) {
        skippedTime = time;
    }

    void writeCheckpoint(ByteWriter metadata) {
        scanPosition.write(metadata.writeVarLong(addedOffset).writeSignedVarLong(ownMissingTime));
        metadata.writeBoolean(isBackfilling).writeVarLong(pendingEventCount);
        Arrays.stream(missingTimeBySource).forEach(metadata::writeSignedVarLong);
    }

    void restoreCheckpoint(ByteReader metadata) {
        addedOffset = metadata.readVarLong();
        ownMissingTime = metadata.readSignedVarLong();
        scanPosition = ScanPosition.read(metadata);
        isBackfilling = metadata.readBoolean();
        pendingEventCount = metadata.readVarLong();
        Arrays.setAll(missingTimeBySource, _ -> metadata.readSignedVarLong());
        missingTime = Arrays.stream(missingTimeBySource).max().orElseThrow();
    }

    private boolean isOutsideWindow(long time, long asOf) {
        return time == EventStatistics.NO_TIME || time <= window.getCutoff(asOf);
    }
}
