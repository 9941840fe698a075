package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.processor.format.EventColumns;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.column.ColumnReader;
import com.nivaro.velocity.storage.history.segment.column.RowGroup;
import com.nivaro.velocity.storage.history.segment.dictionary.Dictionary;
import com.nivaro.velocity.storage.history.segment.dictionary.DictionaryState;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the records of one group, a row at a time. Invalid content causes a {@link MalformedDataException}. Not
 * thread-safe.
 */
public final class GroupDecoder {
    final RowGroup group;
    private final TextSource dictionary;
    private final ColumnReader keyHeaders;
    private final ColumnReader flags;
    private final ColumnReader epochs;
    private final ColumnReader offsets;
    private final ColumnReader logTimes;
    private final ColumnReader timeLags;
    private final ColumnReader links;
    private final ColumnReader remainders;
    private final ColumnReader feedIndexes;
    private final ColumnReader rawKeys;
    private final TextDecoder ids;
    private final TextDecoder primaryKeys;
    private final FieldsDecoder fields;
    private final FieldsDecoder mutableFields;
    private @Nullable OutcomeDecoder outcomes;

    private GroupDecoder(RowGroup group, TextSource dictionary) {
        this.group = group;
        this.dictionary = dictionary;
        keyHeaders = group.getColumn(ColumnIds.KEY_HEADER);
        flags = group.getColumn(ColumnIds.FLAGS);
        epochs = group.getColumn(ColumnIds.EPOCH);
        offsets = group.getColumn(ColumnIds.OFFSET);
        logTimes = group.getColumn(ColumnIds.LOG_TIME);
        timeLags = group.getColumn(ColumnIds.TIME_LAG);
        links = group.getColumn(ColumnIds.LINK);
        remainders = group.getColumn(ColumnIds.REMAINDER);
        feedIndexes = group.getColumn(ColumnIds.FEED_INDEX);
        rawKeys = group.getColumn(ColumnIds.RAW_KEY);
        ids = new TextDecoder(group, ColumnIds.ID);
        primaryKeys = new TextDecoder(group, ColumnIds.PRIMARY_KEY);
        fields = new FieldsDecoder(group, ColumnIds.FIELDS);
        mutableFields = new FieldsDecoder(group, ColumnIds.MUTABLE_FIELDS);
    }

    /** Returns the groups of a block's {@code content}, oldest first. */
    public static List<GroupDecoder> openGroups(ByteReader content, TextSource dictionary) {
        List<GroupDecoder> groups = new ArrayList<>();
        while (content.hasRemaining()) {
            groups.add(openGroup(content, dictionary));
        }
        return groups;
    }

    /** Advances {@code content} past its next group. */
    public static GroupDecoder openGroup(ByteReader content, TextSource dictionary) {
        return new GroupDecoder(new RowGroup(content), dictionary);
    }

    /** Opens the group that a {@link GroupCopier} has written of this one. */
    public GroupDecoder openCopy(ByteReader content) {
        return new GroupDecoder(new RowGroup(content), dictionary);
    }

    public int getRowCount() {
        return group.getRowCount();
    }

    /** Returns whether the rows are first versions of events. Only then do they have offsets, key ordinals and links. */
    public boolean hasFirstVersions() {
        return !links.isAbsent();
    }

    public long getOffset(int row) {
        return offsets.getNumber(row);
    }

    /** Returns whether the row has the whole key and value of its record. */
    public boolean isRaw(int row) {
        return rawKeys.hasValue(row);
    }

    /** See {@link ColumnIds#REDACTED}. */
    public boolean isRedacted(int row) {
        return group.getColumn(ColumnIds.REDACTED).hasValue(row);
    }

    /** Returns the higher of an event's time and its conflict time, or {@link Long#MAX_VALUE} for a row of unknown form. */
    public long getExpiryTime(int row) {
        if (rawKeys.hasValue(row)) {
            return Long.MAX_VALUE;
        }
        long time = getTime(row);
        ColumnReader conflictDelays = group.getColumn(ColumnIds.CONFLICT_DELAY);
        return conflictDelays.hasValue(row) ? Math.max(time, time + conflictDelays.getNumber(row)) : time;
    }

    /** Returns {@link Dictionary#NO_ORDINAL} if the primary key is stored inline. */
    public long getKeyOrdinal(int row) {
        return primaryKeys.ordinals.hasValue(row) ? primaryKeys.ordinals.getNumber(row) : Dictionary.NO_ORDINAL;
    }

