package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.column.ColumnReader;
import com.nivaro.velocity.storage.history.segment.column.ColumnType;
import com.nivaro.velocity.storage.history.segment.column.RowBuffer;
import com.nivaro.velocity.storage.history.segment.column.RowGroup;
import com.nivaro.velocity.storage.history.segment.column.ValueList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Copies the column values of some rows of one group, so their ordinals stay valid. Not thread-safe. */
public final class GroupCopier {
    private final RowGroup source;
    private final RowBuffer buffer = new RowBuffer();
    private final Map<Integer, ValueList> columnsById = new HashMap<>();

    public GroupCopier(GroupDecoder source) {
        this.source = source.group;
    }

    public void copyRow(int row) {
        copyColumns(row, _ -> true);
        buffer.completeRow();
    }

    /** Copies only what {@code redaction} keeps of the first version of an event that is not redacted yet. */
    public void copyRedactedRow(int row, RecordExpiry.Redaction redaction) {
        copyColumns(row, id -> isRetained(id, redaction));
        // A remainder includes the outcome.
        long clearedFlags = source.getColumn(ColumnIds.REMAINDER).hasValue(row) ? 0 : RecordLayout.FLAG_OUTCOME;
        addValue(
                ColumnIds.FLAGS,
                ColumnType.REPEATING_NUMBER,
                source.getColumn(ColumnIds.FLAGS).getNumber(row) & ~clearedFlags);
        addValue(ColumnIds.REDACTED, ColumnType.NUMBER, 0);
        if (!redaction.keepsEventId()) {
            addValue(ColumnIds.ID + TextPart.UTF8, ColumnType.BYTES, RowBuffer.toReference(0, 0));
        }
        buffer.completeRow();
    }

    /** Writes the copied rows as one group, or nothing if there are none. Call it once. */
    public void writeGroup(ByteWriter output) {
        if (buffer.getRowCount() > 0) {
            buffer.beginGroups();
            buffer.writeSingleGroup(output);
        }
    }

    private void copyColumns(int row, IntPredicate isSelected) {
        for (int id = source.findNextId(0); id != Integer.MAX_VALUE; id = source.findNextId(id + 1)) {
            ColumnReader column = source.getColumn(id);
            if (column.hasValue(row) && isSelected.test(id)) {
                ColumnType type = column.getType();
                addValue(id, type, type == ColumnType.BYTES ? copyBytes(column, row) : column.getNumber(row));
            }
        }
    }

    private long copyBytes(ColumnReader column, int row) {
        int offset = buffer.getData().getSize();
        column.copyBytes(row, buffer.getData());
        return RowBuffer.toReference(offset, column.getLength(row));
    }

    private void addValue(int id, ColumnType type, long value) {
        columnsById.computeIfAbsent(id, _ -> buffer.addColumn(id, type)).addValue(buffer.getRowCount(), value);
    }

    private static boolean isRetained(int id, RecordExpiry.Redaction redaction) {
        int sectionId = id >>> ColumnIds.SECTION_BITS << ColumnIds.SECTION_BITS;
        if (sectionId == ColumnIds.FIELDS || sectionId == ColumnIds.MUTABLE_FIELDS) {
            int header = (id - sectionId) >>> ColumnIds.TEXT_PART_BITS;
            return redaction.fieldIds().contains(header >>> 1);
        }
        int textId = id >>> ColumnIds.TEXT_PART_BITS << ColumnIds.TEXT_PART_BITS;
        return (id <= ColumnIds.REMAINDER && id != ColumnIds.FLAGS)
                || textId == ColumnIds.PRIMARY_KEY
                || (textId == ColumnIds.ID && redaction.keepsEventId());
    }
}
