package com.nivaro.velocity.protocol;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Minimum offsets in the partitions of one cluster. Immutable. {@link #toString} is opaque and URL-safe. */
public final class Token {
    /** Bounds the size of a token into which a session merges all its answers. */
    private static final int MAX_OFFSETS_PER_TIMELINE = 4;

    /** Bounds the checks that one request causes. */
    private static final int MAX_MEAN_OFFSETS_PER_PARTITION = 16;

    private final UUID clusterId;

    /** Pairs of partition and offset, in rising order. */
    private final long[] entries;

    private Token(UUID clusterId, long[] entries) {
        this.clusterId = clusterId;
        this.entries = entries;
    }

    public static Token of(UUID clusterId, Position position) {
        return new Token(clusterId, new long[] {position.partition(), position.offset()});
    }

    public static Token of(UUID clusterId, Map<Integer, Long> offsetsByPartition) {
        long[] entries = new long[2 * offsetsByPartition.size()];
        int index = 0;
        for (Map.Entry<Integer, Long> entry : new TreeMap<>(offsetsByPartition).entrySet()) {
            entries[index++] = entry.getKey();
            entries[index++] = entry.getValue();
        }
        return new Token(clusterId, entries);
    }

    /** The inverse of {@link #toString}. Throws {@link ErrorCode#INVALID_TOKEN} for any other text. */
    public static Token parse(String text) {
        return OpaqueText.TOKEN.decode(text, Token::read);
    }

    public static Token read(ByteReader reader) {
        UUID clusterId = new UUID(reader.readLong(), reader.readLong());
        long[] entries = new long[2 * reader.readCount()];
        for (int index = 0; index < entries.length; index += 2) {
            entries[index] = reader.readVarInt();
            entries[index + 1] = reader.readVarLong();
            boolean isOrdered = index == 0
                    || entries[index] > entries[index - 2]
                    || (entries[index] == entries[index - 2] && entries[index + 1] > entries[index - 1]);
            if (entries[index + 1] < 0 || !isOrdered) {
                throw new MalformedDataException("partition=%s is out of order, or offset=%s is negative"
                        .formatted(entries[index], entries[index + 1]));
            }
        }
        return new Token(clusterId, entries);
    }

    public void write(ByteWriter writer) {
        writer.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());

        writer.writeVarLong(entries.length / 2);
        for (long value : entries) {
            writer.writeVarLong(value);
        }
    }

    /**
     * Returns a token with the higher offset of each partition. It also keeps a lower one from before an election or accepted
     * data loss, which may be lost although the higher one exists. Both tokens must come from one cluster.
     */
    public Token merge(Token other) {
        return mergeOffsets(other, Timelines.MIN_FORK_DISTANCE);
    }

    /** Like {@link #merge}, for the bounds of one request. It keeps offsets that are close together too. */
    public Token combine(Token other) {
        return mergeOffsets(other, 1);
    }

    /** Returns the {@link #combine} of at least one token, in a time that is about linear in their size. */
    public static Token combineAll(List<Token> tokens) {
        int middle = tokens.size() / 2;
        return middle == 0
                ? tokens.get(0)
                : combineAll(tokens.subList(0, middle)).combine(combineAll(tokens.subList(middle, tokens.size())));
    }

    /** An offset replaces one of its timeline that is less than {@code minDistance} below it. */
    private Token mergeOffsets(Token other, long minDistance) {
        other.requireClusterId(clusterId);
        long[] merged = new long[entries.length + other.entries.length];
        int length = 0;
        int partitionIndex = 0;
        int ownIndex = 0;
        int otherIndex = 0;
        while (ownIndex < entries.length || otherIndex < other.entries.length) {
            boolean isOwnNext = otherIndex == other.entries.length
                    || (ownIndex < entries.length
                            && Arrays.compare(
                                            entries, ownIndex, ownIndex + 2, other.entries, otherIndex, otherIndex + 2)
                                    < 0);
            long partition = isOwnNext ? entries[ownIndex++] : other.entries[otherIndex++];
            long offset = isOwnNext ? entries[ownIndex++] : other.entries[otherIndex++];
            if (length == 0 || merged[length - 2] != partition) {
                partitionIndex = length;
            } else if (measureDistance(merged[length - 1], offset) < minDistance) {
                length -= 2;
            }
            merged[length++] = partition;
            merged[length++] = offset;
            if (length - partitionIndex > 2 * MAX_OFFSETS_PER_TIMELINE) {
                length = removeClosestOffset(merged, length);
            }
        }
        return new Token(clusterId, Arrays.copyOf(merged, length));
    }

    /** Removes the one of the last entries that a fork is least likely to separate from the next. Returns the new length. */
    private static int removeClosestOffset(long[] entries, int length) {
        int closestIndex = -1;
        long minDistance = Long.MAX_VALUE;
        for (int index = length - 2 * (MAX_OFFSETS_PER_TIMELINE + 1); index < length - 2; index += 2) {
            long distance = measureDistance(entries[index + 1], entries[index + 3]);
            if (distance < minDistance) {
                minDistance = distance;
                closestIndex = index;
            }
        }
        if (closestIndex < 0) {
            return length;
        }
        System.arraycopy(entries, closestIndex + 2, entries, closestIndex, length - closestIndex - 2);
        return length - 2;
    }

    private static long measureDistance(long lowerOffset, long offset) {
        return Timelines.isInEarlierTimeline(lowerOffset, offset) ? Long.MAX_VALUE : offset - lowerOffset;
    }

    /** Throws {@link ErrorCode#INVALID_TOKEN} unless the cluster of {@code layout} can have issued this token. */
    public void requireCluster(ClusterLayout layout) {
        requireClusterId(layout.getClusterId());
        if (entries.length > 0 && entries[entries.length - 2] >= layout.getPartitionCount()) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the token names partition=%s, but partition_count=%s"
                            .formatted(entries[entries.length - 2], layout.getPartitionCount()));
        }
        if (entries.length / 2 > MAX_MEAN_OFFSETS_PER_PARTITION * layout.getPartitionCount()) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the token has %s offsets, but partition_count=%s"
                            .formatted(entries.length / 2, layout.getPartitionCount()));
        }
    }

    public UUID getClusterId() {
        return clusterId;
    }

    /** Returns the highest offset of {@code partition}, or 0 if this token does not name it. */
    public long getOffset(int partition) {
        for (int index = entries.length - 2; index >= 0; index -= 2) {
            if (entries[index] == partition) {
                return entries[index + 1];
            }
        }
        return 0;
    }

    /** Returns the highest offset of {@code partition} in a timeline before that of {@code offset}, or 0. */
    public long getEarlierTimelineOffset(int partition, long offset) {
        return getLowerOffset(partition, Timelines.getBaseOffset(offset));
    }

    /** Returns the highest offset of {@code partition} below {@code offset}, or 0. */
    public long getLowerOffset(int partition, long offset) {
        for (int index = entries.length - 2; index >= 0 && entries[index] >= partition; index -= 2) {
            if (entries[index] == partition && entries[index + 1] < offset) {
                return entries[index + 1];
            }
        }
        return 0;
    }

    /** Passes each partition with each of its offsets to {@code action}. */
    public void forEachOffset(BiConsumer<Integer, Long> action) {
        for (int index = 0; index < entries.length; index += 2) {
            action.accept((int) entries[index], entries[index + 1]);
        }
    }

    /** Returns a modifiable copy of the highest offsets, by partition. */
    public SortedMap<Integer, Long> getOffsets() {
        SortedMap<Integer, Long> offsets = new TreeMap<>();
        for (int index = 0; index < entries.length; index += 2) {
            offsets.put((int) entries[index], entries[index + 1]);
        }
        return offsets;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Token token
                && clusterId.equals(token.clusterId)
                && Arrays.equals(entries, token.entries);
    }

    @Override
    public int hashCode() {
        return Objects.hash(clusterId, Arrays.hashCode(entries));
    }

    @Override
    public String toString() {
        ByteWriter writer = OpaqueText.TOKEN.beginEncoding();
        write(writer);
        return OpaqueText.TOKEN.endEncoding(writer);
    }

    private void requireClusterId(UUID expectedClusterId) {
        if (!clusterId.equals(expectedClusterId)) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "the token comes from cluster %s, expected cluster %s".formatted(clusterId, expectedClusterId));
        }
    }
}
