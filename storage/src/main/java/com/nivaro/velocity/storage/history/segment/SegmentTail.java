package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DirectFiles;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockSearch;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The records of a checkpoint that follow a {@link TailStart}, and a few before it. Appending them in order to the store
 * of that start gives it the content of the checkpoint ({@code journal/design/catch-up.md}). Not thread-safe.
 */
public final class SegmentTail implements Closeable {
    /** A later version can follow one batch of first versions that were put after it, in each of the two stores. */
    private static final int OVERLAP_EVENT_COUNT = 2 * RowBuffer.MAX_ROW_COUNT;

    private static final int KEY_FILTER_MASK = (1 << 20) - 1;

    /** Receives the records of one series after the other. */
    public interface Visitor {
        void beginSegment(Segment segment) throws IOException;

        /** Follows the groups of each block, which takes {@code storedBytes}. The visitor may then empty their buffer. */
        void endBlock(int storedBytes) throws IOException;

        /**
         * Reports that a {@link TailStart#advanceSeries} after any further block of the series describes the other store. Until
         * then it may have got an old version of a key again, but not the newer one, which another tail need not repeat.
         */
        void allowResumption();
    }

    /** The pages of {@code segments} from {@code firstPage} of the first one. */
    private record Range(List<Segment> segments, int firstPage) {}

    private final StoreContext context;
    private final SegmentState state;
    private final TailStart start;
    private final Map<SegmentSeries, Range> rangesBySeries = new TreeMap<>();

