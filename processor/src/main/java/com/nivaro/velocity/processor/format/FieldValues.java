package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Objects;

/** A reusable view of validated {@code fields}, with defaults filled in. It is valid until its array changes. */
public final class FieldValues {
    private static final int ABSENT = -1;
    private static final int DEFAULT = -2;

    private final FieldDefinition[] fields;
    private final long[] numbers;
    /** The index of each value in the loaded array, or {@link #ABSENT} or {@link #DEFAULT}. */
    private final int[] offsets;

    private final int[] textLengths;
    private final ByteReader reader = new ByteReader();

    public FieldValues(List<FieldDefinition> definitions) {
        fields = definitions.toArray(FieldDefinition[]::new);
        numbers = new long[fields.length];
        offsets = new int[fields.length];
        textLengths = new int[fields.length];
    }

    public void loadFields(byte[] array, int offset, int length) {
        for (int id = 0; id < fields.length; id++) {
            numbers[id] = fields[id].defaultNumber();
            offsets[id] = fields[id].hasDefault() ? DEFAULT : ABSENT;
        }
        decodeFields(reader.wrap(array, offset, length));
    }

    /** Adds the fields in another range of the loaded array. */
    void overlayFields(int offset, int length) {
        decodeFields(reader.wrap(reader.getArray(), offset, length));
    }

    public boolean isPresent(int id) {
        return offsets[id] != ABSENT;
    }

    /** Returns whether the field has a value other than by default. */
    public boolean isStored(int id) {
        return offsets[id] >= 0;
    }

    /** Returns the value of a field that is not a string, or 0 if it is absent. */
    public long getNumber(int id) {
        return numbers[id];
    }

    byte[] getTextArray(int id) {
        return offsets[id] == DEFAULT ? Objects.requireNonNull(fields[id].defaultText()) : reader.getArray();
    }

    int getTextOffset(int id) {
        return offsets[id] == DEFAULT ? 0 : offsets[id];
    }

    int getTextLength(int id) {
        return offsets[id] == DEFAULT ? getTextArray(id).length : textLengths[id];
    }

    /** Points {@code text} at a string field that is present, and returns it. */
    public ByteReader openText(int id, ByteReader text) {
        return text.wrap(getTextArray(id), getTextOffset(id), getTextLength(id));
    }

    /** Writes the id and the value of {@code field}, unless it is absent. */
    public void writeField(FieldDefinition field, ByteWriter writer) {
        int id = field.id();
        if (!isPresent(id)) {
            return;
        }
        writeHeader(field, writer);
        if (field.isText()) {
            writer.writeBytes(getTextArray(id), getTextOffset(id), getTextLength(id));
        } else {
            writer.writeSignedVarLong(numbers[id]);
        }
    }

    /** Writes the present values of the mutable fields, including defaults. */
    public ByteWriter writeMutableFields(ByteWriter writer) {
        for (FieldDefinition field : fields) {
            if (field.mutable()) {
                writeField(field, writer);
            }
        }
        return writer;
    }

    public static void writeHeader(FieldDefinition field, ByteWriter writer) {
        writer.writeVarLong(field.id() * 2L + (field.isText() ? 1 : 0));
    }

    private void decodeFields(ByteReader encoded) {
        while (encoded.hasRemaining()) {
            int header = encoded.readVarInt();
            int id = header >>> 1;
            offsets[id] = encoded.getOffset();
            if ((header & 1) == 0) {
                numbers[id] = encoded.readSignedVarLong();
            } else {
                PackedText.skip(encoded);
                textLengths[id] = encoded.getOffset() - offsets[id];
            }
        }
    }
}
