package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The erasure of a primary key. It depends on no record, because the owner logs no write of that key after it. */
public record PreparedErasure(Tombstone tombstone) implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        int prefixOffset = CommandType.ERASE.beginCommand(entry);
        SizePrefix.endContent(tombstone.write(entry), prefixOffset);
    }
}
