package com.nivaro.velocity.processor.format;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * How far a backfill has scanned a stream's events. This is the only class that knows the order of the scan, which is
 * that of the record keys. Immutable.
 */
public final class ScanPosition implements Comparable<ScanPosition> {
    public static final ScanPosition START = new ScanPosition(new byte[0]);

    /** Sorts after every record key, because the kind in the low bits of the first byte of a key is less than 15. */
    public static final ScanPosition END = new ScanPosition(new byte[] {-1});

    private final byte[] lastKey;

    private ScanPosition(byte[] lastKey) {
        this.lastKey = lastKey;
    }

    /** Returns the position at which the scan has just passed the event with {@code recordKey}. */
    public static ScanPosition afterEvent(byte[] recordKey) {
        return new ScanPosition(recordKey);
    }

    public static ScanPosition read(ByteReader reader) {
        return new ScanPosition(reader.readSizedBytes());
    }

    public void write(ByteWriter writer) {
        writer.writeSizedBytes(lastKey);
    }

    /** Returns the lowest key that the scan of the records with {@code streamPrefix} has not passed. */
    public byte[] getNextKey(byte[] streamPrefix) {
        return lastKey.length == 0 ? streamPrefix : Arrays.copyOf(lastKey, lastKey.length + 1);
    }

    public boolean hasPassed(byte[] recordKey) {
        return Arrays.compareUnsigned(recordKey, lastKey) <= 0;
    }

    public boolean isEnd() {
        return compareTo(END) == 0;
    }

    @Override
    public int compareTo(ScanPosition other) {
        return Arrays.compareUnsigned(lastKey, other.lastKey);
    }
}
