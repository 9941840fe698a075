package com.nivaro.velocity.processor;

import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import org.jspecify.annotations.Nullable;

/**
 * An event that becomes an append, a duplicate or a refusal.
 *
 * @param time the time as sent, or {@link #NO_TIME}
 * @param excludesCurrent whether the answer has the aggregates from before the event
 */
record PreparedAppend(byte[] recordKey, long time, byte[] fields, boolean excludesCurrent) implements PreparedWrite {
    // The flags of the request and of the command.
    static final int FLAG_HAS_TIME = 1;
    static final int FLAG_EXCLUDE_CURRENT = 2;

    static final long NO_TIME = -1;

    private static final String CONFLICT_MESSAGE = "an event with this key and id has other fields or another time";
    private static final String FUTURE_MESSAGE =
            "time must be at most %d ms ahead of the cluster time".formatted(Limits.MAX_FUTURE_MILLIS);

    @Override
    public byte[][] getRecordKeys() {
        return new byte[][] {recordKey};
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        byte[] storedEvent = stored[0];
        if (storedEvent != null) {
            writeRepetition(EventRecord.decode(storedEvent), entry);
        } else if (time > timeMillis + Limits.MAX_FUTURE_MILLIS) {
            CommandType.writeRefusal(ErrorCode.INVALID_INPUT, FUTURE_MESSAGE, entry);
        } else {
            int prefixOffset = CommandType.APPEND.beginCommand(entry);
            entry.writeBytes(recordKey)
                    .writeByte((time != NO_TIME ? FLAG_HAS_TIME : 0) | (excludesCurrent ? FLAG_EXCLUDE_CURRENT : 0));
            if (time != NO_TIME) {
                entry.writeVarLong(time);
            }
            SizePrefix.endContent(entry.writeBytes(fields), prefixOffset);
        }
    }

    private void writeRepetition(EventRecord original, ByteWriter entry) {
        if (time != (original.hasExplicitTime() ? original.time() : NO_TIME) || !original.hasFields(fields)) {
            CommandType.writeRefusal(ErrorCode.IDENTITY_CONFLICT, CONFLICT_MESSAGE, entry);
            return;
        }
        int prefixOffset = CommandType.DUPLICATE.beginCommand(entry);
        ByteReader key = new ByteReader(recordKey);
        entry.writeVarLong(RecordKeys.readStreamId(key));
        PackedText.skip(key);
        entry.writeBytes(recordKey, key.getOffset(), key.getRemaining());
        entry.writeVarLong(original.epoch()).writeVarLong(original.offset());
        SizePrefix.endContent(entry, prefixOffset);
    }
}
