package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The off-heap memory of a node, which refuses writes while {@code usedBytes} exceeds {@code budgetBytes}. */
public record MemoryReport(long usedBytes, long budgetBytes) {
    /** Stands for a node that has not reported yet. */
    static final MemoryReport UNLIMITED = new MemoryReport(0, DiskReport.MAX_BYTES);

    static MemoryReport read(ByteReader reader) {
        return new MemoryReport(DiskReport.readSize(reader), DiskReport.readSize(reader));
    }

    boolean isOverBudget() {
        return usedBytes > budgetBytes;
    }

    void write(ByteWriter writer) {
        writer.writeVarLong(usedBytes).writeVarLong(budgetBytes);
    }
}
