package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.segment.block.BlockFile;
import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import com.nivaro.velocity.storage.history.segment.row.GroupCopier;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import com.nivaro.velocity.storage.history.segment.row.RecordParser;
import com.nivaro.velocity.storage.history.segment.row.RowBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the unexpired rows of one sealed segment to a file of {@link PackedBlocks}. If the size permits, all texts become
 * inline, which releases the dictionary with its expired texts.
 */
final class SegmentRewriter {
    /** Inline texts can make a segment larger. Beyond this factor, it keeps its dictionary instead. */
    private static final int MAX_GROWTH_FACTOR = 2;

    private static final int MAX_PAGE_COUNT = 1 << (BlockAddress.PAGE_BITS - 1);

    /** A lookup reads whole items, so a segment that would have a larger one keeps its dictionary too. */
    private static final int MAX_ITEM_BYTES = 256 << 10;

    /** A decoder loads whole words beyond the end of a group. */
    private static final int GROUP_PADDING_BYTES = 16;

    private final StoreContext context;
    private final RecordReader reader;
    private final Segment source;
    private final RowFilter filter;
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
    private long deletedCount;
    private boolean hasExpiredRow;

    SegmentRewriter(
            StoreContext context,
            RecordReader reader,
            Segment source,
            RowFilter filter,
            Pacer pacer,
            BooleanSupplier isCancelled) {
        this.context = context;
        this.reader = reader;
        this.source = source;
        this.filter = filter;
        this.pacer = pacer;
        this.isCancelled = isCancelled;
    }

    /** See {@link SegmentStore#rewriteSegment}. */
    Segment rewriteSegment(BlockFile target) throws IOException {
        if (!reader.visitGroups(source, 0, pacer, StoreContext.NO_TEXTS, (_, group) -> countExpiredRecords(group))) {
            return source;
        }
        if (!hasExpiredRow) {
            return source.withCreatedTime(filter.computeCreatedTime());
        }
        Segment result = source.dictionaryId() == Segment.NO_DICTIONARY ? null : tryWriteFile(target, true);
        if (result == null) {
            Files.deleteIfExists(context.directory().resolve(target.getName()));
            result = tryWriteFile(target, false);
        }
        return result == null ? source : result.withCreatedTime(filter.computeCreatedTime());
    }

    /** Returns null if the rewrite is cancelled, or inline texts exceed a bound. */
    private @Nullable Segment tryWriteFile(BlockFile target, boolean inlinesTexts) throws IOException {
        groups.clear();
        pageIndex = 0;
        sortKey = source.startOffset();
        endOffset = source.startOffset();
        copiedCount = 0;
        int maxPageCount = Math.min(MAX_GROWTH_FACTOR * source.file().pageCount(), MAX_PAGE_COUNT);
        try (var writer = new BlockWriter(context.directory(), target, pacer)) {
            RecordReader.GroupVisitor visitor = (address, group) -> {
                copyGroup(address, group, inlinesTexts, writer);
                boolean isTooLarge = writer.getPageIndex() > maxPageCount || groups.getSize() > MAX_ITEM_BYTES;
                return !(inlinesTexts && isTooLarge) && !isCancelled.getAsBoolean();
            };
            boolean isComplete = inlinesTexts
                    ? reader.visitGroups(source, 0, pacer, visitor)
                    : reader.visitGroups(source, 0, pacer, StoreContext.NO_TEXTS, visitor);
            if (!isComplete) {
                return null;
            }
            if (copiedCount + deletedCount != source.recordCount()) {
                throw new IOException("%s has recordCount=%s, but copiedCount=%s and deletedCount=%s"
                        .formatted(source.file().getName(), source.recordCount(), copiedCount, deletedCount));
            }
            PackedBlocks.appendItem(writer, sortKey, pageIndex, groups);
            return source.withRewrittenFile(writer.finishFile(true), copiedCount, !inlinesTexts);
        }
    }

    private boolean countExpiredRecords(GroupDecoder group) throws IOException {
        for (int row = 0; row < group.getRowCount(); row++) {
            if (filter.hasExpired(group, row)) {
                hasExpiredRow = true;
                deletedCount += filter.findRedaction(group, row) == null ? 1 : 0;
                deletedCount += group.hasFeedRecord(row) ? 1 : 0;
            }
        }
        return !isCancelled.getAsBoolean();
    }

    private void copyGroup(long address, GroupDecoder group, boolean inlinesTexts, BlockWriter writer)
            throws IOException {
        if (BlockAddress.getPageIndex(address) != pageIndex) {
            PackedBlocks.appendItem(writer, sortKey, pageIndex, groups);
            groups.clear();
            pageIndex = BlockAddress.getPageIndex(address);
            sortKey = endOffset;
        }
        ByteWriter content = filterGroup(group);
        if (content.isEmpty()) {
            return;
        }
        int length = content.reserveBytes(GROUP_PADDING_BYTES);
        GroupDecoder retained = group.openCopy(new ByteReader(content.getArray(), 0, length));
        if (inlinesTexts) {
            for (int row = 0; row < retained.getRowCount(); row++) {
                copyRow(address, retained, row);
            }
            batch.encodeTexts(null);
            batch.getBuffer().writeSingleGroup(groups);
            batch.getBuffer().clearRows();
        } else {
            groups.writeBytes(content.getArray(), 0, length);
            for (int row = 0; row < retained.getRowCount(); row++) {
                copiedCount += retained.hasFeedRecord(row) ? 2 : 1;
            }
        }
        if (retained.hasFirstVersions()) {
            endOffset = retained.getOffset(retained.getRowCount() - 1) + 1;
        }
    }

    /** Returns the encoded group that remains of {@code group}, or no bytes. */
    private ByteWriter filterGroup(GroupDecoder group) throws IOException {
        var copier = new GroupCopier(group);
        for (int row = 0; row < group.getRowCount(); row++) {
            if (!filter.hasExpired(group, row)) {
                copier.copyRow(row);
                continue;
            }
            RecordExpiry.Redaction redaction = filter.findRedaction(group, row);
            if (redaction != null) {
                copier.copyRedactedRow(row, redaction);
            }
        }
        ByteWriter content = new ByteWriter();
        copier.writeGroup(content);
        return content;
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
        }
        if (group.isRedacted(row)) {
            batch.markRedacted();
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
