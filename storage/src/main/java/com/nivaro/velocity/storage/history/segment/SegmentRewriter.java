package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import com.nivaro.velocity.storage.history.segment.row.RecordParser;
import com.nivaro.velocity.storage.history.segment.row.RowBatch;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Copies the unexpired rows of one sealed segment of events to a file of {@link PackedBlocks}, with all texts inline. */
final class SegmentRewriter {
    /** Inline texts can make a segment larger. Such a rewrite waits until more of its events have expired. */
    private static final int MAX_GROWTH_FACTOR = 2;

    private static final int MAX_PAGE_COUNT = 1 << (BlockAddress.PAGE_BITS - 1);

    /** A lookup reads whole items, so a rewrite that would produce a larger one waits too. */
    private static final int MAX_ITEM_BYTES = 256 << 10;

    private final StoreContext context;
    private final RecordReader reader;
    private final Segment source;
    private final long expiredTime;
    private final Pacer pacer;
    private final BooleanSupplier isCancelled;
    private final RecordParser parser = new RecordParser();
    private final RowBatch batch = new RowBatch();

    /** The rewritten groups of the block at {@link #pageIndex}. */
    private final ByteWriter groups = new ByteWriter();

    private int pageIndex;
    private long sortKey;
    private long endOffset;
    private long copiedCount;
    private long expiredCount;
    private long lowestRetainedTime = Long.MAX_VALUE;

    SegmentRewriter(
            StoreContext context,
            RecordReader reader,
            Segment source,
            long expiredTime,
            Pacer pacer,
            BooleanSupplier isCancelled) {
        this.context = context;
        this.reader = reader;
        this.source = source;
        this.expiredTime = expiredTime;
        this.pacer = pacer;
        this.isCancelled = isCancelled;
        sortKey = source.startOffset();
        endOffset = source.startOffset();
    }

    /** See {@link SegmentStore#rewriteSegment}. */
    Segment rewriteSegment(BlockFile target) throws IOException {
        if (!reader.visitGroups(source, 0, pacer, StoreContext.NO_TEXTS, (_, group) -> countExpiredRecords(group))) {
            return source;
        }
        if (expiredCount == 0) {
            return source.withCreatedTime(lowestRetainedTime);
        }
        int maxPageCount = Math.min(MAX_GROWTH_FACTOR * source.file().pageCount(), MAX_PAGE_COUNT);
        try (var writer = new BlockWriter(context.directory(), target, pacer)) {
            boolean isComplete = reader.visitGroups(source, 0, pacer, (address, group) -> {
                copyGroup(address, group, writer);
                return writer.getPageIndex() <= maxPageCount
                        && groups.getSize() <= MAX_ITEM_BYTES
                        && !isCancelled.getAsBoolean();
            });
            if (!isComplete) {
                return isCancelled.getAsBoolean() ? source : source.withCreatedTime(expiredTime + 1);
            }
            if (copiedCount + expiredCount != source.recordCount()) {
                throw new IOException("%s has recordCount=%s, but copiedCount=%s and expiredCount=%s"
                        .formatted(source.file().getName(), source.recordCount(), copiedCount, expiredCount));
            }
            PackedBlocks.appendItem(writer, sortKey, pageIndex, groups);
            return source.withRewrittenFile(writer.finishFile(true), copiedCount)
                    .withCreatedTime(lowestRetainedTime);
        }
    }

    private boolean countExpiredRecords(GroupDecoder group) {
        for (int row = 0; row < group.getRowCount(); row++) {
            long time = group.getExpiryTime(row);
            if (time > expiredTime) {
                lowestRetainedTime = Math.min(lowestRetainedTime, time);
            } else {
                expiredCount += group.hasFeedRecord(row) ? 2 : 1;
            }
        }
        return !isCancelled.getAsBoolean();
    }

    private void copyGroup(long address, GroupDecoder group, BlockWriter writer) throws IOException {
        if (BlockAddress.getPageIndex(address) != pageIndex) {
            PackedBlocks.appendItem(writer, sortKey, pageIndex, groups);
            groups.clear();
            pageIndex = BlockAddress.getPageIndex(address);
            sortKey = endOffset;
        }
        for (int row = 0; row < group.getRowCount(); row++) {
            if (group.getExpiryTime(row) > expiredTime) {
                copyRow(address, group, row);
            }
        }
        RowBuffer buffer = batch.getBuffer();
        if (buffer.getRowCount() > 0) {
            batch.encodeTexts(null);
            buffer.writeSingleGroup(groups);
            buffer.clearRows();
        }
    }

    private void copyRow(long address, GroupDecoder group, int row) throws IOException {
        reader.visitRow(address, group, row, false, (_, array, keyLength, valueLength) -> {
            parser.readHeader(array, keyLength, valueLength);
            if (!parser.tryAddRow(batch, array, 0, keyLength, array, keyLength, valueLength)) {
                parser.addRawRow(batch, array, 0, keyLength, array, keyLength, valueLength);
            }
            return true;
        });
        copiedCount++;
        if (group.hasFirstVersions()) {
            batch.markFirstVersion();
            endOffset = group.getOffset(row) + 1;
        }
        if (group.hasFeedRecord(row)
                && reader.visitRow(
                        address,
                        group,
                        row,
                        true,
                        (_, array, keyLength, valueLength) ->
                                parser.tryAddFeedRecord(batch, array, 0, keyLength, array, keyLength, valueLength))) {
            copiedCount++;
        }
    }
}
