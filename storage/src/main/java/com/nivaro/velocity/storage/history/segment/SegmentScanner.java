package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.file.SpareFiles;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the records of segments in the order of their addresses, from files that nothing replaces meanwhile. Not thread-safe. */
public final class SegmentScanner implements Closeable {
    /** What a record is to its row. */
    public enum RecordRole {
        FIRST_VERSION,
        OTHER,
        /** It shares the row of the preceding record. */
        FEED_RECORD
    }

    /** Receives records. The array starts with the key, directly followed by the value, and is valid during the call. */
    public interface Visitor {
        void visitRecord(RecordRole role, byte[] array, int keyLength, int valueLength) throws IOException;

        /** Returns false to skip the first versions of events and their feed records, without decoding them. */
        default boolean visitsFirstVersions() {
            return true;
        }

        /** Follows the records of each stored group of rows. */
        default void endGroup() throws IOException {}
    }

    private final StoreContext context;
    private final SegmentState state;
    private final Pacer pacer;
    private final ByteWriter record = new ByteWriter();

    /** {@code directory} has the files of {@code state}. */
    public SegmentScanner(Path directory, SegmentState state, Pacer pacer) {
        // A reader draws no salt.
        this(StoreContext.create(directory, SegmentOptions.DEFAULT, new SpareFiles(), () -> 0), state, pacer);
    }

    /** The caller keeps {@code context}, and does not close this instance. */
    SegmentScanner(StoreContext context, SegmentState state, Pacer pacer) {
        this.context = context;
        this.state = state;
        this.pacer = pacer;
    }

    /** Throws {@link DamagedStoreException} unless the records of each extent have its checksum. */
    public void verifyChecksums() throws IOException {
        for (Segment segment : state.segments()) {
            for (SegmentRange range : SegmentRange.listRanges(segment)) {
                verifyChecksum(range);
            }
        }
    }

    public void visitRange(SegmentRange range, Visitor visitor) throws IOException {
        visitPages(range.segment(), range.extent().firstPage(), range.endPage(), visitor);
    }

    public void visitSegment(Segment segment, Visitor visitor) throws IOException {
        visitPages(segment, 0, segment.pageCount(), visitor);
    }

    @Override
    public void close() {
        context.dictionaries().close();
        context.blocks().close();
    }

    void verifyChecksum(SegmentRange range) throws IOException {
        Extent extent = range.extent();
        if (!extent.hasChecksum()) {
            return;
        }
        var checksum = new AtomicLong();
        visitRange(
                range,
                (_, array, keyLength, valueLength) ->
                        checksum.setPlain(checksum.getPlain() + Extent.hashRecord(array, keyLength, valueLength)));
        if (checksum.getPlain() != extent.checksum()) {
            throw context.blocks()
                    .createDamageError(
                            range.segment().file(),
                            extent.firstPage(),
                            "the records up to page=%s are not those that were put".formatted(range.endPage()));
        }
    }

    private void visitPages(Segment segment, int firstPage, int endPage, Visitor visitor) throws IOException {
        if (firstPage >= endPage) {
            return;
        }
        int firstFilePage = segment.isRewritten()
                ? PackedBlocks.findBlock(context.blocks(), segment, firstPage).pageIndex()
                : firstPage;
        try (TextSource texts = visitor.visitsFirstVersions()
                ? context.loadTexts(state, segment, pacer)
                : context.openTexts(state, segment)) {
            context.blocks().visitBlocks(segment.file(), firstFilePage, pacer, block -> {
                for (PackedBlocks.Item item : PackedBlocks.listItems(segment, block)) {
                    if (item.pageIndex() >= endPage) {
                        return false;
                    }
                    if (item.pageIndex() >= firstPage) {
                        for (GroupDecoder group : GroupDecoder.openGroups(item.groups(), texts)) {
                            visitGroup(group, visitor);
                        }
                    }
                }
                return true;
            });
        }
    }

    private void visitGroup(GroupDecoder group, Visitor visitor) throws IOException {
        if (group.hasFirstVersions() && !visitor.visitsFirstVersions()) {
            return;
        }
        group.prefetchTexts();
        visitRows(group, group.hasFirstVersions(), record, visitor);
        visitor.endGroup();
    }

    /** {@code buffer} holds one record at a time. */
    static void visitRows(GroupDecoder group, boolean hasFirstVersions, ByteWriter buffer, Visitor visitor)
            throws IOException {
        for (int row = 0; row < group.getRowCount(); row++) {
            visitRow(group, row, hasFirstVersions ? RecordRole.FIRST_VERSION : RecordRole.OTHER, buffer, visitor);
        }
    }

    /** Visits the record of a row, and then its feed record if it has one. */
    static void visitRow(GroupDecoder group, int row, RecordRole role, ByteWriter buffer, Visitor visitor)
            throws IOException {
        boolean isFeedRecord = role == RecordRole.FEED_RECORD;
        buffer.clear();
        group.writeKey(row, isFeedRecord, buffer);
        int keyLength = buffer.getSize();
        group.writeValue(row, isFeedRecord, buffer);
        visitor.visitRecord(role, buffer.getArray(), keyLength, buffer.getSize() - keyLength);
        if (!isFeedRecord && group.hasFeedRecord(row)) {
            visitRow(group, row, RecordRole.FEED_RECORD, buffer, visitor);
        }
    }
}
