package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.block.Block;
import com.nivaro.velocity.storage.history.segment.block.BlockSearch;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.nivaro.velocity.storage.history.segment.dictionary.KeyDirectories;
import com.nivaro.velocity.storage.history.segment.dictionary.KeyEntry;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One visit of a primary key's events in a published state, newest first. It follows the key's links, one read per block.
 * It searches backwards where there are none: in a segment that expiry has rewritten, among inline keys, and after a link to a block that
 * lacks the key. Not thread-safe.
 */
final class KeyEventScan {
    private static final int SEARCH_PAGE_COUNT = 64;

    /** A read of that many pages, with their decoding, takes as long as this many reads of one. */
    private static final int SEARCH_READ_COST = 4;

    /** What {@link #visitStep} returns for a block without the key. */
    private static final long NO_MATCH = Long.MAX_VALUE;

    /**
     * The unit of a step: a block, or in a rewritten segment with links the item of an original block.
     *
     * @param sortKey {@link Long#MAX_VALUE} if it is unknown
     */
    private record Step(int pageIndex, long sortKey, Block block, List<PackedBlocks.Item> items) {}

    private final StoreContext context;
    private final SegmentState state;
    private final StoredHistory.KeyRange range;
    private final RecordVisitor visitor;
    private final RecentBlock retainedBlocks;
    private final RecordReader records;

    // Of the current segment's dictionary.
    private @Nullable DictionaryState dictionary;
    private @Nullable Dictionary resident;
    private KeyEntry entry = KeyEntry.ABSENT;

    /** No later block of that dictionary has an event that is still to be visited. */
    private long nextBlockNumber;

    private long visitedOffset;
    private long readCount;
    private boolean isStopped;

    KeyEventScan(
            StoreContext context,
            SegmentState state,
            StoredHistory.KeyRange range,
            RecordVisitor visitor,
            RecentBlock retainedBlocks) {
        this.context = context;
        this.state = state;
        this.range = range;
        this.visitor = visitor;
        this.retainedBlocks = retainedBlocks;
        retainedBlocks.enableTextCache();
        records = new RecordReader(context, state);
        visitedOffset = range.endOffset();
    }

    /** Returns the segments to pass to {@link #scanSegment}, in that order. */
    List<Segment> listSegments() {
        return state.segments().stream()
                .filter(segment -> segment.hasEvents(range.streamId())
                        && segment.file().getEndPage() > 0
                        && segment.startOffset() < range.endOffset())
                .dropWhile(segment -> segment.highestTime() <= range.cutoffTime())
                .toList()
                .reversed();
    }

    /** Returns the offset from which every event has been visited. */
    long getVisitedOffset() {
        return visitedOffset;
    }

    /** Returns false if the visitor or the limit of reads has ended the scan. */
    boolean scanSegment(Segment segment) throws IOException {
        if (dictionary == null || dictionary.getId() != segment.dictionaryId()) {
            visitedOffset = Math.min(visitedOffset, segment.endOffset());
            if (hasReachedLimit()) {
                return false;
            }
            openDictionary(state.findDictionary(segment.dictionaryId()));
        }
        boolean isLinked = entry.ordinal() != Dictionary.NO_ORDINAL && segment.hasLinks();
        long firstPage = 0;
        long page = (isLinked ? segment.pageCount() : segment.file().getEndPage()) - 1L;
        if (isLinked) {
            page = Math.min(page, nextBlockNumber - segment.firstBlockNumber());
        } else if (dictionary != null && entry.ordinal() == Dictionary.NO_ORDINAL) {
            // A dictionary has every key until it is full.
            firstPage = segment.isRewritten()
                    ? (dictionary.isFull() ? 0 : Integer.MAX_VALUE)
                    : Math.max(0, (long) dictionary.fullBlockNumber() - segment.firstBlockNumber());
        }
        if (page >= firstPage && segment.endOffset() > range.endOffset()) {
            var pages =
                    new BlockSearch.Range(0, segment.file().getEndPage(), segment.startOffset(), segment.endOffset());
            Block last =
                    BlockSearch.findBlock(context.blocks(), segment.file(), pages, range.endOffset(), Block::sortKey);
            page = Math.min(
                    page,
                    isLinked ? PackedBlocks.listItems(segment, last).getLast().pageIndex() : last.pageIndex());
        }
        try (TextSource texts = retainedBlocks.cacheTexts(segment.dictionaryId(), context.openTexts(state, segment))) {
            scanPages(segment, firstPage, page, isLinked, texts);
        }
        return !isStopped;
    }

    private void scanPages(Segment segment, long firstPage, long lastPage, boolean isLinked, TextSource texts)
            throws IOException {
        boolean isSearching = !isLinked;
        for (long page = lastPage; page >= firstPage && !isStopped; ) {
            if (hasReachedLimit()) {
                isStopped = true;
                return;
            }
            long startPage = isSearching ? Math.max(firstPage, page - SEARCH_PAGE_COUNT + 1) : page;
            readCount += isSearching ? SEARCH_READ_COST : 1;
            for (Step step :
                    readSteps(segment, (int) startPage, (int) page, isLinked).reversed()) {
                long distance = visitStep(segment, step, texts);
                page = step.pageIndex() - 1L;
                if (isStopped) {
                    return;
                }
                if (isLinked && (distance != NO_MATCH || !isSearching)) {
                    followLink(segment.firstBlockNumber() + step.pageIndex(), distance);
                    isSearching = distance == NO_MATCH && nextBlockNumber - segment.firstBlockNumber() == page;
                    page = nextBlockNumber - segment.firstBlockNumber();
                    break;
                }
                visitedOffset = Math.min(visitedOffset, step.sortKey());
            }
        }
    }

