package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A write whose command has no body, and which depends on no record. */
public record EmptyWrite(CommandType type) implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public boolean addsFence() {
        return type == CommandType.FENCE_DECISIONS;
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        SizePrefix.endContent(entry, type.beginCommand(entry));
    }
}
