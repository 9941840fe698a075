package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.column.ValueList;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.row.PlainEventRows;
import com.nivaro.velocity.storage.history.segment.row.RowBatch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Buffered rows with the fingerprints of their records, which are reported once the rows have a block. */
final class PendingRows {
    final RowBatch batch = new RowBatch();

    private final RowBuffer buffer = batch.getBuffer();
    private final ValueList fingerprints = buffer.addList();
    private final ValueList feedFingerprints = buffer.addList();
    private final boolean hasFirstVersions;
    private @Nullable PlainEventRows plainRows;

    PendingRows(boolean hasFirstVersions) {
        this.hasFirstVersions = hasFirstVersions;
    }

    /** Returns the rows that {@link #batch} lacks until {@link #flushPlainRows}. */
    PlainEventRows getPlainRows() {
        if (plainRows == null) {
            plainRows = new PlainEventRows(batch, fingerprints);
        }
        return plainRows;
    }

    void flushPlainRows() {
        if (plainRows != null) {
            plainRows.flushRows();
        }
    }

    /** Completes the row that has just been added to {@link #batch}. */
    void addFingerprint(long fingerprint) {
        fingerprints.addValue(buffer.getRowCount() - 1, fingerprint);
        if (hasFirstVersions) {
            batch.markFirstVersion();
        }
    }

    void addFeedFingerprint(long fingerprint) {
        feedFingerprints.addValue(buffer.getRowCount() - 1, fingerprint);
    }

    boolean containsFingerprint(long fingerprint) {
        for (int index = 0; index < fingerprints.getCount(); index++) {
            if (fingerprints.getValue(index) == fingerprint) {
                return true;
            }
        }
        return false;
    }

    int getRecordCount() {
        return fingerprints.getCount() + feedFingerprints.getCount();
    }

    boolean isFull() {
        return buffer.isFull();
    }

    /**
     * Writes and clears the rows, and returns the log offset after the newest event, which was {@code endOffset} before.
     * That offset is the sort key of each new block.
     */
    long writeRows(
            Segment segment, BlockWriter writer, @Nullable Dictionary dictionary, long endOffset, IndexEntrySink sink)
            throws IOException {
        if (buffer.getRowCount() == 0) {
            return endOffset;
        }
        batch.encodeTexts(dictionary);
        Dictionary linkedKeys = hasFirstVersions ? dictionary : null;
        long sortKey = endOffset;
        int feedIndex = 0;
        for (int row = 0; row < buffer.getRowCount(); ) {
            int blockNumber = segment.firstBlockNumber() + writer.getPageIndex();
            int rowLimit = buffer.estimateRowLimit(writer.getFreeBytes());
            if (linkedKeys != null) {
                batch.computeLinks(row, row + rowLimit, blockNumber, linkedKeys);
            }
            int endRow = row + buffer.writeGroup(rowLimit, writer.getFreeBytes(), writer.openBlock(sortKey));
            if (endRow == row) {
                writer.addPage();
                continue;
            }
            if (linkedKeys != null) {
                batch.updateNewestBlocks(row, endRow, blockNumber, linkedKeys);
                sortKey = batch.getOffset(endRow - 1) + 1;
            }
            if (writer.getPageIndex() >= 1 << BlockAddress.PAGE_BITS) {
                throw new IllegalStateException("the segment with id=%s has no address left".formatted(segment.id()));
            }
            long address = BlockAddress.create(segment.id(), writer.getPageIndex());
            for (; row < endRow; row++) {
                sink.addEntry(fingerprints.getValue(row), address);
            }
            feedIndex = reportFeedRecords(feedIndex, endRow, address, sink);
        }
        buffer.clearRows();
        return sortKey;
    }

    private int reportFeedRecords(int firstIndex, int endRow, long address, IndexEntrySink sink) {
        int index = firstIndex;
        for (; index < feedFingerprints.getCount() && feedFingerprints.getRow(index) < endRow; index++) {
            if (index == firstIndex || feedFingerprints.getValue(index) != feedFingerprints.getValue(index - 1)) {
                sink.addEntry(feedFingerprints.getValue(index), address);
            }
        }
        return index;
    }
}
