package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.EventColumns;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockSearch;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.nivaro.velocity.storage.history.segment.dictionary.SelectedTexts;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import com.nivaro.velocity.storage.history.segment.row.KeyProbe;
import java.io.IOException;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the records of one {@link SegmentState}. Not thread-safe. */
final class RecordReader {
    /** They have about 40,000 events, which is more than a page of an export. */
    private static final int MAX_SELECTED_PAGE_COUNT = 256;

    private final StoreContext context;
    private final SegmentState state;
    private final ByteWriter record = new ByteWriter();

    RecordReader(StoreContext context, SegmentState state) {
        this.context = context;
        this.state = state;
    }

    byte @Nullable [] findValue(Segment segment, int pageIndex, byte[] key, RecentBlock recent) throws IOException {
        KeyProbe probe = new KeyProbe(key);
        try (TextSource texts = recent.cacheTexts(segment.dictionaryId(), context.openTexts(state, segment))) {
            for (GroupDecoder group : GroupDecoder.openGroups(readGroups(segment, pageIndex, probe, recent), texts)
                    .reversed()) {
                byte[] value = group.findValue(probe);
                if (value != null) {
                    return value;
                }
            }
            return null;
        } catch (MalformedDataException defect) {
            throw context.blocks().createDamageError(segment.file(), pageIndex, String.valueOf(defect.getMessage()));
        }
    }

    /**
     * Visits the first versions of events from {@code fromOffset}, and returns whether the visitor asks for more.
     *
     * @param progressListener receives the offset after the events visited so far
     */
    boolean scanEvents(Segment segment, long fromOffset, RecordVisitor visitor, LongConsumer progressListener)
            throws IOException {
        int firstPage = 0;
        if (fromOffset > segment.startOffset()) {
            var range =
                    new BlockSearch.Range(0, segment.file().getEndPage(), segment.startOffset(), segment.endOffset());
            firstPage = BlockSearch.findBlock(context.blocks(), segment.file(), range, fromOffset, Block::sortKey)
                    .pageIndex();
        }
        RecordScan.UpdateVisitor updateVisitor = visitor.findUpdateVisitor();
        if (updateVisitor != null) {
            return scanUpdates(segment, firstPage, updateVisitor);
        }
        EventColumns.Visitor columnVisitor = visitor.findColumnVisitor();
        EventColumns columns = new EventColumns(columnVisitor == null ? 0 : RowBuffer.MAX_ROW_COUNT);
        return visitEventGroups(segment, firstPage, GroupDecoder::hasFirstVersions, (address, group) -> {
            if (group.hasFirstVersions()) {
                long endOffset = group.getOffset(group.getRowCount() - 1) + 1;
                if (endOffset <= fromOffset) {
                    return true;
                }
                // A repeated scan has visited the rows before fromOffset.
                if (columnVisitor != null && group.getOffset(0) >= fromOffset && group.tryReadColumns(columns)) {
                    boolean continues = columnVisitor.visitColumns(columns);
                    progressListener.accept(endOffset);
                    return continues;
                }
                group.prefetchTexts();
                for (int row = 0; row < group.getRowCount(); row++) {
                    long offset = group.getOffset(row);
                    if (offset >= fromOffset) {
                        if (!visitRow(address, group, row, false, visitor)) {
                            return false;
                        }
                        progressListener.accept(offset + 1);
                    }
                }
            }
            return true;
        });
    }

    private boolean scanUpdates(Segment segment, int firstPage, RecordScan.UpdateVisitor visitor) throws IOException {
        return visitEventGroups(segment, firstPage, group -> !group.hasFirstVersions(), (_, group) -> {
            if (group.hasFirstVersions()) {
                return visitor.passEvents(group.getRowCount(), group.getOffset(group.getRowCount() - 1));
            }
            for (int row = 0; row < group.getRowCount(); row++) {
                record.clear();
                group.writeValue(row, false, record);
                visitor.visitUpdate(record.toByteArray());
            }
            return true;
        });
    }

    /** Visits the outcome records of a permanent segment, and returns whether the visitor asks for more. */
    boolean scanOutcomes(Segment segment, StoredHistory.BlockPosition start, StoredHistory.OutcomeVisitor visitor)
            throws IOException {
        return context.blocks().visitBlocks(segment.file(), start.pageIndex(), StoreContext.UNLIMITED, block -> {
            if (!visitor.beginBlock(new StoredHistory.BlockPosition(
                    start.storeId(), segment.id(), start.generation(), block.pageIndex()))) {
                return false;
            }
            for (PackedBlocks.Item item : PackedBlocks.listItems(segment, block)) {
                for (GroupDecoder group : GroupDecoder.openGroups(item.groups(), StoreContext.NO_TEXTS)) {
                    for (int row = 0; row < group.getRowCount(); row++) {
                        record.clear();
                        group.writeKey(row, false, record);
                        if (!record.isEmpty() && RecordKeys.isOutcomeKey(record.getArray())) {
                            record.clear();
                            group.writeValue(row, false, record);
                            if (!visitor.visitOutcome(record.toByteArray())) {
                                return false;
                            }
                        }
                    }
                }
            }
            return true;
        });
    }

