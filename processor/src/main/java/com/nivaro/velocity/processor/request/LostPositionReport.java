package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A client's claim that the partition has lost the acknowledged {@code offset}. The command checks it again. */
public record LostPositionReport(long offset) implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        int prefixOffset = CommandType.REPORT_LOST_POSITION.beginCommand(entry);
        SizePrefix.endContent(entry.writeVarLong(offset), prefixOffset);
    }
}
