package com.nivaro.velocity.storage.history.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Computes the 52-bit fingerprints of record keys, which are part of the stored format. The hash is keyed, because
 * clients choose ids. Immutable.
 *
 * <p>The routing bits are the lowest, so a card with most of the events does not skew the order of fingerprints.
 */
public final class Fingerprinter {
    static final int BITS = 52;
    /** Exceeds every fingerprint. */
    static final long END = 1L << BITS;

    static final long NO_ID_TIME = -1;

    private static final int ROUTING_BITS = 8;
    private static final int ROUTING_MASK = (1 << ROUTING_BITS) - 1;
    private static final int MAX_PARTITION_COUNT = 1 << 16;

    private static final int KIND_MASK = 0xF;
    private static final int KIND_EVENT = 0;
    private static final int KIND_BINDING = 1;
    private static final int KIND_FEED = 3;
    private static final int KIND_STATE = 4;
    private static final int KIND_ANSWER = 5;
    private static final int FEED_GROUP_MASK = 0xF0;

    private static final int TEXT_KIND_DIGITS = 2;
    private static final int UUID_HEADER = 16 << 2 | 1;
    private static final int UUID_TEXT_BYTES = 17;

    private final long firstSeed;
    private final long secondSeed;
    private final int partitionCount;
    private final Hasher64 hasher;

    private Fingerprinter(long firstSeed, long secondSeed, int partitionCount) {
        if (partitionCount < 1 || partitionCount > MAX_PARTITION_COUNT) {
            throw new MalformedDataException("invalid partitionCount=" + partitionCount);
        }
        this.firstSeed = firstSeed;
        this.secondSeed = secondSeed;
        this.partitionCount = partitionCount;
        hasher = Hashing.polymurHash2_0(0, firstSeed, secondSeed);
    }

    /** The routing bits follow the bits that select one of {@code partitionCount} partitions. */
    public static Fingerprinter createRandom(RandomGenerator random, int partitionCount) {
        return new Fingerprinter(random.nextLong(), random.nextLong(), partitionCount);
    }

    static Fingerprinter read(ByteReader reader) {
        return new Fingerprinter(reader.readLong(), reader.readLong(), reader.readVarInt());
    }

    void write(ByteWriter writer) {
        writer.writeLong(firstSeed).writeLong(secondSeed).writeVarLong(partitionCount);
    }

    /** Accepts any bytes. Sixteen consecutive feed keys share a fingerprint, and so one entry per block. */
    long computeFingerprint(byte[] array, int offset, int length) {
        int end = offset + length;
        int kind = length == 0 ? KIND_MASK : array[offset] & KIND_MASK;
        if (kind == KIND_FEED) {
            long prefixHash = hasher.hashBytesToLong(array, offset, length - 1);
            return hasher.hashLongIntToLong(prefixHash, array[end - 1] & FEED_GROUP_MASK) >>> (Long.SIZE - BITS);
        }
        long hash = hasher.hashBytesToLong(array, offset, length) >>> (Long.SIZE - BITS);
        int routingOffset = switch (kind) {
            case KIND_EVENT, KIND_ANSWER -> skipText(array, skipVarInt(array, offset, end), end);
            case KIND_BINDING, KIND_STATE -> skipVarInt(array, offset, end);
            default -> end;
        };
        if (routingOffset == end) {
            return hash;
        }
        // The state of a local key has more texts after the primary key.
        int routingEnd = kind == KIND_STATE ? skipText(array, routingOffset, end) : end;
        int routingBits = ClusterLayout.findPartition(
                array, routingOffset, routingEnd - routingOffset, partitionCount << ROUTING_BITS);
        return (hash & ~ROUTING_MASK) | (routingBits & ROUTING_MASK);
    }

    /** Returns the milliseconds of the UUIDv7 that follows the key's header, or {@link #NO_ID_TIME}. */
    static long findIdTime(byte[] array, int offset, int length) {
        int textOffset = skipVarInt(array, offset, offset + length);
        if (offset + length - textOffset < UUID_TEXT_BYTES || array[textOffset] != UUID_HEADER) {
            return NO_ID_TIME;
        }
        long highBits = Long.reverseBytes(LittleEndian.getLong(array, textOffset + 1));
        long versionAndVariant = (highBits & 0xF000) | (array[textOffset + 9] & 0xC0);
        return versionAndVariant == 0x7080 ? highBits >>> 16 : NO_ID_TIME;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Fingerprinter that
                && firstSeed == that.firstSeed
                && secondSeed == that.secondSeed
                && partitionCount == that.partitionCount;
    }

    @Override
    public int hashCode() {
        return partitionCount;
    }

    private static int skipVarInt(byte[] array, int offset, int end) {
        int index = offset;
        while (index < end && array[index] < 0) {
            index++;
        }
        return Math.min(end, index + 1);
    }

    /** Unlike {@link PackedText#skip}, needs no reader and stops at {@code end} if the text is malformed. */
    private static int skipText(byte[] array, int offset, int end) {
        int contentOffset = skipVarInt(array, offset, end);
        int header = 0;
        for (int index = contentOffset - 1; index >= offset; index--) {
            header = header << 7 | (array[index] & 0x7F);
        }
        int contentBytes = (header & 3) == TEXT_KIND_DIGITS ? ((header >>> 2) + 1) / 2 : header >>> 2;
        return contentOffset + Math.min(end - contentOffset, contentBytes);
    }
}
