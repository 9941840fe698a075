package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of a stream's events that have no window input for their primary key, because a start replays them from
 * their records. Only ranges that a window may still cover are kept. Each replica has its own; no answer depends on them.
 */
public final class ReplayRanges {
    /** A start scans the events of one range in vain, at most. */
    private static final int RANGES_PER_WINDOW = 32;

    private static final long MIN_RANGE_MILLIS = 1000;

    /** By rising offset. */
    private final List<Range> ranges = new ArrayList<>();

    private @Nullable Range openRange;
    private long openedLogTime;

    /** Every event of the stream from {@code firstOffset} to {@code lastOffset} is replayed, unless it was rejected. */
    public static final class Range {
        private long firstOffset;
        private long lastOffset;
        private long eventCount;
        private long earliestTime = Long.MAX_VALUE;
        private long latestTime;

        /** Whether a checkpoint has allowed the store to delete some of the events. */
        private boolean isPartial;

        public long getFirstOffset() {
            return firstOffset;
        }

        public long getLastOffset() {
            return lastOffset;
        }

        /** Returns how many of the events a scan must find. */
        public long getMinEventCount() {
            return isPartial ? 0 : eventCount;
        }
    }

    public void addEvent(long offset, long time, long logTime, long windowMillis) {
        Range range = openRange;
        if (range == null
                || Math.abs(logTime - openedLogTime) > Math.max(MIN_RANGE_MILLIS, windowMillis / RANGES_PER_WINDOW)) {
            range = openRange(offset, logTime, windowMillis);
        }
        range.lastOffset = offset;
        range.eventCount++;
        range.earliestTime = Math.min(range.earliestTime, time);
        range.latestTime = Math.max(range.latestTime, time);
    }

    public List<Range> listRanges() {
        return List.copyOf(ranges);
    }

    /** Returns whether a start needs any record. */
    public boolean isEmpty() {
        return ranges.isEmpty();
    }

    /** Ends the last range, because the following events may have inputs. */
    void closeRange() {
        openRange = null;
    }

    /** Records that no start needs the events up to {@code cutoff}. */
    void expireEvents(long cutoff) {
        ranges.removeIf(range -> range.latestTime <= cutoff);
        ranges.forEach(range -> range.isPartial |= range.earliestTime <= cutoff);
        if (openRange != null && openRange.latestTime <= cutoff) {
            closeRange();
        }
    }

    void writeCheckpoint(ByteWriter metadata) {
        metadata.writeList(
                ranges,
                (range, out) -> out.writeVarLong(range.firstOffset)
                        .writeVarLong(range.lastOffset)
                        .writeVarLong(range.eventCount)
                        .writeVarLong(range.earliestTime)
                        .writeVarLong(range.latestTime)
                        .writeBoolean(range.isPartial));
    }

    void restoreCheckpoint(ByteReader metadata) {
        for (int remainingCount = metadata.readCount(); remainingCount > 0; remainingCount--) {
            Range range = new Range();
            range.firstOffset = metadata.readVarLong();
            range.lastOffset = metadata.readVarLong();
            range.eventCount = metadata.readVarLong();
            range.earliestTime = metadata.readVarLong();
            range.latestTime = metadata.readVarLong();
            range.isPartial = metadata.readBoolean();
            ranges.add(range);
        }
    }

    private Range openRange(long offset, long logTime, long windowMillis) {
        expireEvents(logTime - windowMillis);
        Range range = new Range();
        range.firstOffset = offset;
        ranges.add(range);
        openRange = range;
        openedLogTime = logTime;
        return range;
    }
}
