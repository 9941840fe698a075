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

    /** The {@link #loadCount} at which the field was last stored, or its negation if it was removed, so that a load resets nothing. */
    private static final int LOAD_NUMBER = 0;

    /** A number, or {@code | index of a text in the array, or the complement of that in the overlay: 32 | length: 32 |}. */
    private static final int VALUE = 1;

    private static final int DEFAULT_NUMBER = 2;
    private static final int FLAGS = 3;
    private static final int SLOT_LONGS = 4;
    private static final int FLAG_HAS_DEFAULT = 1;
    private static final int FLAG_MUTABLE = 2;

    private final FieldDefinition[] fields;

    /** {@link #SLOT_LONGS} per field. Each further array or object would cost a load and its barrier per access. */
    private final long[] slots;

    /** What {@link #writeMutableFields} writes if none is stored or removed, once it has done so. */
    private byte @Nullable [] mutableDefaults;

    private final ByteReader reader = new ByteReader();
    private byte[] array = {};
    private byte[] overlayArray = {};
    private long loadCount = 1;

    /** The flags of all fields that have been stored or removed since the last load. */
    private long changedFlags;

    public FieldValues(List<FieldDefinition> definitions) {
        fields = definitions.toArray(FieldDefinition[]::new);
        slots = new long[SLOT_LONGS * fields.length];
        for (int id = 0; id < fields.length; id++) {
            slots[SLOT_LONGS * id + DEFAULT_NUMBER] = fields[id].defaultNumber();
            slots[SLOT_LONGS * id + FLAGS] =
                    (fields[id].hasDefault() ? FLAG_HAS_DEFAULT : 0) | (fields[id].mutable() ? FLAG_MUTABLE : 0);
        }
    }

    public void loadFields(byte[] source, int offset, int length) {
        clearFields();
        array = source;
        decodeFields(source, offset, length, 0);
    }

    /** Leaves only the defaults. */
    void clearFields() {
        loadCount++;
        changedFlags = 0;
    }

    void setNumber(int id, long number) {
        slots[SLOT_LONGS * id + VALUE] = number;
        slots[SLOT_LONGS * id + LOAD_NUMBER] = loadCount;
        changedFlags |= slots[SLOT_LONGS * id + FLAGS];
    }

    /** Adds further fields, at most once after a load. */
    public void overlayFields(byte[] source, int offset, int length) {
        overlayArray = source;
        decodeFields(source, offset, length, -1);
    }

    public boolean isPresent(int id) {
        return isStored(id) || (hasFlag(id, FLAG_HAS_DEFAULT) && !isRemoved(id));
    }

    /** Makes the state fields of the key at {@code keyIndex} absent until the next load, also those with a default. */
    public void removeFieldsOfKey(int keyIndex) {
        for (FieldDefinition field : fields) {
            if (field.keyIndex() == keyIndex) {
                slots[SLOT_LONGS * field.id() + LOAD_NUMBER] = -loadCount;
                changedFlags |= slots[SLOT_LONGS * field.id() + FLAGS];
            }
        }
    }

    /** Returns whether {@link #removeFieldsOfKey} has removed the field. */
    public boolean isRemoved(int id) {
        return slots[SLOT_LONGS * id + LOAD_NUMBER] == -loadCount;
    }

    /** Returns whether the field has a value other than by default. */
    public boolean isStored(int id) {
        return slots[SLOT_LONGS * id + LOAD_NUMBER] == loadCount;
    }

    /** Returns the value of a field that is not a string, or 0 if it is absent. */
    public long getNumber(int id) {
        return slots[SLOT_LONGS * id + (isStored(id) ? VALUE : DEFAULT_NUMBER)];
    }

    /** Returns the array of the last {@link #loadFields}. */
    public byte[] getArray() {
        return array;
    }

    /**
     * Returns {@code | index in getArray: 32 | length: 32 |} of a string field, 0 if it is absent, or a negative number if it
     * is in another array.
     */
    public long findTextRange(int id) {
        return isStored(id) ? slots[SLOT_LONGS * id + VALUE] : isPresent(id) ? -1 : 0;
    }

    byte[] getTextArray(int id) {
        if (!isStored(id)) {
            return Objects.requireNonNull(fields[id].defaultText());
        }
        return slots[SLOT_LONGS * id + VALUE] < 0 ? overlayArray : array;
    }

    int getTextOffset(int id) {
        int offset = (int) (slots[SLOT_LONGS * id + VALUE] >> Integer.SIZE);
        return isStored(id) ? offset ^ offset >> 31 : 0;
    }

    int getTextLength(int id) {
        return isStored(id) ? (int) slots[SLOT_LONGS * id + VALUE] : getTextArray(id).length;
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
        if ((changedFlags & FLAG_MUTABLE) != 0) {
            return writeEachMutableField(writer);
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

    private boolean hasFlag(int id, int flag) {
        return (slots[SLOT_LONGS * id + FLAGS] & flag) != 0;
    }

    private void decodeFields(byte[] source, int start, int length, int offsetMask) {
        ByteReader encoded = reader.wrap(source, start, length);
        while (encoded.hasRemaining()) {
            int header = encoded.readVarInt();
            if ((header & 1) == 0) {
                setNumber(header >>> 1, encoded.readSignedVarLong());
            } else {
                int offset = encoded.getOffset();
                PackedText.skip(encoded);
                setNumber(header >>> 1, (long) (offset ^ offsetMask) << Integer.SIZE | (encoded.getOffset() - offset));
            }
        }
    }
}
