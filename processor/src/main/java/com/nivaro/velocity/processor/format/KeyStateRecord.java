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

    /** Returns the stored values and the defaults. */
    public static FieldValues decodeValue(StreamDefinition stream, byte @Nullable [] value) {
        return loadFields(value == null ? EMPTY : value, new FieldValues(stream.stateFields()));
    }

    /** Loads the stored values and the defaults into {@code values}, and returns it. */
    public static FieldValues loadFields(byte[] value, FieldValues values) {
        if (value.length == 0 || value[0] != VERSION) {
            FormatVersions.readVersion(new ByteReader(value), VERSION, "key state record");
        }
        values.loadFields(value, 1, value.length - 1);
        return values;
    }
}
