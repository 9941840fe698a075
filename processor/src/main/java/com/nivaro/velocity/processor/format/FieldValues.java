package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reusable view of validated {@code fields}, with defaults filled in. It is valid until its array changes. */
public final class FieldValues {

    private final FieldDefinition[] fields;
    private final long[] numbers;
    /** The {@link #loadCount} at which each field was last stored, or its negation if it was removed, so that a load resets nothing. */
    private final long[] loadNumbers;

    /** The index of each stored text in {@link #array}, or the complement of its index in {@link #overlayArray}. */
    private final int[] offsets;

    private final int[] textLengths;
    /** What {@link #writeMutableFields} writes if none is stored or removed, once it has done so. */
    private byte @Nullable [] mutableDefaults;

    private final ByteReader reader = new ByteReader();
    private byte[] array = {};
    private byte[] overlayArray = {};
    private long loadCount = 1;

    public FieldValues(List<FieldDefinition> definitions) {
        fields = definitions.toArray(FieldDefinition[]::new);
        numbers = new long[fields.length];
        loadNumbers = new long[fields.length];
        offsets = new int[fields.length];
        textLengths = new int[fields.length];
    }

    public void loadFields(byte[] source, int offset, int length) {
        clearFields();
        array = source;
        decodeFields(reader.wrap(source, offset, length), 0);
    }

    /** Leaves only the defaults. */
    void clearFields() {
        loadCount++;
    }

    void setNumber(int id, long number) {
        loadNumbers[id] = loadCount;
        numbers[id] = number;
    }

    /** Adds further fields, at most once after a load. */
    public void overlayFields(byte[] source, int offset, int length) {
        overlayArray = source;
        decodeFields(reader.wrap(source, offset, length), -1);
    }

    public boolean isPresent(int id) {
        return isStored(id) || (fields[id].hasDefault() && loadNumbers[id] != -loadCount);
    }

    /** Makes the state fields of the key at {@code keyIndex} absent until the next load, also those with a default. */
    public void removeFieldsOfKey(int keyIndex) {
        for (FieldDefinition field : fields) {
            if (field.keyIndex() == keyIndex) {
                loadNumbers[field.id()] = -loadCount;
            }
        }
    }

    /** Returns whether {@link #removeFieldsOfKey} has removed the field. */
    public boolean isRemoved(int id) {
        return loadNumbers[id] == -loadCount;
    }

    /** Returns whether the field has a value other than by default. */
    public boolean isStored(int id) {
        return loadNumbers[id] == loadCount;
    }

    /** Returns the value of a field that is not a string, or 0 if it is absent. */
    public long getNumber(int id) {
        return isStored(id) ? numbers[id] : fields[id].defaultNumber();
    }

    byte[] getTextArray(int id) {
        if (!isStored(id)) {
            return Objects.requireNonNull(fields[id].defaultText());
        }
        return offsets[id] < 0 ? overlayArray : array;
    }

    int getTextOffset(int id) {
        return isStored(id) ? Math.max(offsets[id], ~offsets[id]) : 0;
    }

    int getTextLength(int id) {
        return isStored(id) ? textLengths[id] : getTextArray(id).length;
    }

    /** Points {@code text} at a string field that is present, and returns it. */
    public ByteReader openText(int id, ByteReader text) {
        return text.wrap(getTextArray(id), getTextOffset(id), getTextLength(id));
    }

    /** Writes a string field that is present in the {@code text} encoding. */
    public void writeText(int id, ByteWriter writer) {
        writer.writeBytes(getTextArray(id), getTextOffset(id), getTextLength(id));
    }

    /** Writes the id and the value of {@code field}, unless it is absent. */
    public void writeField(FieldDefinition field, ByteWriter writer) {
        int id = field.id();
        if (!isPresent(id)) {
            return;
        }
        writeHeader(field, writer);
        if (field.isText()) {
            writeText(id, writer);
        } else {
            writer.writeSignedVarLong(getNumber(id));
        }
    }

    /** Returns whether any field has its value by default. */
    boolean usesDefault() {
        for (int id = 0; id < fields.length; id++) {
            if (!isStored(id) && isPresent(id)) {
                return true;
            }
        }
        return false;
    }

    /** Writes the present values, including defaults. */
    public void writeFields(ByteWriter writer) {
        for (FieldDefinition field : fields) {
            writeField(field, writer);
        }
    }

    /** Writes the present values of the mutable fields, including defaults. */
    public ByteWriter writeMutableFields(ByteWriter writer) {
        for (int id = 0; id < fields.length; id++) {
            if (Math.abs(loadNumbers[id]) == loadCount && fields[id].mutable()) {
                return writeEachMutableField(writer);
            }
        }
        if (mutableDefaults == null) {
            mutableDefaults = writeEachMutableField(new ByteWriter()).toByteArray();
        }
        return writer.writeBytes(mutableDefaults);
    }

    public static void writeHeader(FieldDefinition field, ByteWriter writer) {
        writer.writeVarLong(field.id() * 2L + (field.isText() ? 1 : 0));
    }

    private ByteWriter writeEachMutableField(ByteWriter writer) {
        for (FieldDefinition field : fields) {
            if (field.mutable()) {
                writeField(field, writer);
            }
        }
        return writer;
    }

    private void decodeFields(ByteReader encoded, int offsetMask) {
        while (encoded.hasRemaining()) {
            int header = encoded.readVarInt();
            int id = header >>> 1;
            if ((header & 1) == 0) {
                setNumber(id, encoded.readSignedVarLong());
            } else {
                loadNumbers[id] = loadCount;
                int offset = encoded.getOffset();
                PackedText.skip(encoded);
                offsets[id] = offset ^ offsetMask;
                textLengths[id] = encoded.getOffset() - offset;
            }
        }
    }
}
