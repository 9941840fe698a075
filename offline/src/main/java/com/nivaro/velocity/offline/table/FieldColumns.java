package com.nivaro.velocity.offline.table;

import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;

/** The columns of a list of fields or parameters, which take their values from the protocol's {@code fields}. Immutable. */
public final class FieldColumns {
    private static final int NO_COLUMN = -1;

    private final int[] columnsById;
    private final byte[][] prefixesById;

    /** Adds a column to {@code columns} for each selected field, and expects the values of keys to repeat seldom. {@code hashPrefix} precedes each sensitive value. */
    public FieldColumns(
            List<Column> columns,
            List<SchemaDescriptor.Field> fields,
            Predicate<SchemaDescriptor.Field> isSelected,
            Predicate<SchemaDescriptor.Field> isKey,
            String namePrefix,
            String hashPrefix) {
        columnsById = new int[fields.size()];
        prefixesById = new byte[fields.size()][];
        for (int id = 0; id < columnsById.length; id++) {
            SchemaDescriptor.Field field = fields.get(id);
            columnsById[id] = isSelected.test(field)
                    ? Column.addColumn(
                            columns,
                            namePrefix + field.name(),
                            Column.Type.fromFieldType(field.type()),
                            field.sensitive() || isKey.test(field))
                    : NO_COLUMN;
            prefixesById[id] = (field.sensitive() ? hashPrefix : "").getBytes(StandardCharsets.UTF_8);
        }
    }

    /** Consumes the {@code text} of the field with {@code id}. */
    public void setText(int id, ByteReader text, Row row) {
        row.setPackedText(columnsById[id], prefixesById[id], text);
    }

    /** Consumes {@code fields}. It skips those without a column, such as one with a default that a later schema has added. */
    public void setValues(ByteReader fields, Row row) {
        while (fields.hasRemaining()) {
            int header = fields.readVarInt();
            int id = header >>> 1;
            boolean hasColumn = id < columnsById.length && columnsById[id] != NO_COLUMN;
            if ((header & 1) == 0) {
                long number = fields.readSignedVarLong();
                if (hasColumn) {
                    row.setNumber(columnsById[id], number);
                }
            } else if (hasColumn) {
                setText(id, fields, row);
            } else {
                PackedText.skip(fields);
            }
        }
    }
}
