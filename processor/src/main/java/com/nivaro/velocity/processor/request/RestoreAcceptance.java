package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An operator's acceptance of a restore.
 *
 * @param unrecordedLostSinceMillis not 0 only in a cluster that was restored at the second feature level
 */
public record RestoreAcceptance(long unrecordedLostSinceMillis) implements PreparedWrite {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        int prefixOffset = CommandType.ACCEPT_RESTORE.beginCommand(entry);
        if (unrecordedLostSinceMillis != 0) {
            entry.writeVarLong(unrecordedLostSinceMillis);
        }
        SizePrefix.endContent(entry, prefixOffset);
    }
}
