package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * The first versions of consecutive events of one stream, by column, without their ids, outcomes and string fields. A scan
 * fills and reuses it, which spares encoding and parsing a record for each event. Not thread-safe.
 */
public final class EventColumns {
    /** Receives the groups of a scan. */
    public interface Visitor {
        /** Returns whether to continue. {@code columns} is valid only during the call. */
        boolean visitColumns(EventColumns columns);
    }

    /** One field that is not a string. A row's value is defined only if it is present. */
    public static final class NumberField {
        public final long[] values;
        public final boolean[] isPresent;
        private int id;

        private NumberField(int maxRowCount) {
            values = new long[maxRowCount];
            isPresent = new boolean[maxRowCount];
        }
    }

    public final long[] offsets;
    public final long[] times;

    /** See {@link EventRecord#flags}. */
    public final long[] flags;

    /** The {@code text} of each row's primary key, in order. */
    public final ByteWriter primaryKeys = new ByteWriter();

    private NumberField[] fields = {};
    private int fieldCount;
    private int rowCount;

    public EventColumns(int maxRowCount) {
        offsets = new long[maxRowCount];
        times = new long[maxRowCount];
        flags = new long[maxRowCount];
    }

    /** Removes the keys and the fields. The caller then fills the first {@code newRowCount} rows. */
    public void beginGroup(int newRowCount) {
        rowCount = newRowCount;
        fieldCount = 0;
        primaryKeys.clear();
    }

    /** Returns a column to fill. Where it is present, it overrides the earlier columns with the same {@code id}. */
    public NumberField addField(int id) {
        if (fieldCount == fields.length) {
            fields = Arrays.copyOf(fields, fieldCount + 1);
            fields[fieldCount] = new NumberField(offsets.length);
        }
        fields[fieldCount].id = id;
        return fields[fieldCount++];
    }

    public int getRowCount() {
        return rowCount;
    }

    /** See {@link EventRecord#isRejected}. */
    public boolean isRejected(int row) {
        return (flags[row] & EventRecord.FLAG_REJECTED) != 0;
    }

    /** Loads the defaults and the fields of {@code row} into {@code values}, and returns it. */
    public FieldValues loadFields(int row, FieldValues values) {
        values.clearFields();
        for (int index = 0; index < fieldCount; index++) {
            NumberField field = fields[index];
            if (field.isPresent[row]) {
                values.setNumber(field.id, field.values[row]);
            }
        }
        return values;
    }
}