    /** Returns the steps that have one of the pages from {@code firstPage} through {@code lastPage}, or else the one before them. */
    private List<Step> readSteps(Segment segment, int firstPage, int lastPage, boolean isLinked) throws IOException {
        List<Step> steps = new ArrayList<>();
        try {
            if (!isLinked || !segment.isRewritten()) {
                for (Block block : context.blocks().readBlocks(segment.file(), firstPage, lastPage)) {
                    steps.add(new Step(
                            block.pageIndex(), block.sortKey(), block, PackedBlocks.listItems(segment, block)));
                }
                return steps;
            }
            for (Block block : PackedBlocks.readBlocks(context.blocks(), segment, firstPage, lastPage)) {
                long sortKey = block.sortKey();
                for (PackedBlocks.Item item : PackedBlocks.listItems(segment, block)) {
                    if (item.pageIndex() <= firstPage) {
                        steps.clear();
                    }
                    if (item.pageIndex() <= lastPage) {
                        steps.add(new Step(item.pageIndex(), sortKey, block, List.of(item)));
                    }
                    sortKey = Long.MAX_VALUE;
                }
            }
            return steps;
        } catch (MalformedDataException defect) {
            throw context.blocks().createDamageError(segment.file(), firstPage, String.valueOf(defect.getMessage()));
        }
    }

    private void followLink(int blockNumber, long distance) {
        if (distance != NO_MATCH) {
            nextBlockNumber = distance <= 0 ? Dictionary.NO_BLOCK : blockNumber - distance;
        } else if (resident != null && nextBlockNumber == entry.newestBlock() && nextBlockNumber >= blockNumber) {
            // The key's newest block may belong to an append that is not published yet.
            nextBlockNumber = resident.findEarlierBlock(entry.ordinal(), blockNumber);
        } else {
            nextBlockNumber = blockNumber - 1L;
        }
    }

    /** Returns the link of the key's first row in {@code step}, or {@link #NO_MATCH}. */
    private long visitStep(Segment segment, Step step, TextSource texts) throws IOException {
        Block block = step.block();
        long distance = NO_MATCH;
        try {
            for (PackedBlocks.Item item : step.items().reversed()) {
                for (GroupDecoder group :
                        GroupDecoder.openGroups(item.groups(), texts).reversed()) {
                    for (int row = group.getRowCount() - 1; group.hasFirstVersions() && row >= 0 && !isStopped; row--) {
                        if (hasKey(group, row)) {
                            distance = group.getLinkDistance(row);
                            visitRow(BlockAddress.create(segment.id(), item.pageIndex()), group, row);
                        }
                    }
                }
            }
        } catch (MalformedDataException defect) {
            throw context.blocks()
                    .createDamageError(segment.file(), block.pageIndex(), String.valueOf(defect.getMessage()));
        }
        if (distance != NO_MATCH && step.items().size() == 1) {
            retainedBlocks.retainBlock(segment.file(), step.items().getFirst().pageIndex(), block);
        }
        return distance;
    }

    private boolean hasKey(GroupDecoder group, int row) throws IOException {
        return group.getKeyOrdinal(row) == entry.ordinal()
                && (entry.ordinal() != Dictionary.NO_ORDINAL || group.hasPrimaryKey(row, range.primaryKey()));
    }

    /** Reading the row's texts fails if their file has been replaced, and the repeated scan must then visit the row. */
    private void visitRow(long address, GroupDecoder group, int row) throws IOException {
        long offset = group.getOffset(row);
        if (offset < visitedOffset) {
            isStopped = !group.isRedacted(row) && !records.visitRow(address, group, row, false, visitor);
            visitedOffset = offset;
        }
    }

    private void openDictionary(@Nullable DictionaryState next) throws IOException {
        dictionary = next;
        resident = next == null ? null : context.dictionaries().findDictionary(next.getId());
        KeyEntry found = resident == null ? null : resident.findKey(range.primaryKey());
        entry = found != null ? found : next == null ? KeyEntry.ABSENT : findStoredKey(next);
        nextBlockNumber = entry.newestBlock();
    }

    private KeyEntry findStoredKey(DictionaryState stored) throws IOException {
        long endOffset = state.segments().stream()
                .filter(segment -> segment.dictionaryId() == stored.getId())
                .mapToLong(Segment::endOffset)
                .max()
                .orElse(0);
        KeyDirectories.Result result = context.dictionaries()
                .getKeyDirectories()
                .findKey(
                        stored,
                        endOffset,
                        pacer -> new KeyLists(context, stored, state.segments()).loadHeads(pacer),
                        range.primaryKey(),
                        StoreContext.UNLIMITED);
        // Loading takes about as long as one read for every 1,000 entries.
        readCount += result.hasLoaded() ? stored.entryCount() / 1000 : 1;
        return result.entry();
    }

    private boolean hasReachedLimit() {
        return readCount >= range.maxReadCount() && visitedOffset < range.endOffset();
    }
}
