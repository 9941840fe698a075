package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * How far a backfill has scanned a stream's events. This is the only class that knows the order of the scan, which is
 * that of the log offsets. Release 0.1.0 scanned in the order of the record keys, so a backfill that it began has passed
 * an event if either its last key or its last offset has. Immutable.
 */
public final class ScanPosition {
    /** Starts the encoding of an offset. No event's key starts with it, because its low bits are the kind. */
    private static final byte OFFSET_MARKER = -1;

    public static final ScanPosition START = new ScanPosition(new byte[0], 0);

    /** Its key sorts after every record key. */
    public static final ScanPosition END = new ScanPosition(new byte[] {OFFSET_MARKER}, Long.MAX_VALUE);

    private final byte[] lastKey;
    private final long lastOffset;

    private ScanPosition(byte[] lastKey, long lastOffset) {
        this.lastKey = lastKey;
        this.lastOffset = lastOffset;
    }

    /** Returns the position at which the scan has just passed the event at {@code offset}. */
    public static ScanPosition afterOffset(long offset) {
        return new ScanPosition(START.lastKey, offset);
    }

    /** Reads sized bytes: the last key, after the marker and the {@code var} last offset unless that is 0 or the end. */
    public static ScanPosition read(ByteReader reader) {
        byte[] bytes = reader.readSizedBytes();
        if (bytes.length == 0 || bytes[0] != OFFSET_MARKER) {
            return new ScanPosition(bytes, 0);
        }
        if (bytes.length == 1) {
            return END;
        }
        ByteReader content = new ByteReader(bytes, 1, bytes.length - 1);
        long lastOffset = content.readVarLong();
        return new ScanPosition(content.readBytes(content.getRemaining()), lastOffset);
    }

    public void write(ByteWriter writer) {
        ByteWriter content = new ByteWriter();
        if (lastOffset > 0 && !isEnd()) {
            content.writeByte(OFFSET_MARKER).writeVarLong(lastOffset);
        }
        writer.writeSizedBytes(content.writeBytes(lastKey).toByteArray());
    }

    public long getLastOffset() {
        return lastOffset;
    }

    public boolean hasPassed(byte[] recordKey, long offset) {
        return offset <= lastOffset || Arrays.compareUnsigned(recordKey, lastKey) <= 0;
    }

    /** Returns whether this position has passed every event that {@code other} has. */
    public boolean hasReached(ScanPosition other) {
        return lastOffset >= other.lastOffset && Arrays.compareUnsigned(lastKey, other.lastKey) >= 0;
    }

    /** Returns the position that has passed the events of both. */
    public ScanPosition mergeWith(ScanPosition other) {
        return new ScanPosition(
                Arrays.compareUnsigned(lastKey, other.lastKey) >= 0 ? lastKey : other.lastKey,
                Math.max(lastOffset, other.lastOffset));
    }

    public boolean isEnd() {
        return lastOffset == Long.MAX_VALUE;
    }
}
