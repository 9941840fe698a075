package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.SegmentAppender;
import com.nivaro.velocity.storage.history.segment.SegmentSeries;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one segment, as a transfer sends them.
 *
 * @param logTime that of the last append to the segment
 * @param allowsResumption see {@link SegmentTail.Visitor#allowResumption}
 * @param records for each, the {@code var} key length × 2 plus 1 for a first version, the {@code var} value length, the key and the value
 */
record RecordMessage(SegmentSeries series, long logTime, boolean allowsResumption, ByteReader records) {
    /** A message ends with the row that takes it to this size. */
    static final int TARGET_BYTES = 1 << 20;

    /** Leaves room for a row of two records of 4 MiB. */
    private static final int MAX_BYTES = 10 << 20;

    /** Returns null at the end of the records. */
    static @Nullable RecordMessage receiveMessage(TransferStream stream) throws IOException {
        var in = new ByteReader(stream.receiveMessage());
        if (!in.readBoolean()) {
            return null;
        }
        SegmentSeries series = SegmentSeries.read(in);
        long logTime = in.readVarLong();
        boolean allowsResumption = in.readBoolean();
        int byteCount = in.readVarInt();
        if (byteCount > MAX_BYTES) {
            throw new MalformedDataException("a message has %s bytes of records".formatted(byteCount));
        }
        byte[] records = new byte[byteCount];
        try (var inflater = new Inflater()) {
            inflater.setInput(in.getArray(), in.getOffset(), in.getRemaining());
            if (inflater.inflate(records) != byteCount) {
                throw new MalformedDataException("a message has less than %s bytes of records".formatted(byteCount));
            }
        } catch (DataFormatException cause) {
            throw new MalformedDataException("a message has invalid records: " + cause.getMessage());
        }
        return new RecordMessage(series, logTime, allowsResumption, new ByteReader(records));
    }

    static void sendEnd(TransferStream stream) throws IOException {
        stream.sendBoolean(false);
    }

    static void writeRecord(boolean isFirstVersion, byte[] array, int keyLength, int valueLength, ByteWriter records) {
        records.writeVarLong((long) keyLength << 1 | (isFirstVersion ? 1 : 0)).writeVarLong(valueLength);
        records.writeBytes(array, 0, keyLength + valueLength);
    }

    void sendMessage(TransferStream stream) throws IOException {
        var header = new ByteWriter().writeBoolean(true);
        series.write(header);
        header.writeVarLong(logTime).writeBoolean(allowsResumption).writeVarLong(records.getRemaining());
        var message = new ByteArrayOutputStream(TARGET_BYTES);
        message.write(header.toByteArray());
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var compressed = new DeflaterOutputStream(message, deflater, 1 << 16)) {
            compressed.write(records.getArray(), records.getOffset(), records.getRemaining());
        }
        stream.sendMessage(message.toByteArray());
    }

    /** Returns the number of records. */
    int appendRecords(SegmentAppender appender) throws IOException {
        int recordCount = 0;
        for (; records.hasRemaining(); recordCount++) {
            int header = records.readVarInt();
            int keyLength = header >>> 1;
            int valueLength = records.readVarInt();
            int keyOffset = records.skipBytes(keyLength);
            records.skipBytes(valueLength);
            appender.addCopiedRecord((header & 1) != 0, records.getArray(), keyOffset, keyLength, valueLength);
        }
        return recordCount;
    }
}