    /** Sets the bit of each dictionary entry that a row uses. */
    public void markOrdinals(DictionaryState state, BitSet ordinals) {
        for (int id = group.findNextId(ColumnIds.SCALAR_COUNT);
                id != Integer.MAX_VALUE;
                id = group.findNextId(id + 1)) {
            if (ColumnIds.isOrdinal(id)) {
                ColumnReader column = group.getColumn(id);
                for (int row = 0; row < getRowCount(); row++) {
                    if (column.hasValue(row)) {
                        ordinals.set(state.requireOrdinal(column.getNumber(row)));
                    }
                }
            }
        }
    }

    public boolean hasPrimaryKey(int row, byte[] primaryKey) throws IOException {
        ByteWriter text = new ByteWriter();
        primaryKeys.copyText(row, dictionary, text);
        return Arrays.equals(text.getArray(), 0, text.getSize(), primaryKey, 0, primaryKey.length);
    }

    /** Returns how many blocks earlier the key's newest event was when this group was written, or -1 if it had none. */
    public long getLinkDistance(int row) {
        return links.getNumber(row) - 1;
    }

    /** Returns the value of the last version of a key that is not redacted, or null. */
    public byte @Nullable [] findValue(KeyProbe probe) throws IOException {
        ByteWriter output = new ByteWriter(256);
        for (int row = getRowCount() - 1; row >= 0; row--) {
            boolean isFeedRecord =
                    feedIndexes.hasValue(row) && probe.isFeedKey() && feedIndexes.getNumber(row) == probe.feedIndex;
            if (isFeedRecord || ids.mayMatch(row, probe) || rawKeys.matchesBytes(row, probe.key, 0, probe.key.length)) {
                output.clear();
                writeKey(row, isFeedRecord, output);
                if (!isRedacted(row)
                        && Arrays.equals(output.getArray(), 0, output.getSize(), probe.key, 0, probe.key.length)) {
                    writeValue(row, isFeedRecord, output);
                    return Arrays.copyOfRange(output.getArray(), probe.key.length, output.getSize());
                }
            }
        }
        return null;
    }

    /** Decodes a group that {@link #hasFirstVersions}, or returns false if a row has an unknown form. */
    public boolean tryReadColumns(EventColumns target) throws IOException {
        int rowCount = getRowCount();
        ColumnReader times = group.getColumn(ColumnIds.TIME);
        if (!remainders.isAbsent()
                || offsets.getValueCount() != rowCount
                || flags.getValueCount() != rowCount
                || times.getValueCount() + timeLags.getValueCount() != rowCount) {
            return false;
        }
        target.beginGroup(rowCount);
        times.readNumbers(rowCount, target.times);
        logTimes.readNumbers(rowCount, target.times);
        // This array is unused until the offsets are read.
        long[] lags = target.offsets;
        Arrays.fill(lags, 0, rowCount, 0);
        timeLags.readNumbers(rowCount, lags);
        for (int row = 0; row < rowCount; row++) {
            target.times[row] -= lags[row];
        }
        offsets.readNumbers(rowCount, target.offsets);
        flags.readNumbers(rowCount, target.flags);
        fields.readNumbers(target);
        mutableFields.readNumbers(target);
        prefetchTexts(primaryKeys, new int[rowCount]);
        for (int row = 0; row < rowCount; row++) {
            primaryKeys.copyText(row, dictionary, target.primaryKeys);
        }
        return true;
    }

    /** Overlaps the dictionary's cache misses before all rows are read. */
    public void prefetchTexts() {
        int[] ordinals = new int[getRowCount()];
        prefetchTexts(primaryKeys, ordinals);
        for (TextDecoder texts : fields.listTexts()) {
            prefetchTexts(texts, ordinals);
        }
    }

    /** Returns whether the row also stands for a feed record. */
    public boolean hasFeedRecord(int row) {
        return feedIndexes.hasValue(row);
    }

    public void writeKey(int row, boolean isFeedRecord, ByteWriter output) throws IOException {
        if (rawKeys.hasValue(row)) {
            rawKeys.copyBytes(row, output);
            return;
        }
        long header = keyHeaders.getNumber(row);
        int kind = (int) header & RecordLayout.KIND_MASK;
        if (isFeedRecord) {
            long streamId = kind == RecordLayout.KIND_EVENT
                    ? header >>> RecordLayout.KIND_BITS
                    : group.getColumn(ColumnIds.STREAM).getNumber(row);
            output.writeVarLong(streamId << RecordLayout.KIND_BITS | RecordLayout.KIND_FEED)
                    .writeLong(Long.reverseBytes(feedIndexes.getNumber(row)));
            return;
        }
        output.writeVarLong(header);
        ids.copyText(row, dictionary, output);
        if (kind == RecordLayout.KIND_EVENT || kind == RecordLayout.KIND_ANSWER) {
            primaryKeys.copyText(row, dictionary, output);
        }
    }

