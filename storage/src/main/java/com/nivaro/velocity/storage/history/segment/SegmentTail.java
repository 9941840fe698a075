package com.nivaro.velocity.storage.history.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The extents of a checkpoint that have the records after a {@link TailStart}, and a few before it. Appending them in order to the store
 * of that start gives it the content of the checkpoint ({@code journal/design/catch-up.md}).
 */
public record SegmentTail(Map<SegmentSeries, List<SegmentRange>> rangesBySeries) {
    /** Returns null if some of those records have no checksum, so that no receiver could prove its copy. */
    public static @Nullable SegmentTail findTail(SegmentState state, TailStart start) {
        if (!state.hasChecksums()) {
            return null;
        }
        Map<SegmentSeries, List<SegmentRange>> rangesBySeries = new TreeMap<>();
        for (Segment segment : state.segments()) {
            SegmentSeries series = SegmentSeries.of(segment);
            for (SegmentRange range : SegmentRange.listRanges(segment)) {
                if (rangesBySeries.containsKey(series) || range.extent().lastLogIndex() > start.getPosition(series)) {
                    if (!range.extent().hasChecksum()) {
                        return null;
                    }
                    rangesBySeries
                            .computeIfAbsent(series, _ -> new ArrayList<>())
                            .add(range);
                }
            }
        }
        return new SegmentTail(rangesBySeries);
    }

    /** Returns the extents of one series after the other. */
    public List<SegmentRange> listRanges() {
        return rangesBySeries.values().stream().flatMap(List::stream).toList();
    }

    /** Returns the size of the tail in its segments. */
    public long countStoredBytes() {
        return listRanges().stream()
                .mapToLong(SegmentRange::estimateStoredBytes)
                .sum();
    }
}
