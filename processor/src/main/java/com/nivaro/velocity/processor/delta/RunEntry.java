package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * A reusable view of a {@link DeltaRun} with what is needed to route, trim and announce it without decoding it. An
 * entry has the same bytes in the outbox, in a spilled block and in a statement to a subscriber.
 *
 * <pre>
 * i32 size of the entry
 * u16 destination
 * u16 size of the key fingerprints
 * i64 last sequence number
 * the {@link KeyFingerprints} of the deltas, or none if they are unknown
 * the run. An entry without it is a <em>notice</em>, which is all that a follower of the destination needs.
 * </pre>
 */
public final class RunEntry {
    static final int DESTINATION_OFFSET = 4;
    static final int LAST_SEQUENCE_OFFSET = 8;
    static final int PREFIX_BYTES = 16;

    private byte[] array = {};
    private int start;
    private int size;
    private int destination;
    private int fingerprintBytes;

    /** Writes a notice that stands for all deltas through {@code lastSequence}, of any key. */
    public static void writeSummaryNotice(int destination, long lastSequence, ByteWriter writer) {
        int offset = writer.reserveBytes(PREFIX_BYTES);
        putPrefix(writer.getArray(), offset, PREFIX_BYTES, destination, 0, lastSequence);
    }

    static void putPrefix(
            byte[] array, int offset, int size, int destination, int fingerprintBytes, long lastSequence) {
        LittleEndian.putInt(array, offset, size);
        LittleEndian.putInt(array, offset + DESTINATION_OFFSET, destination | fingerprintBytes << Character.SIZE);
        LittleEndian.putLong(array, offset + LAST_SEQUENCE_OFFSET, lastSequence);
    }

    /** Advances {@code reader} past one entry, whose array must not change while this view is used. */
    public RunEntry read(ByteReader reader) {
        array = reader.getArray();
        start = reader.skipBytes(PREFIX_BYTES);
        size = LittleEndian.getInt(array, start);
        int fields = LittleEndian.getInt(array, start + DESTINATION_OFFSET);
        destination = (char) fields;
        fingerprintBytes = fields >>> Character.SIZE;
        if (size < PREFIX_BYTES + fingerprintBytes) {
            throw new MalformedDataException(
                    "run entry has size=%s and fingerprintBytes=%s".formatted(size, fingerprintBytes));
        }
        reader.skipBytes(size - PREFIX_BYTES);
        return this;
    }

    public int getDestination() {
        return destination;
    }

    public long getLastSequence() {
        return LittleEndian.getLong(array, start + LAST_SEQUENCE_OFFSET);
    }

    public int getFingerprintBytes() {
        return fingerprintBytes;
    }

    public void writeFingerprints(ByteWriter writer) {
        writer.writeBytes(array, start + PREFIX_BYTES, fingerprintBytes);
    }

    public boolean hasRun() {
        return size > PREFIX_BYTES + fingerprintBytes;
    }

    public ByteReader wrapRun(ByteReader reader) {
        int noticeBytes = PREFIX_BYTES + fingerprintBytes;
        return reader.wrap(array, start + noticeBytes, size - noticeBytes);
    }

    /** Copies the entry, or only its notice. */
    public void write(boolean includesRun, ByteWriter writer) {
        int offset = writer.getSize();
        int length = includesRun ? size : PREFIX_BYTES + fingerprintBytes;
        LittleEndian.putInt(writer.writeBytes(array, start, length).getArray(), offset, length);
    }
}