    /** Visits every record, and returns whether the visitor asks for more. */
    boolean scanSegment(Segment segment, RecordVisitor visitor, Pacer pacer) throws IOException {
        return visitGroups(segment, 0, pacer, (address, group) -> {
            group.prefetchTexts();
            for (int row = 0; row < group.getRowCount(); row++) {
                if (!visitRow(address, group, row, false, visitor)
                        || (group.hasFeedRecord(row) && !visitRow(address, group, row, true, visitor))) {
                    return false;
                }
            }
            return true;
        });
    }

    boolean visitRow(long address, GroupDecoder group, int row, boolean isFeedRecord, RecordVisitor visitor)
            throws IOException {
        record.clear();
        group.writeKey(row, isFeedRecord, record);
        int keyLength = record.getSize();
        group.writeValue(row, isFeedRecord, record);
        int valueLength = record.getSize() - keyLength;
        return group.isRedacted(row)
                ? visitor.visitRedactedRecord(address, record.getArray(), keyLength, valueLength)
                : visitor.visitRecord(address, record.getArray(), keyLength, valueLength);
    }

    boolean visitGroups(Segment segment, int firstPage, Pacer pacer, GroupVisitor visitor) throws IOException {
        try (TextSource texts = context.loadTexts(state, segment, pacer)) {
            return visitGroups(segment, firstPage, pacer, texts, visitor);
        }
    }

    boolean visitGroups(Segment segment, int firstPage, Pacer pacer, TextSource texts, GroupVisitor visitor)
            throws IOException {
        return context.blocks()
                .visitBlocks(segment.file(), firstPage, pacer, block -> visitBlock(segment, block, texts, visitor));
    }

    /**
     * Like {@link #visitGroups}, within the bound of the dictionaries, because an export or a backfill scans all partitions at once.
     * {@code needsTexts} selects the groups whose rows the visitor reads.
     */
    private boolean visitEventGroups(
            Segment segment, int firstPage, Predicate<GroupDecoder> needsTexts, GroupVisitor visitor)
            throws IOException {
        DictionaryState dictionary = state.findDictionary(segment.dictionaryId());
        if (dictionary == null || context.dictionaries().canLoadTexts(dictionary)) {
            return visitGroups(segment, firstPage, StoreContext.UNLIMITED, visitor);
        }
        for (int page = firstPage; page < segment.file().getEndPage(); ) {
            var texts = new SelectedTexts(context.dictionaryFiles(), dictionary);
            int endPage = selectTexts(segment, page, needsTexts, texts);
            texts.readTexts(StoreContext.UNLIMITED);
            boolean[] continues = {true};
            context.blocks().visitBlocks(segment.file(), page, StoreContext.UNLIMITED, block -> {
                continues[0] = visitBlock(segment, block, texts, visitor);
                return continues[0] && block.endPage() < endPage;
            });
            if (!continues[0]) {
                return false;
            }
            page = endPage;
        }
        return true;
    }

    /** Returns the page after the blocks whose texts it has selected. */
    private int selectTexts(Segment segment, int firstPage, Predicate<GroupDecoder> needsTexts, SelectedTexts texts)
            throws IOException {
        int[] endPage = {firstPage};
        context.blocks().visitBlocks(segment.file(), firstPage, StoreContext.UNLIMITED, block -> {
            visitBlock(segment, block, texts, (_, group) -> {
                if (needsTexts.test(group)) {
                    group.prefetchTexts();
                }
                return true;
            });
            endPage[0] = block.endPage();
            return !texts.isFull() && endPage[0] - firstPage < MAX_SELECTED_PAGE_COUNT;
        });
        return endPage[0];
    }

    private static boolean visitBlock(Segment segment, Block block, TextSource texts, GroupVisitor visitor)
            throws IOException {
        for (PackedBlocks.Item item : PackedBlocks.listItems(segment, block)) {
            for (GroupDecoder group : GroupDecoder.openGroups(item.groups(), texts)) {
                if (!visitor.visitGroup(BlockAddress.create(segment.id(), item.pageIndex()), group)) {
                    return false;
                }
            }
        }
        return true;
    }

    private ByteReader readGroups(Segment segment, int pageIndex, KeyProbe probe, RecentBlock recent)
            throws IOException {
        if (segment.isRewritten()) {
            return PackedBlocks.findGroups(
                    segment, recent.findPackedBlock(context.blocks(), segment, pageIndex), pageIndex);
        }
        // A feed is read in ranges, whose records share blocks.
        Block block = probe.isFeedKey()
                ? context.blocks().readCachedBlock(segment.file(), pageIndex)
                : recent.readBlock(context.blocks(), segment.file(), pageIndex);
        return block.openContent();
    }

    interface GroupVisitor {
        boolean visitGroup(long address, GroupDecoder group) throws IOException;
    }
}
