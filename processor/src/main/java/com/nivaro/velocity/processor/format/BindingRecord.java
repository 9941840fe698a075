package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/** The value of a binding's record: {@code u8} version, {@code var} target partition, {@link DecisionBody#computeFingerprint}. */
public final class BindingRecord {
    private static final int VERSION = 1;

    private BindingRecord() {}

    public static byte[] encodeValue(int targetPartition, byte[] fingerprint) {
        return new ByteWriter()
                .writeByte(VERSION)
                .writeVarLong(targetPartition)
                .writeBytes(fingerprint)
                .toByteArray();
    }

    public static int getTargetPartition(byte[] value) {
        return openValue(value).readVarInt();
    }

    public static boolean hasFingerprint(byte[] value, byte[] fingerprint) {
        ByteReader reader = openValue(value);
        reader.readVarInt();
        return Arrays.equals(reader.readBytes(reader.getRemaining()), fingerprint);
    }

    private static ByteReader openValue(byte[] value) {
        return FormatVersions.readVersion(new ByteReader(value), VERSION, "binding record");
    }
}
