package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Asks whether the partition has kept {@code offset}. Only a read without a staleness bound proves that it has not. */
record PositionRead(PartitionComponents components, long offset) implements PreparedRead {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public boolean isSecondaryKey() {
        return false;
    }

    @Override
    public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
        answer.writeEnum(components
                .lineage()
                .getPositionStatus(offset, components.progress().getOffset()));
    }
}
