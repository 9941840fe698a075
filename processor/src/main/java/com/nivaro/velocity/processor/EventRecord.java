package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import java.util.Arrays;

/**
 * The value of an event's record: {@code u8} flags, {@code var} time, the {@code position} of its append, then, once a
 * decision has updated it, a {@code var} length and the mutable {@code fields}, and last the {@code fields} as sent.
 */
record EventRecord(
        byte[] array,
        boolean hasExplicitTime,
        long time,
        long epoch,
        long offset,
        int mutableFieldsOffset,
        int fieldsOffset) {
    private static final int FLAG_EXPLICIT_TIME = 1;
    private static final int FLAG_MUTABLE_FIELDS = 2;

    static EventRecord decode(byte[] value) {
        ByteReader reader = new ByteReader(value);
        int flags = reader.readByte();
        if ((flags & ~(FLAG_EXPLICIT_TIME | FLAG_MUTABLE_FIELDS)) != 0) {
            throw new IllegalStateException("event record has flags=%d from a newer version".formatted(flags));
        }
        long time = reader.readVarLong();
        long epoch = reader.readVarLong();
        long offset = reader.readVarLong();
        int mutableFieldsOffset = reader.skipBytes((flags & FLAG_MUTABLE_FIELDS) != 0 ? reader.readVarInt() : 0);
        boolean hasExplicitTime = (flags & FLAG_EXPLICIT_TIME) != 0;
        return new EventRecord(value, hasExplicitTime, time, epoch, offset, mutableFieldsOffset, reader.getOffset());
    }

    /** Writes the part of a new record that precedes its fields. */
    static void writeHeader(boolean hasExplicitTime, long time, long epoch, long offset, ByteWriter value) {
        writeHeader(hasExplicitTime ? FLAG_EXPLICIT_TIME : 0, time, epoch, offset, value);
    }

    boolean hasFields(byte[] fields) {
        return Arrays.equals(array, fieldsOffset, array.length, fields, 0, fields.length);
    }

    /** Loads the defaults, the fields as sent and the mutable values into {@code values}. */
    void loadFields(FieldValues values) {
        values.loadFields(array, fieldsOffset, array.length - fieldsOffset);
        values.overlayFields(mutableFieldsOffset, fieldsOffset - mutableFieldsOffset);
    }

    /** Returns the value of this record after an update. */
    byte[] encodeWithMutableFields(byte[] mutableFields) {
        ByteWriter value = new ByteWriter();
        writeHeader((hasExplicitTime ? FLAG_EXPLICIT_TIME : 0) | FLAG_MUTABLE_FIELDS, time, epoch, offset, value);
        return value.writeSizedBytes(mutableFields)
                .writeBytes(array, fieldsOffset, array.length - fieldsOffset)
                .toByteArray();
    }

    private static void writeHeader(int flags, long time, long epoch, long offset, ByteWriter value) {
        value.writeByte(flags).writeVarLong(time).writeVarLong(epoch).writeVarLong(offset);
    }
}
