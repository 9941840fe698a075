package com.nivaro.velocity.storage.history.segment.column;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The columns of an encoded group of rows, by rising id. Opening it decodes no row. Not thread-safe. */
public final class RowGroup {
    private final int rowCount;
    private final List<ColumnReader> columns = new ArrayList<>();
    private int[] ids = new int[32];

    /** Advances {@code input} past the group. Its array must have 16 spare bytes after the content. */
    public RowGroup(ByteReader input) {
        rowCount = input.readVarInt();
        if (rowCount == 0 || rowCount > RowBuffer.MAX_ROW_COUNT) {
            throw new MalformedDataException("a group has rowCount=" + rowCount);
        }
        long id = -1;
        for (int increment = input.readVarInt(); increment != 0; increment = input.readVarInt()) {
            id += increment;
            if (id >= Integer.MAX_VALUE) {
                throw new MalformedDataException("a column has id=" + id);
            }
            if (columns.size() == ids.length) {
                ids = Arrays.copyOf(ids, 2 * ids.length);
            }
            ids[columns.size()] = (int) id;
            columns.add(new ColumnReader(input, rowCount));
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns a column without values if the group has none with {@code id}. */
    public ColumnReader getColumn(int id) {
        int index = Arrays.binarySearch(ids, 0, columns.size(), id);
        return index < 0 ? ColumnReader.ABSENT : columns.get(index);
    }

    /** Returns the lowest id of a column that is at least {@code minId}, or {@link Integer#MAX_VALUE}. */
    public int findNextId(int minId) {
        int found = Arrays.binarySearch(ids, 0, columns.size(), minId);
        int index = found < 0 ? -found - 1 : found;
        return index < columns.size() ? ids[index] : Integer.MAX_VALUE;
    }
}
