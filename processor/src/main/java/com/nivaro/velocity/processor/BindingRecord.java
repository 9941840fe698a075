package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import java.util.Arrays;

/** The value of a binding's record: {@code u8} version, {@code var} target partition, {@link DecisionBody#computeFingerprint}. */
final class BindingRecord {
    private static final int VERSION = 1;

    private BindingRecord() {}

    static byte[] encodeValue(int targetPartition, byte[] fingerprint) {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeVarLong(targetPartition)
                .writeBytes(fingerprint)
                .toByteArray();
    }

    static int getTargetPartition(byte[] value) {
        return openValue(value).readVarInt();
    }

    static boolean hasFingerprint(byte[] value, byte[] fingerprint) {
        ByteReader reader = openValue(value);
        reader.readVarInt();
        return Arrays.equals(reader.readBytes(reader.getRemaining()), fingerprint);
    }

    private static ByteReader openValue(byte[] value) {
        return FormatVersions.readVersion(new ByteReader(value), VERSION, "binding record");
    }
}
