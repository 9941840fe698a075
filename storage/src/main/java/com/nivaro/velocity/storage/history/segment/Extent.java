package com.nivaro.velocity.storage.history.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The records of consecutive appends to a segment, from one block address to the next extent's. Its checksum comes from the records that
 * were put, and not from the file, so it proves the content of the file and of every copy ({@code journal/design/catch-up-proof.md}).
 *
 * @param lastLogIndex none of its records was put by a later log entry
 * @param endsAtCheckpoint whether the series up to its end has every record up to {@code lastLogIndex}
 * @param hasChecksum false for records from before feature level 4, and after expiry has rewritten them
 * @param checksum the sum of {@link #hashRecord} over its records, or 0
 */
public record Extent(int firstPage, long lastLogIndex, boolean endsAtCheckpoint, boolean hasChecksum, long checksum) {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    public static long hashRecord(
            byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        return HASHER.hashLongLongToLong(
                HASHER.hashBytesToLong(key, keyOffset, keyLength),
                HASHER.hashBytesToLong(value, valueOffset, valueLength));
    }

    /** {@code array} starts with the key, directly followed by the value. */
    public static long hashRecord(byte[] array, int keyLength, int valueLength) {
        return hashRecord(array, 0, keyLength, array, keyLength, valueLength);
    }

    static Extent read(ByteReader reader) {
        return new Extent(
                reader.readVarInt(),
                reader.readCounter(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readLong());
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(firstPage).writeVarLong(lastLogIndex);
        writer.writeBoolean(endsAtCheckpoint).writeBoolean(hasChecksum).writeLong(checksum);
    }

    /** Returns the extent of this one's records and of those of {@code next}, which directly follows. */
    Extent mergeNext(Extent next) {
        return new Extent(
                firstPage,
                Math.max(lastLogIndex, next.lastLogIndex),
                next.endsAtCheckpoint && next.lastLogIndex >= lastLogIndex,
                hasChecksum,
                checksum + next.checksum);
    }
}
