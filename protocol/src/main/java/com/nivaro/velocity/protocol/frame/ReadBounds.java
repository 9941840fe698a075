package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The start of every read request, which says how current the state must be: its maximum staleness and its minimum positions. */
public record ReadBounds(long maxStalenessNanos, int[] partitions, long[] offsets) {
    /** Bounds the memory of a waiting read. A partition has more than one position only if a lower one may be lost. */
    private static final int MAX_MEAN_POSITIONS_PER_PARTITION = 16;

    public static ReadBounds read(ByteReader body, int partitionCount) {
        long maxStalenessMillis = body.readVarLong();
        int positionCount = body.readCount();
        if (positionCount > MAX_MEAN_POSITIONS_PER_PARTITION * partitionCount) {
            throw createCountError(positionCount, partitionCount);
        }
        int lowerOffsetCount = 0;
        int[] partitions = new int[positionCount];
        long[] offsets = new long[partitions.length];
        for (int index = 0; index < partitions.length; index++) {
            partitions[index] = body.readVarInt();
            offsets[index] = body.readVarLong();
            if (partitions[index] >= partitionCount || offsets[index] < 0) {
                throw new VelocityException(
                        ErrorCode.INVALID_TOKEN,
                        "min_position names partition=%s and offset=%s, which cannot exist in this cluster"
                                .formatted(partitions[index], offsets[index]));
            }
            if (index > 0 && partitions[index - 1] == partitions[index] && offsets[index] < offsets[index - 1]) {
                lowerOffsetCount++;
            }
        }
        if (positionCount - lowerOffsetCount > partitionCount) {
            throw createCountError(positionCount, partitionCount);
        }
        if (maxStalenessMillis < 0) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "max_staleness_ms must not be negative");
        }
        return new ReadBounds(TimeUnit.MILLISECONDS.toNanos(maxStalenessMillis), partitions, offsets);
    }

    /** Advances {@code body} to the query. Allocates nothing. */
    public static void skip(ByteReader body) {
        body.readVarLong();
        for (int remainingCount = body.readCount(); remainingCount > 0; remainingCount--) {
            body.readVarLong();
            body.readVarLong();
        }
    }

    /** Returns whether the bounds at the start of {@code body} allow a stale answer. */
    public static boolean allowsStaleness(ByteWriter body) {
        return new ByteReader(body.getArray(), 0, body.getSize()).readVarLong() > 0;
    }

    /** Returns whether the bounds at the start of {@code body} have a minimum position. */
    public static boolean hasMinPosition(ByteWriter body) {
        ByteReader reader = new ByteReader(body.getArray(), 0, body.getSize());
        reader.readVarLong();
        return reader.readCount() > 0;
    }

    /**
     * Writes the bounds of a read, and returns whether they have a minimum position.
     *
     * @param minOffsets of the partitions from {@code firstPartition} on; 0 for one without a minimum
     */
    public static boolean write(ByteWriter body, long maxStalenessMillis, int firstPartition, long[] minOffsets) {
        return write(body, maxStalenessMillis, firstPartition, minOffsets, null, false);
    }

    /**
     * Also writes the offsets of {@code token}. An offset does not imply those of earlier timelines, which may be lost.
     *
     * @param keepsBothOffsets whether the lower of two offsets in one timeline is written too, because a rollback of two
     *     disks may have lost it; a node of release 0.3.0 can refuse that
     */
    public static boolean write(
            ByteWriter body,
            long maxStalenessMillis,
            int firstPartition,
            long[] minOffsets,
            @Nullable Token token,
            boolean keepsBothOffsets) {
        int positionCount = writePositions(null, firstPartition, minOffsets, token, keepsBothOffsets);
        body.writeVarLong(maxStalenessMillis).writeVarLong(positionCount);
        writePositions(body, firstPartition, minOffsets, token, keepsBothOffsets);
        return positionCount > 0;
    }

    /** Returns their number, and only counts them if {@code body} is null. The offsets of a partition descend. */
    private static int writePositions(
            @Nullable ByteWriter body,
            int firstPartition,
            long[] minOffsets,
            @Nullable Token token,
            boolean keepsBothOffsets) {
        int positionCount = 0;
        for (int index = 0; index < minOffsets.length; index++) {
            int partition = firstPartition + index;
            long tokenOffset = token == null ? 0 : token.getOffset(partition);
            long minOffset = minOffsets[index];
            long offset = Math.max(minOffset, tokenOffset);
            while (offset > 0) {
                positionCount++;
                if (body != null) {
                    body.writeVarLong(partition).writeVarLong(offset);
                }
                if (token == null) {
                    offset = 0;
                } else if (keepsBothOffsets) {
                    boolean hasMinOffset = minOffset < offset && !Timelines.isInEarlierTimeline(minOffset, offset);
                    offset = Math.max(hasMinOffset ? minOffset : 0, token.getLowerOffset(partition, offset));
                } else {
                    offset = token.getEarlierTimelineOffset(partition, offset);
                }
            }
        }
        return positionCount;
    }

    private static VelocityException createCountError(int positionCount, int partitionCount) {
        return new VelocityException(
                ErrorCode.INVALID_TOKEN,
                "min_position has %s entries, but partition_count=%s".formatted(positionCount, partitionCount));
    }
}
