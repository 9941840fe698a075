package com.nivaro.velocity.storage.history.segment;

import java.util.List;
import java.util.stream.IntStream;

/** An {@link Extent} with its segment, and the block address at which it ends. */
public record SegmentRange(Segment segment, Extent extent, int endPage) {
    static List<SegmentRange> listRanges(Segment segment) {
        List<Extent> extents = segment.extents().list();
        return IntStream.range(0, extents.size())
                .mapToObj(index -> new SegmentRange(
                        segment,
                        extents.get(index),
                        index + 1 < extents.size() ? extents.get(index + 1).firstPage() : segment.pageCount()))
                .toList();
    }

    /** A purge is assumed to have shortened all extents of the segment alike. */
    long estimateStoredBytes() {
        return segment.byteCount() * (endPage - extent.firstPage()) / Math.max(1, segment.pageCount());
    }
}
