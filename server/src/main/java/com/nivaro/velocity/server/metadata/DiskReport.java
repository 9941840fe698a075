package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.HashMap;
import java.util.Map;

/**
 * One measurement of a node's disk.
 *
 * @param reserveBytes the node refuses writes below this much free space plus the room for a repair
 * @param maxRepairBytes the room for a repair is the size of the largest partition, up to this limit
 * @param logGrowthBytes how much the write-ahead log can still grow
 * @param bytesByPartition the size of each checkpoint, or of the part that has been received
 */
public record DiskReport(
        long freeBytes,
        long reserveBytes,
        long maxRepairBytes,
        long logGrowthBytes,
        Map<Integer, Long> bytesByPartition) {
    /** Keeps the sum over all partitions within a {@code long}. */
    static final long MAX_BYTES = 1L << 50;

    /** Stands for a node that has not reported yet. */
    public static final DiskReport UNLIMITED = new DiskReport(MAX_BYTES, 0, 0, 0, Map.of());

    static DiskReport read(ByteReader reader) {
        DiskReport report =
                new DiskReport(readSize(reader), readSize(reader), readSize(reader), readSize(reader), new HashMap<>());
        reader.readList(entry -> Map.entry(entry.readVarInt(), readSize(entry)))
                .forEach(entry -> report.bytesByPartition.put(entry.getKey(), entry.getValue()));
        return report;
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(freeBytes)
                .writeVarLong(reserveBytes)
                .writeVarLong(maxRepairBytes)
                .writeVarLong(logGrowthBytes);
        writer.writeVarLong(bytesByPartition.size());
        bytesByPartition.forEach(
                (partition, bytes) -> writer.writeVarLong(partition).writeVarLong(bytes));
    }

    long getPartitionBytes(int partition) {
        return bytesByPartition.getOrDefault(partition, 0L);
    }

    /** Some network file systems report an exabyte of free space, so a large size is capped. */
    static long readSize(ByteReader reader) {
        long byteCount = reader.readVarLong();
        if (byteCount < 0) {
            throw new MalformedDataException("byteCount=%s of a node's report is negative".formatted(byteCount));
        }
        return Math.min(byteCount, MAX_BYTES);
    }
}
