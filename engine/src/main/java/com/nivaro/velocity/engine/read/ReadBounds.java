package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.concurrent.TimeUnit;

/** How current the state must be for a read: its maximum staleness and its minimum positions. */
record ReadBounds(long maxStalenessNanos, int[] partitions, long[] offsets) {
    static ReadBounds read(ByteReader body, int partitionCount) {
        long maxStalenessMillis = body.readVarLong();
        int positionCount = body.readCount();
        if (positionCount > partitionCount) {
            throw new VelocityException(
                    ErrorCode.INVALID_TOKEN,
                    "min_position has %d entries, but partition_count=%d".formatted(positionCount, partitionCount));
        }
        int[] partitions = new int[positionCount];
        long[] offsets = new long[partitions.length];
        for (int index = 0; index < partitions.length; index++) {
            partitions[index] = body.readVarInt();
            offsets[index] = body.readVarLong();
            if (partitions[index] >= partitionCount || offsets[index] < 0) {
                throw new VelocityException(
                        ErrorCode.INVALID_TOKEN,
                        "min_position names partition=%d and offset=%d, which cannot exist in this cluster"
                                .formatted(partitions[index], offsets[index]));
            }
        }
        if (maxStalenessMillis < 0) {
            throw new VelocityException(ErrorCode.INVALID_INPUT, "max_staleness_ms must not be negative");
        }
        return new ReadBounds(TimeUnit.MILLISECONDS.toNanos(maxStalenessMillis), partitions, offsets);
    }

    boolean arePositionsReached(Freshness freshness) {
        for (int index = 0; index < partitions.length; index++) {
            if (!freshness.reflectsPosition(partitions[index], offsets[index])) {
                return false;
            }
        }
        return true;
    }
}
