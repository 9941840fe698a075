package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.processor.window.FirstLastTable;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.processor.window.record.RecordColumn.ValueKind;
import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The entries of {@link FirstLastTable}s that select the same events. A row has the time of its event and the value of each
 * column. If the section accepts a backfill, the last cell is 1 for a backfilled event.
 */
public final class FirstLastSection extends Section {
    private static final int MAX_ROW_COUNT = 256;

    /** A longer text spills the section. */
    private static final int TEXT_CELL_COUNT = 4;

    private final boolean isLast;
    private final boolean acceptsBackfill;
    private final ByteReader textReader = new ByteReader();

    public FirstLastSection(int id, TimeWindow window, boolean isLast, boolean acceptsBackfill, int valueCellCount) {
        super(id, window, 1, valueCellCount + (acceptsBackfill ? 1 : 0), MAX_ROW_COUNT);
        this.isLast = isLast;
        this.acceptsBackfill = acceptsBackfill;
    }

    public static int countCells(ValueKind kind) {
        return kind == ValueKind.TEXT ? TEXT_CELL_COUNT : 1;
    }

    @Override
    int countCells(RecordColumn column) {
        return countCells(column.kind());
    }

    /** An event that is not before the last row replaces it in {@code last}, and changes nothing within its bucket in {@code first}. */
    @Override
    int addEvent(RecordUpdate update, long address, long time, long[] values, long valueIndexes) {
        RowView rows = new RowView(this, address);
        int rowCount = rows.getRowCount();
        boolean isAdded = rowCount > 0
                && time >= rows.getTime(rowCount - 1)
                && (isLast
                        ? tryOverwriteRow(address, time, values, valueIndexes, update.getTexts())
                        : window.getBucketStart(time) <= rows.getTime(rowCount - 1));
        return isAdded ? rows.computeLength() : update.addStagedEvent(this, address, valueIndexes);
    }

    @Override
    boolean tryMergeRow(Rows rows, long time, boolean isSnapshot) {
        long bucketStart = isLast ? 0 : window.getBucketStart(time);
        int row = isLast ? 0 : rows.findUniqueRowAfter(bucketStart - 1);
        boolean hasRow =
                row < rows.getRowCount() && (isLast || window.getBucketStart(rows.getTime(row)) == bucketStart);

        if (hasRow) {
            long storedTime = rows.getTime(row);
            boolean followsStored = !(acceptsBackfill && isBackfilled) || isBackfilled(rows, row);
            if (time == storedTime ? isLast != followsStored && !isSnapshot : isLast != (time > storedTime)) {
                return true;
            }
        }
        if (isSnapshot) {
            // The snapshots of the other columns replace their cells, if these are of another event.
            for (int cell = 1; cell < cellCount; cell++) {
                cells[cell] = hasRow ? rows.getCell(row, cell) : 0;
            }
        }
        for (RecordColumn column : columns) {
            if ((stagedCells & 1 << column.cell()) != 0 && !tryLoadStagedCells(column, time)) {
                return false;
            }
        }
        cells[RowView.TIME_CELL] = time;
        if (acceptsBackfill) {
            cells[cellCount - 1] = isBackfilled ? 1 : 0;
        }
        rows.replaceRows(row, hasRow ? row + 1 : row, cells);
        return true;
    }

    @Override
    int loadResults(long address, long asOf, long[] results) {
        long[] reads = prepareReads(asOf);
        RowView rows = new RowView(this, address);
        int row = 0;
        for (int index = 1; index < reads.length; index += 2) {
            if (index == 1 || reads[index - 1] != reads[index - 3]) {
                row = rows.findRowAfter(reads[index - 1]);
            }
            if (row < rows.getRowCount()) {
                int cell = (int) reads[index];
                results[decodeResultIndex(reads[index]) + 1] = 1;
                if ((textCells & 1 << cell) == 0) {
                    results[decodeResultIndex(reads[index])] = getNumber(rows, row, cell);
                } else {
                    loadTextResult(address, row, columns[index / 2]);
                }
            }
        }
        return rows.computeLength();
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        snapshot.writeVarLong(rows.getTime(row) | (isBackfilled(rows, row) ? FirstLastTable.BACKFILLED_TIME_BIT : 0));
        if (column.kind() == ValueKind.TEXT) {
            writeText(rows, row, column.cell(), snapshot);
        } else {
            snapshot.writeSignedVarLong(getNumber(rows, row, column.cell()));
        }
    }

