package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.storage.history.segment.block.BlockWriter;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.row.PlainEventRows;
import com.nivaro.velocity.storage.history.segment.row.RecordLayout;
import com.nivaro.velocity.storage.history.segment.row.RecordParser;
import java.io.IOException;
import java.util.BitSet;

/**
 * Buffers the records of one kind and stream, and writes them to its open segment. Rows that resemble each other share
 * groups: first versions of events are apart from later ones, and outcomes from bindings.
 */
final class SegmentWriter {
    private static final int FILTER_MASK = (1 << 16) - 1;

    private final SegmentKind kind;
    private final int streamId;
    private final StateDraft draft;
    private final IndexEntrySink sink;
    private final long logTime;
    private final long logIndex;
    private final RecordParser parser = new RecordParser();

    /** First versions or outcomes. They are written before {@link #otherRows}. */
    private final PendingRows leadingRows;

    private final PendingRows otherRows = new PendingRows(false);

    /** The low bits of the fingerprints of buffered later versions of events. */
    private final BitSet laterVersionFilter = new BitSet();

    private PendingRows lastRows = otherRows;
    private long endOffset;
    private long highestTime;
    private boolean isLastRowPlain;

    /** Of the buffered records. */
    private long checksum;

    SegmentWriter(SegmentKind kind, int streamId, StateDraft draft, IndexEntrySink sink, long logTime, long logIndex) {
        this.kind = kind;
        this.streamId = streamId;
        this.draft = draft;
        this.sink = sink;
        this.logTime = logTime;
        this.logIndex = logIndex;
        leadingRows = new PendingRows(kind == SegmentKind.EVENTS);
        endOffset = draft.getEndOffset(streamId);
    }

    boolean hasClass(SegmentKind otherKind, int otherStreamId) {
        return kind == otherKind && streamId == otherStreamId;
    }

    @SuppressWarnings("ArrayEquals") // It tests whether both are in one array.
    void addRecord(
            long fingerprint,
            boolean mayBeFirstVersion,
            byte[] key,
            int keyOffset,
            int keyLength,
            byte[] value,
            int valueOffset,
            int valueLength)
            throws IOException {
        isLastRowPlain = mayBeFirstVersion
                && key.equals(value)
                && keyOffset + keyLength == valueOffset
                && tryAddPlainEvent(fingerprint, key, keyOffset, keyLength, valueLength);
        if (isLastRowPlain) {
            return;
        }
        boolean hasHeader = kind == SegmentKind.EVENTS || kind == SegmentKind.ANSWERS;
        long offset = hasHeader ? parser.readHeader(value, valueOffset, valueLength) : RecordParser.NO_OFFSET;
        boolean isFirstVersion = mayBeFirstVersion && kind == SegmentKind.EVENTS && offset >= endOffset;
        // An id can be used again after it has expired, and the new event must follow the versions of the old one.
        if (lastRows.isFull()
                || (isFirstVersion
                        && laterVersionFilter.get((int) fingerprint & FILTER_MASK)
                        && otherRows.containsFingerprint(fingerprint))) {
            writeRows();
        }
        boolean isOutcome = keyLength > 0 && (key[keyOffset] & RecordLayout.KIND_MASK) == RecordLayout.KIND_OUTCOME;
        lastRows = isFirstVersion || isOutcome ? leadingRows : otherRows;
        lastRows.flushPlainRows();
        if (!parser.tryAddRow(lastRows.batch, key, keyOffset, keyLength, value, valueOffset, valueLength)) {
            lastRows = isFirstVersion ? otherRows : lastRows;
            parser.addRawRow(lastRows.batch, key, keyOffset, keyLength, value, valueOffset, valueLength);
        } else if (isFirstVersion) {
            endOffset = offset + 1;
        }
        lastRows.addFingerprint(fingerprint);
        if (kind == SegmentKind.EVENTS && lastRows == otherRows) {
            laterVersionFilter.set((int) fingerprint & FILTER_MASK);
        }
        if (hasHeader) {
            highestTime = Math.max(highestTime, parser.getExpiryTime());
        } else if (kind == SegmentKind.OUTBOX) {
            highestTime = Math.max(
                    highestTime,
                    valueLength > Long.BYTES ? LittleEndian.getLong(value, valueOffset + 1) : Long.MAX_VALUE);
        }
    }

    private boolean tryAddPlainEvent(long fingerprint, byte[] array, int offset, int keyLength, int valueLength) {
        if (kind != SegmentKind.EVENTS
                || lastRows.isFull()
                || laterVersionFilter.get((int) fingerprint & FILTER_MASK)) {
            return false;
        }
        PlainEventRows rows = leadingRows.getPlainRows();
        if (!rows.tryAddRow(fingerprint, array, offset, keyLength, valueLength, endOffset)) {
            return false;
        }
        lastRows = leadingRows;
        endOffset = rows.getLastOffset() + 1;
        highestTime = Math.max(highestTime, rows.getLastTime());
        return true;
    }

    /** Adds a feed record to the row of the last record, if that row determines its value. */
    boolean tryAddFeedRecord(
            long fingerprint,
            byte[] key,
            int keyOffset,
            int keyLength,
            byte[] value,
            int valueOffset,
            int valueLength) {
        boolean isAdded = !isLastRowPlain
                && parser.tryAddFeedRecord(lastRows.batch, key, keyOffset, keyLength, value, valueOffset, valueLength);
        if (isAdded) {
            lastRows.addFeedFingerprint(fingerprint);
        }
        return isAdded;
    }

    /** Adds the {@link Extent#hashRecord} of the record that has just been added. */
    void addHash(long hash) {
        checksum += hash;
    }

    void markCheckpoint() {
        draft.markCheckpoint(kind, streamId, logIndex);
    }

    void writeRows() throws IOException {
        leadingRows.flushPlainRows();
        int recordCount = leadingRows.getRecordCount() + otherRows.getRecordCount();
        if (recordCount == 0) {
            return;
        }
        Segment segment = draft.openSegment(kind, streamId, logTime);
        Dictionary dictionary = kind == SegmentKind.EVENTS ? draft.loadDictionary(segment.dictionaryId()) : null;
        BlockWriter writer = draft.getWriter(segment);
        // After a catch-up, the stream can end later than its open segment.
        long sortKey = kind == SegmentKind.EVENTS ? draft.getEndOffset(streamId) : logIndex;
        sortKey = leadingRows.writeRows(segment, writer, dictionary, sortKey, sink);
        otherRows.writeRows(segment, writer, dictionary, sortKey, sink);
        long writtenOffset = kind == SegmentKind.EVENTS ? sortKey : 0;
        Segment next = segment.withRecords(recordCount, highestTime, logTime, writtenOffset);
        draft.updateSegment(
                draft.hasChecksums() ? next.withExtents(next.extents().addRecords(checksum, logIndex, false)) : next);
        checksum = 0;
        laterVersionFilter.clear();
        highestTime = 0;
    }
}
