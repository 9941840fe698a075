package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.processor.format.KeyStateRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** Keys and values in the formats of the processor. */
final class TestRecords {
    private TestRecords() {}

    static byte[] createEventKey(int streamId, String id) {
        var identity = new ByteWriter();
        PackedText.write(identity, id);
        PackedText.write(identity, getCardName(id));
        return RecordKeys.createEventKey(streamId, identity.getArray(), 0, identity.getSize());
    }

    static byte[] packText(String text) {
        var writer = new ByteWriter();
        PackedText.write(writer, text);
        return writer.toByteArray();
    }

    static String getCardName(String eventId) {
        return "card-" + eventId.hashCode() % 1000;
    }

    /** The event has the header of release 0.1.0, and a hash of {@code offset} as its field. */
    static byte[] createEventValue(long time, long offset) {
        var value =
                new ByteWriter().writeByte(1).writeVarLong(time).writeVarLong(1).writeVarLong(offset);
        return value.writeVarLong(0)
                .writeSignedVarLong(offset * 0x9E3779B97F4A7C15L)
                .toByteArray();
    }

    static byte[] createStateKey(String name) {
        var key = new ByteWriter();
        PackedText.write(key, name);
        return RecordKeys.createStateKey(0, key.getArray(), 0, key.getSize());
    }

    static byte[] createStateValue(long number) {
        return KeyStateRecord.encodeValue(
                new ByteWriter().writeVarLong(0).writeSignedVarLong(number).toByteArray());
    }

    static long readStateNumber(byte[] value) {
        return new ByteReader(value, 2, value.length - 2).readSignedVarLong();
    }

    static void putRecord(RecordGeneration records, byte[] key, byte[] value) {
        records.put(key, 0, key.length, value, 0, value.length);
    }
}
