package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a partition tells a cursor about the numbers of one stream's outcomes. See {@code journal/design/epoch-history.md}.
 *
 * @param timelines oldest first; each has inherited at least its {@code inheritedCount} outcomes
 * @param epochs recent ones in rising order, which end with the current one; empty before feature level 3
 */
public record FeedHistory(List<Timeline> timelines, List<Epoch> epochs) {
    /** A cursor keeps the marks of this many epochs for each partition. */
    public static final int MAX_MARK_COUNT = 8;

    /**
     * The offsets of one epoch. Those after {@code lastOffset} and before {@code nextOffset} were skipped.
     *
     * @param endCount the number of outcomes through {@code lastOffset}, including those of all earlier epochs
     */
    public record Epoch(long firstOffset, long lastOffset, long nextOffset, long endCount) {
        public static Epoch read(ByteReader reader) {
            long firstOffset = reader.readCounter();
            long lastOffset = firstOffset + reader.readCounter();
            return new Epoch(firstOffset, lastOffset, lastOffset + reader.readCounter(), reader.readCounter());
        }

        public void write(ByteWriter writer) {
            writer.writeVarLong(firstOffset).writeVarLong(lastOffset - firstOffset);
            writer.writeVarLong(nextOffset - lastOffset).writeVarLong(endCount);
        }
    }

    /** Says that the first {@code count} outcomes were consumed from a history up to the epoch at {@code firstOffset}. */
    public record Mark(long firstOffset, long count) {}

    /**
     * Reads the end of a page of {@code clusterId}: its timelines, the numbers that fill {@code expiredCounts}, and its
     * epochs. A page omits the last part before feature level 3, and then also expired counts that are all 0.
     */
    public static FeedHistory read(ByteReader page, UUID clusterId, long[] expiredCounts) {
        List<Timeline> timelines = Timeline.readList(page, clusterId);
        if (page.hasRemaining()) {
            Arrays.setAll(expiredCounts, index -> page.readCounter());
        }
        return new FeedHistory(timelines, page.hasRemaining() ? page.readList(Epoch::read) : List.of());
    }

    /** Returns the marks of a cursor that has consumed {@code consumedCount} outcomes of this history, oldest first. */
    public List<Mark> listMarks(long consumedCount) {
        List<Mark> marks = new ArrayList<>();
        long startCount = 0;
        for (Epoch epoch : epochs) {
            long count = Math.min(consumedCount, epoch.endCount);
            if (count > startCount) {
                marks.add(new Mark(epoch.firstOffset, count));
            }
            startCount = epoch.endCount;
        }
        return List.copyOf(marks.subList(Math.max(0, marks.size() - MAX_MARK_COUNT), marks.size()));
    }

    /**
     * Returns how many outcomes this history shares with the one of {@code marks}, or fewer. Both hold a prefix of each
     * epoch that they share, and everything before it.
     *
     * @param timelineCount the result by the timelines alone, which show no rollback and no uncommitted entry
     */
    public long getSharedCount(List<Mark> marks, long timelineCount) {
        if (marks.isEmpty() || epochs.isEmpty()) {
            return timelineCount;
        }
        for (int index = marks.size() - 1; index >= 0; index--) {
            Mark mark = marks.get(index);
            Epoch epoch = findEpoch(mark.firstOffset);
            if (epoch != null) {
                long count = Math.min(mark.count, epoch.endCount);
                return epoch.firstOffset == mark.firstOffset ? count : Math.min(count, timelineCount);
            }
        }
        return Math.min(timelineCount, getCountBeforeRollback(marks.get(0).firstOffset));
    }

    /** Returns the epoch of {@code offset}, or the next one if that is no longer listed, or null if the offset is lost. */
    private @Nullable Epoch findEpoch(long offset) {
        for (Epoch epoch : epochs) {
            if (offset < epoch.nextOffset) {
                return offset <= epoch.lastOffset ? epoch : null;
            }
        }
        return null;
    }

    /** Returns the count at the start of the epoch in which a rollback can have parted from {@code lostOffset}. */
    private long getCountBeforeRollback(long lostOffset) {
        for (int index = epochs.size() - 1; index >= 0; index--) {
            Epoch epoch = epochs.get(index);
            if (epoch.lastOffset < lostOffset && Timelines.isRestartGap(epoch.lastOffset, epoch.nextOffset)) {
                if (Timelines.isInEarlierTimeline(epoch.lastOffset, epoch.nextOffset)) {
                    return Long.MAX_VALUE;
                }
                return index == 0 ? 0 : epochs.get(index - 1).endCount;
            }
        }
        return 0;
    }
}