    @Override
    long readEntry(RecordColumn column, ByteReader snapshot) {
        long encodedTime = snapshot.readVarLong();
        isBackfilled = acceptsBackfill && (encodedTime & FirstLastTable.BACKFILLED_TIME_BIT) != 0;
        if (column.kind() == ValueKind.TEXT) {
            int offset = snapshot.getOffset();
            PackedText.validate(snapshot);
            stageText(column.cell(), snapshot.getArray(), offset, snapshot.getOffset() - offset);
        } else {
            stageNumber(column.cell(), snapshot.readSignedVarLong(), 0);
        }
        return isBackfilled ? encodedTime & ~FirstLastTable.BACKFILLED_TIME_BIT : encodedTime;
    }

    private boolean isBackfilled(Rows rows, int row) {
        return acceptsBackfill && rows.getCell(row, cellCount - 1) != 0;
    }

    /** After false, some cells may have the new values. The event is about to replace all of them. */
    private boolean tryOverwriteRow(long address, long time, long[] values, long valueIndexes, byte[] texts) {
        RowView rows = new RowView(this, address);
        for (int cell = 1; valueIndexes != 0; cell++, valueIndexes >>>= EventOperands.INDEX_BITS) {
            int index = (int) valueIndexes & EventOperands.INDEX_MASK;
            long value = values[index];
            boolean fits = (textCells & 1 << cell) != 0
                    ? tryOverwriteText(address, cell, texts, value)
                    : index == EventOperands.ZERO_INDEX || rows.trySetCell(0, cell, encodeNumber(cell, value, time));
            if (!fits) {
                return false;
            }
        }
        rows.setBaseTime(this, rows.baseTime + time - rows.getTime(0));
        return !acceptsBackfill || rows.trySetCell(0, cellCount - 1, 0);
    }

    private boolean tryOverwriteText(long address, int cell, byte[] texts, long range) {
        RowView rows = new RowView(this, address);
        boolean fits = tryLoadText(cell, texts, EventOperands.getOffset(range), EventOperands.getLength(range));
        // A spill reads the row, so it must never have the words of two texts.
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            fits &= rows.fitsCell(cell + word, cells[cell + word]);
        }
        for (int word = 0; word < TEXT_CELL_COUNT && fits; word++) {
            rows.trySetCell(0, cell + word, cells[cell + word]);
        }
        return fits;
    }

    private void loadTextResult(long address, int row, RecordColumn column) {
        ByteWriter text = ((FirstLastTable) column.table()).getResultText();
        text.clear();
        writeText(new RowView(this, address), row, column.cell(), text);
    }

    private boolean tryLoadStagedCells(RecordColumn column, long time) {
        long low = operands[2 * column.cell()];
        if (column.kind() == ValueKind.TEXT) {
            return tryLoadText(column.cell(), textArray, (int) low, (int) operands[2 * column.cell() + 1]);
        }
        cells[column.cell()] = encodeNumber(column.cell(), low, time);
        return true;
    }

    private long encodeNumber(int cell, long number, long time) {
        return number - ((timeCells & 1 << cell) == 0 ? 0 : time);
    }

    private boolean tryLoadText(int cell, byte[] array, int offset, int length) {
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            int start = word * Long.BYTES;
            cells[cell + word] = Words.readWord(array, offset + start, length - start);
        }
        return length <= TEXT_CELL_COUNT * Long.BYTES;
    }

    private long getNumber(RowView rows, int row, int cell) {
        return rows.getCell(row, cell) + ((timeCells & 1 << cell) == 0 ? 0 : rows.getTime(row));
    }

    private void writeText(RowView rows, int row, int cell, ByteWriter writer) {
        int start = writer.getSize();
        for (int word = 0; word < TEXT_CELL_COUNT; word++) {
            writer.writeLong(rows.getCell(row, cell + word));
        }
        PackedText.skip(textReader.wrap(writer.getArray(), start, TEXT_CELL_COUNT * Long.BYTES));
        writer.truncate(textReader.getOffset());
    }
}
