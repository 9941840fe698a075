package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The value of a block of deltas that an outbox has moved out of memory: a {@code u8} version, the {@code i64} offset of
 * the partition at that time, and the entries of a {@code RunBuffer}. Each replica cuts its own blocks, so they are not
 * in the digest.
 */
public final class OutboxRecord {
    private static final int VERSION = 1;

    /** The first byte of a key, in the scheme of {@link RecordKeys}. */
    private static final int KIND = 6;

    private OutboxRecord() {}

    public static byte[] createKey(int destination, long blockNumber) {
        return new ByteWriter()
                .writeByte(KIND)
                .writeVarLong(destination)
                .writeVarLong(blockNumber)
                .toByteArray();
    }

    public static boolean isOutboxKey(byte[] key) {
        return key[0] == KIND;
    }

    /** Writes the start of a value, which the entries follow. */
    public static ByteWriter writeHeader(long sourceOffset, ByteWriter value) {
        return value.writeByte(VERSION).writeLong(sourceOffset);
    }

    public static long getSourceOffset(byte[] value) {
        return readVersion(value).readLong();
    }

    public static ByteReader openEntries(byte[] value) {
        ByteReader reader = readVersion(value);
        reader.readLong();
        return reader;
    }

    private static ByteReader readVersion(byte[] value) {
        return FormatVersions.readVersion(new ByteReader(value), VERSION, "outbox block");
    }
}
