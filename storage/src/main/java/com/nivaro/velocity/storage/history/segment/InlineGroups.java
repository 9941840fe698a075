package com.nivaro.velocity.storage.history.segment;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.row.GroupDecoder;
import com.nivaro.velocity.storage.history.segment.row.RecordParser;
import com.nivaro.velocity.storage.history.segment.row.RowBatch;
import java.io.IOException;

/**
 * The form in which the records of a {@link SegmentTail} are sent: groups of rows that need no dictionary. Each has a {@code
 * bool} that tells whether its rows are first versions of events, and a {@code var} length. Not thread-safe.
 */
public final class InlineGroups {
    /** A decoder loads whole words beyond the end of a group. */
    public static final int PADDING_BYTES = 16;

    private final RecordParser parser = new RecordParser();
    private final RowBatch batch = new RowBatch();
    private final ByteWriter group = new ByteWriter();
    private final ByteWriter output;
    private boolean hasFirstVersions;

    public InlineGroups(ByteWriter output) {
        this.output = output;
    }

    /** Returns the number of rows. The array of {@code groups} must have {@link #PADDING_BYTES} after them. */
    public static int visitRecords(ByteReader groups, SegmentScanner.Visitor visitor) throws IOException {
        var record = new ByteWriter();
        int rowCount = 0;
        while (groups.hasRemaining()) {
            boolean isFirstVersion = groups.readBoolean();
            int length = groups.readVarInt();
            var content = new ByteReader(groups.getArray(), groups.skipBytes(length), length);
            for (GroupDecoder decoder : GroupDecoder.openGroups(content, StoreContext.NO_TEXTS)) {
                SegmentScanner.visitRows(decoder, isFirstVersion, record, visitor);
                rowCount += decoder.getRowCount();
            }
        }
        return rowCount;
    }

    /** {@code array} starts with the key, directly followed by the value. */
    public void addRecord(SegmentScanner.RecordRole role, byte[] array, int keyLength, int valueLength) {
        if (role == SegmentScanner.RecordRole.FEED_RECORD) {
            addFeedRecord(array, keyLength, valueLength);
        } else {
            addRecord(role == SegmentScanner.RecordRole.FIRST_VERSION, array, keyLength, valueLength);
        }
    }

    private void addRecord(boolean isFirstVersion, byte[] array, int keyLength, int valueLength) {
        if (isFirstVersion != hasFirstVersions || batch.getBuffer().isFull()) {
            endGroup();
            hasFirstVersions = isFirstVersion;
        }
        parser.readHeader(array, keyLength, valueLength);
        if (!parser.tryAddRow(batch, array, 0, keyLength, array, keyLength, valueLength)) {
            parser.addRawRow(batch, array, 0, keyLength, array, keyLength, valueLength);
        }
    }

    /** Adds the feed record of the last record. */
    private void addFeedRecord(byte[] array, int keyLength, int valueLength) {
        if (!parser.tryAddFeedRecord(batch, array, 0, keyLength, array, keyLength, valueLength)) {
            addRecord(false, array, keyLength, valueLength);
        }
    }

    public void endGroup() {
        if (batch.getBuffer().getRowCount() > 0) {
            batch.encodeTexts(null);
            group.clear();
            batch.getBuffer().writeSingleGroup(group);
            batch.getBuffer().clearRows();
            output.writeBoolean(hasFirstVersions).writeVarLong(group.getSize());
            output.writeBytes(group.getArray(), 0, group.getSize());
        }
    }
}