    /** Reads a few blocks of each series of {@code state}, whose files {@code directory} has. */
    public SegmentTail(Path directory, SegmentState state, TailStart start) throws IOException {
        // A reader draws no salt.
        context = StoreContext.create(directory, SegmentOptions.DEFAULT, new SpareFiles(), () -> 0);
        this.state = state;
        this.start = start;
        Map<SegmentSeries, List<Segment>> segmentsBySeries = state.segments().stream()
                .filter(segment -> segment.file().getEndPage() > 0)
                .collect(Collectors.groupingBy(SegmentSeries::of, TreeMap::new, Collectors.toList()));
        try {
            for (Map.Entry<SegmentSeries, List<Segment>> entry : segmentsBySeries.entrySet()) {
                rangesBySeries.put(entry.getKey(), findRange(entry.getKey(), entry.getValue()));
            }
        } catch (IOException | RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** Returns false if the tail has rows whose lifetime an append would change: migrated ones, or those that expiry has rewritten. */
    public boolean canBeAppended() throws IOException {
        for (Range range : rangesBySeries.values()) {
            Segment first = range.segments.getFirst();
            if (!range.segments.stream().allMatch(Segment::hasLinks)
                    || (first.kind() == SegmentKind.PERMANENT
                            && first.createdTime() == Segment.UNKNOWN_TIME
                            && readSortKey(first, range.firstPage) == 0)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the size of the tail in its segments. */
    public long countStoredBytes() {
        return rangesBySeries.values().stream()
                .mapToLong(range ->
                        range.segments.stream().mapToLong(Segment::byteCount).sum()
                                - (long) range.firstPage * DirectFiles.BLOCK_BYTES)
                .sum();
    }

    /** Writes the records to {@code groups} as {@link InlineGroups}. */
    public void visitRecords(ByteWriter groups, Visitor visitor, Pacer pacer) throws IOException {
        for (Map.Entry<SegmentSeries, Range> entry : rangesBySeries.entrySet()) {
            var scan = new SeriesScan(entry.getKey(), new InlineGroups(groups), visitor);
            int firstPage = entry.getValue().firstPage;
            for (Segment segment : entry.getValue().segments) {
                scan.visitSegment(segment, firstPage, pacer);
                firstPage = 0;
            }
            visitor.allowResumption();
        }
    }

    @Override
    public void close() {
        context.dictionaries().close();
        context.blocks().close();
    }

    /** Starts at the last block before which the other store has every record. */
    private Range findRange(SegmentSeries series, List<Segment> segments) throws IOException {
        long position = start.getPosition(series);
        long key = series.hasEvents() ? position - 1 : position;
        for (int index = segments.size() - 1; index >= 0; index--) {
            Segment segment = segments.get(index);
            long firstKey = series.hasEvents() ? segment.startOffset() : readSortKey(segment, 0);
            if (firstKey <= key) {
                long lastKey = readSortKey(segment, segment.file().getEndPage() - 1);
                var pages = new BlockSearch.Range(0, segment.file().getEndPage(), firstKey, lastKey + 1);
                int firstPage = BlockSearch.findBlock(context.blocks(), segment.file(), pages, key, Block::sortKey)
                        .pageIndex();
                return series.hasEvents() && !start.endsAtCheckpoint()
                        ? addOverlap(segments, index, firstPage)
                        : new Range(segments.subList(index, segments.size()), firstPage);
            }
        }
        return new Range(segments, 0);
    }

    /** Starts {@link #OVERLAP_EVENT_COUNT} first versions before a page of the segment at {@code segmentIndex}. */
    private Range addOverlap(List<Segment> segments, int segmentIndex, int pageIndex) throws IOException {
        for (int eventCount = 0; eventCount < OVERLAP_EVENT_COUNT && (segmentIndex > 0 || pageIndex > 0); ) {
            if (pageIndex == 0) {
                pageIndex = segments.get(--segmentIndex).file().getEndPage();
            }
            Segment segment = segments.get(segmentIndex);
            Block block = context.blocks().readBlock(segment.file(), pageIndex - 1);
            pageIndex = block.pageIndex();
            try {
                for (PackedBlocks.Item item : PackedBlocks.listItems(segment, block)) {
                    for (GroupDecoder group : GroupDecoder.openGroups(item.groups(), StoreContext.NO_TEXTS)) {
                        eventCount += group.hasFirstVersions() ? group.getRowCount() : 0;
                    }
                }
            } catch (MalformedDataException defect) {
                throw context.blocks()
                        .createDamageError(segment.file(), pageIndex, String.valueOf(defect.getMessage()));
            }
        }
        return new Range(segments.subList(segmentIndex, segments.size()), pageIndex);
    }

    private long readSortKey(Segment segment, int pageIndex) throws IOException {
        return context.blocks().readBlock(segment.file(), pageIndex).sortKey();
    }

    private final class SeriesScan {
        private final SegmentSeries series;
        private final InlineGroups groups;
        private final Visitor visitor;
        private final RecordReader reader = new RecordReader(context, state);
        private final long position;

        /** The keys of the later versions that have been visited before the first new event. */
        private final BitSet repeatedKeyFilter = new BitSet();

        private final ByteWriter key = new ByteWriter();
        private boolean hasReachedNewEvents;

        SeriesScan(SegmentSeries series, InlineGroups groups, Visitor visitor) {
            this.groups = groups;
            this.series = series;
            this.visitor = visitor;
            position = start.getPosition(series);
        }

        void visitSegment(Segment segment, int firstPage, Pacer pacer) throws IOException {
            visitor.beginSegment(segment);
            try (TextSource texts = context.loadTexts(state, segment, pacer)) {
                context.blocks().visitBlocks(segment.file(), firstPage, pacer, block -> {
                    for (PackedBlocks.Item item : PackedBlocks.listItems(segment, block)) {
                        for (GroupDecoder group : GroupDecoder.openGroups(item.groups(), texts)) {
                            visitGroup(group);
                        }
                    }
                    if (hasReachedNewEvents) {
                        visitor.allowResumption();
                    }
                    visitor.endBlock((block.endPage() - block.pageIndex()) * DirectFiles.BLOCK_BYTES);
                    return true;
                });
            }
        }

        private void visitGroup(GroupDecoder group) throws IOException {
            group.prefetchTexts();
            for (int row = 0; row < group.getRowCount(); row++) {
                boolean isNewEvent = group.hasFirstVersions() && group.getOffset(row) >= position;
                hasReachedNewEvents |= isNewEvent;
                if (series.hasEvents() && !hasReachedNewEvents && !selectOverlappingRow(group, row)) {
                    continue;
                }
                reader.visitRow(0, group, row, false, (_, array, keyLength, valueLength) -> {
                    groups.addRecord(isNewEvent, array, keyLength, valueLength);
                    return true;
                });
                if (group.hasFeedRecord(row)) {
                    reader.visitRow(0, group, row, true, (_, array, keyLength, valueLength) -> {
                        groups.addFeedRecord(array, keyLength, valueLength);
                        return true;
                    });
                }
            }
            groups.endGroup();
        }

        /** A repeated later version would hide a new event that reuses its id, so that event is repeated too. */
        private boolean selectOverlappingRow(GroupDecoder group, int row) throws IOException {
            key.clear();
            group.writeKey(row, false, key);
            int bitIndex = Hashes.computeCrc32c(key.getArray(), key.getSize()) & KEY_FILTER_MASK;
            if (!group.hasFirstVersions()) {
                repeatedKeyFilter.set(bitIndex);
            }
            return repeatedKeyFilter.get(bitIndex);
        }
    }
}
