package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import java.util.Arrays;

/**
 * Identifies an erased primary key without containing it. It is the body of the command {@code ERASE}:
 * {@code var} stream, {@code i32} key hash, and the 32 bytes of the digest.
 *
 * @param keyHash the {@link ClusterLayout#hashKey}, which selects the partition and the candidates of a comparison
 * @param digest see {@link #computeDigest}; never modified
 */
@SuppressWarnings("ArrayRecordComponent")
public record Tombstone(int streamId, int keyHash, byte[] digest) {
    public static final int DIGEST_BYTES = 32;

    /** Creates the tombstone of the {@code text} primary key in a range of {@code array}. */
    public static Tombstone create(int streamId, byte[] array, int keyOffset, int keyLength) {
        return new Tombstone(
                streamId,
                (int) ClusterLayout.hashKey(array, keyOffset, keyLength),
                computeDigest(streamId, array, keyOffset, keyLength));
    }

    /** Returns the SHA-256 of the {@code var} stream and the {@code text} primary key, which bindings store too. */
    public static byte[] computeDigest(int streamId, byte[] array, int keyOffset, int keyLength) {
        return Hashes.computeSha256(new ByteWriter()
                .writeVarLong(streamId)
                .writeBytes(array, keyOffset, keyLength)
                .toByteArray());
    }

    public static Tombstone read(ByteReader reader) {
        return new Tombstone(reader.readVarInt(), reader.readInt(), reader.readBytes(DIGEST_BYTES));
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeVarLong(streamId).writeInt(keyHash).writeBytes(digest);
    }

    /** Returns the partition of the primary key. */
    public int findPartition(int partitionCount) {
        return ClusterLayout.findPartition(Integer.toUnsignedLong(keyHash), partitionCount);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Tombstone tombstone
                && streamId == tombstone.streamId
                && keyHash == tombstone.keyHash
                && Arrays.equals(digest, tombstone.digest);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(digest);
    }

    @Override
    public String toString() {
        return "Tombstone[streamId=%s]".formatted(streamId);
    }
}
