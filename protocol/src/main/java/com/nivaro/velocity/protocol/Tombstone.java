package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.Hashes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies an erased primary key without containing it. It is the body of the command {@code ERASE}:
 * {@code var} stream, {@code i32} key hash, and the 32 bytes of the digest.
 *
 * @param keyHash the {@link ClusterLayout#hashKey}, which selects the partition and the candidates of a comparison
 * @param digest see {@link #computeDigest}; never modified
 * @param origin null unless a restore has taken the tombstone from a cluster whose stream may have had another id. From
 *     feature level 4, {@link #ORIGIN_MARKER} and the origin precede the other members
 */
@SuppressWarnings("ArrayRecordComponent")
public record Tombstone(
        int streamId, int keyHash, byte[] digest, @Nullable Origin origin) {
    public static final int DIGEST_BYTES = 32;

    /** The {@code streamId} until the schema has a stream with the name of the {@code origin}. */
    public static final int UNRESOLVED_STREAM_ID = Integer.MAX_VALUE;

    /** Exceeds every stream id. */
    private static final long ORIGIN_MARKER = 1L << 32;

    /** The name of the key's stream, and the id with which the digest was computed. */
    public record Origin(String streamName, int streamId) {}

    public Tombstone(int streamId, int keyHash, byte[] digest) {
        this(streamId, keyHash, digest, null);
    }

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
        Origin origin = null;
        if (new ByteReader(reader.getArray(), reader.getOffset(), reader.getRemaining()).readVarLong()
                == ORIGIN_MARKER) {
            reader.readVarLong();
            origin = new Origin(reader.readString(), reader.readVarInt());
        }
        return new Tombstone(reader.readVarInt(), reader.readInt(), reader.readBytes(DIGEST_BYTES), origin);
    }

    public ByteWriter write(ByteWriter writer) {
        if (origin != null) {
            writer.writeVarLong(ORIGIN_MARKER).writeString(origin.streamName).writeVarLong(origin.streamId);
        }
        return writer.writeVarLong(streamId).writeInt(keyHash).writeBytes(digest);
    }

    /** Returns whether this is a tombstone of the {@code text} primary key in a range of {@code array}. */
    public boolean matchesKey(int keyStreamId, byte[] array, int keyOffset, int keyLength) {
        return streamId == keyStreamId
                && Arrays.equals(
                        digest,
                        computeDigest(origin == null ? streamId : origin.streamId, array, keyOffset, keyLength));
    }

    /** Returns the tombstone of the same key in a schema with {@code streamNames}. Without an origin, that is this one. */
    public Tombstone resolveStream(List<String> streamNames) {
        if (origin == null) {
            return this;
        }
        int id = streamNames.indexOf(origin.streamName);
        return new Tombstone(
                id < 0 ? UNRESOLVED_STREAM_ID : id, keyHash, digest, id == origin.streamId ? null : origin);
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
                && Arrays.equals(digest, tombstone.digest)
                && Objects.equals(origin, tombstone.origin);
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
