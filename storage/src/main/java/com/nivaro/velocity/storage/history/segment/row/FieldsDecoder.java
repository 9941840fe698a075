package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.processor.format.EventColumns;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.storage.history.segment.column.ColumnReader;
import com.nivaro.velocity.storage.history.segment.column.RowGroup;
import com.nivaro.velocity.storage.history.segment.dictionary.TextSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one {@code fields} of the rows of a group. */
final class FieldsDecoder {
    /** A string field has {@code texts}, and another has {@code numbers}. */
    private record Field(
            int header, ColumnReader numbers, @Nullable TextDecoder texts) {}

    private final Field[] fields;

    FieldsDecoder(RowGroup group, int sectionId) {
        List<Field> found = new ArrayList<>();
        int endId = sectionId + (1 << ColumnIds.SECTION_BITS);
        for (int id = group.findNextId(sectionId); id < endId; ) {
            int header = (id - sectionId) >>> ColumnIds.TEXT_PART_BITS;
            int fieldId = sectionId + (header << ColumnIds.TEXT_PART_BITS);
            found.add(new Field(
                    header, group.getColumn(fieldId), (header & 1) == 0 ? null : new TextDecoder(group, fieldId)));
            id = group.findNextId(fieldId + (1 << ColumnIds.TEXT_PART_BITS));
        }
        fields = found.toArray(Field[]::new);
    }

    /** Adds the fields that are not strings to {@code target}. */
    void readNumbers(EventColumns target) {
        for (Field field : fields) {
            if (field.texts == null) {
                EventColumns.NumberField column = target.addField(field.header >>> 1);
                field.numbers.readPresence(target.getRowCount(), column.isPresent);
                field.numbers.readNumbers(target.getRowCount(), column.values);
            }
        }
    }

    List<TextDecoder> listTexts() {
        return Arrays.stream(fields).map(Field::texts).filter(Objects::nonNull).toList();
    }

    void writeFields(int row, TextSource dictionary, ByteWriter output) throws IOException {
        for (Field field : fields) {
            TextDecoder texts = field.texts;
            if (texts == null && field.numbers.hasValue(row)) {
                output.writeVarLong(field.header).writeSignedVarLong(field.numbers.getNumber(row));
            } else if (texts != null && texts.hasText(row)) {
                texts.copyText(row, dictionary, output.writeVarLong(field.header));
            }
        }
    }

    /** Writes the fields after their {@code var} length. */
    void writeSizedFields(int row, TextSource dictionary, ByteWriter output) throws IOException {
        int prefixOffset = SizePrefix.beginContent(output);
        writeFields(row, dictionary, output);
        SizePrefix.endContent(output, prefixOffset);
    }

    /** Writes the fields after their {@code i32} length. */
    void writeFramedFields(int row, TextSource dictionary, ByteWriter output) throws IOException {
        int prefixOffset = output.beginLengthPrefix();
        writeFields(row, dictionary, output);
        output.endLengthPrefix(prefixOffset);
    }
}
