package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/** The start of every read request, which says how current the state must be: its maximum staleness and its minimum positions. */
public record ReadBounds(long maxStalenessNanos, int[] partitions, long[] offsets) {
    public static ReadBounds read(ByteReader body, int partitionCount) {
        long maxStalenessMillis = body.readVarLong();
        int positionCount = body.readCount();
        if (positionCount > partitionCount) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "min_position has %s entries, but partition_count=%s".formatted(positionCount, partitionCount));
        }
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
        int positionCount = 0;
        for (long offset : minOffsets) {
            positionCount += offset > 0 ? 1 : 0;
        }
        body.writeVarLong(maxStalenessMillis).writeVarLong(positionCount);
        for (int index = 0; index < minOffsets.length; index++) {
            if (minOffsets[index] > 0) {
                body.writeVarLong(firstPartition + index).writeVarLong(minOffsets[index]);
            }
        }
        return positionCount > 0;
    }
}
