package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The value of a key state's record: {@code u8} version, then the {@code fields} that a decision has set. */
public final class KeyStateRecord {
    private static final int VERSION = 1;

    /** The state of a key that no decision has updated. Never modified. */
    @SuppressWarnings("MutablePublicArray") // Shared by every key without state, and never written.
    public static final byte[] EMPTY = {VERSION};

    private KeyStateRecord() {}

    public static byte[] encodeValue(byte[] fields) {
        return new ByteWriter().writeByte(VERSION).writeBytes(fields).toByteArray();
    }

    /** Returns the stored values and the defaults of the key at {@code keyIndex}. */
    public static FieldValues decodeValue(StreamDefinition stream, int keyIndex, byte @Nullable [] value) {
        FieldValues values = loadFields(value == null ? EMPTY : value, new FieldValues(stream.stateFields()));
        stream.keys().stream()
                .filter(key -> key.index() != keyIndex)
                .forEach(key -> values.removeFieldsOfKey(key.index()));
        return values;
    }

    /** Writes the {@code fields} of a record's value. */
    public static void copyFields(byte[] value, ByteWriter fields) {
        requireVersion(value);
        fields.writeBytes(value, 1, value.length - 1);
    }

    private static void requireVersion(byte[] value) {
        if (value.length == 0 || value[0] != VERSION) {
            FormatVersions.readVersion(new ByteReader(value), VERSION, "key state record");
        }
    }

    /** Loads the stored values and the defaults into {@code values}, and returns it. */
    public static FieldValues loadFields(byte[] value, FieldValues values) {
        requireVersion(value);
        values.loadFields(value, 1, value.length - 1);
        return values;
    }
}