    public void writeValue(int row, boolean isFeedRecord, ByteWriter output) throws IOException {
        if (rawKeys.hasValue(row)) {
            group.getColumn(ColumnIds.RAW_VALUE).copyBytes(row, output);
            return;
        }
        int kind = (int) keyHeaders.getNumber(row) & RecordLayout.KIND_MASK;
        if (isFeedRecord) {
            writeFeedValue(row, kind == RecordLayout.KIND_EVENT, output);
            return;
        }
        if (kind == RecordLayout.KIND_EVENT || kind == RecordLayout.KIND_ANSWER) {
            writeHeader(row, kind == RecordLayout.KIND_EVENT, output);
        }
        if (remainders.hasValue(row)) {
            remainders.copyBytes(row, output);
        } else if (kind == RecordLayout.KIND_EVENT) {
            writeEventContent(row, output);
        } else if (kind == RecordLayout.KIND_OUTCOME) {
            writeOutcome(row, false, output);
        } else {
            fields.writeFields(row, dictionary, output.writeByte((int) flags.getNumber(row)));
        }
    }

    private void writeFeedValue(int row, boolean isInEvent, ByteWriter output) throws IOException {
        if (group.getColumn(ColumnIds.FEED_FORM).getNumber(row) == RecordLayout.FEED_OUTCOME) {
            writeOutcome(row, isInEvent, output);
            return;
        }
        int prefixOffset = SizePrefix.beginContent(output.writeByte(RecordLayout.FEED_EVENT));
        writeKey(row, false, output);
        SizePrefix.endContent(output, prefixOffset);
        writeValue(row, false, output);
    }

    private void writeHeader(int row, boolean isEvent, ByteWriter output) {
        int rowFlags = (int) flags.getNumber(row);
        long time = getTime(row);
        output.writeByte(rowFlags)
                .writeVarLong(time)
                .writeVarLong(epochs.getNumber(row))
                .writeVarLong(offsets.getNumber(row));
        if (!isEvent) {
            output.writeVarLong(logTimes.getNumber(row));
            return;
        }
        if ((rowFlags & RecordLayout.FLAG_LOG_TIME) != 0) {
            output.writeSignedVarLong(timeLags.getNumber(row));
        }
        if ((rowFlags & RecordLayout.FLAG_CONFLICT_TIME) != 0) {
            output.writeVarLong(time + group.getColumn(ColumnIds.CONFLICT_DELAY).getNumber(row));
        }
    }

    private void writeEventContent(int row, ByteWriter output) throws IOException {
        long rowFlags = flags.getNumber(row);
        if ((rowFlags & RecordLayout.FLAG_MUTABLE_FIELDS) != 0) {
            mutableFields.writeSizedFields(row, dictionary, output);
        }
        if ((rowFlags & RecordLayout.FLAG_OUTCOME) != 0) {
            int prefixOffset = SizePrefix.beginContent(output);
            writeOutcome(row, true, output);
            SizePrefix.endContent(output, prefixOffset);
        }
        fields.writeFields(row, dictionary, output);
    }

    private void writeOutcome(int row, boolean isInEvent, ByteWriter output) throws IOException {
        if (outcomes == null) {
            outcomes = new OutcomeDecoder(group, dictionary);
        }
        outcomes.writeOutcome(row, isInEvent, isInEvent ? getTime(row) : 0, output);
    }

    private long getTime(int row) {
        return timeLags.hasValue(row)
                ? logTimes.getNumber(row) - timeLags.getNumber(row)
                : group.getColumn(ColumnIds.TIME).getNumber(row);
    }

    private void prefetchTexts(TextDecoder texts, int[] ordinals) {
        int count = 0;
        for (int row = 0; row < ordinals.length; row++) {
            if (texts.ordinals.hasValue(row)) {
                ordinals[count++] = (int) texts.ordinals.getNumber(row);
            }
        }
        dictionary.prefetchTexts(ordinals, count);
    }
}
