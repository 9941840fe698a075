package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.InlineGroups;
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
 * @param records {@link InlineGroups}
 */
record RecordMessage(SegmentSeries series, long logTime, boolean allowsResumption, ByteReader records) {
    /** A message ends with the block that takes it to this size. */
    static final int TARGET_BYTES = 1 << 20;

    /** Far above the texts that one block can refer to. */
    private static final int MAX_BYTES = 64 << 20;

    /** Returns null at the end of the records. */
    static @Nullable RecordMessage receiveMessage(TransferStream stream) throws IOException {
        var in = new ByteReader(stream.receiveMessage());
        if (!in.readBoolean()) {
            return null;
        }
        SegmentSeries series = SegmentSeries.read(in);
        long logTime = in.readVarLong();
        boolean allowsResumption = in.readBoolean();
        boolean isCompressed = in.readBoolean();
        int byteCount = isCompressed ? in.readVarInt() : in.getRemaining();
        if (byteCount > MAX_BYTES) {
            throw new MalformedDataException("a message has %s bytes of records".formatted(byteCount));
        }
        byte[] records = new byte[byteCount + InlineGroups.PADDING_BYTES];
        if (isCompressed) {
            inflateRecords(in, records, byteCount);
        } else {
            System.arraycopy(in.getArray(), in.getOffset(), records, 0, byteCount);
        }
        return new RecordMessage(series, logTime, allowsResumption, new ByteReader(records, 0, byteCount));
    }

    static void sendEnd(TransferStream stream) throws IOException {
        stream.sendBoolean(false);
    }

    void sendMessage(TransferStream stream, boolean shouldCompress) throws IOException {
        var message = new ByteWriter(TARGET_BYTES).writeBoolean(true);
        series.write(message);
        message.writeVarLong(logTime).writeBoolean(allowsResumption).writeBoolean(shouldCompress);
        if (shouldCompress) {
            message.writeVarLong(records.getRemaining()).writeBytes(deflateRecords());
        } else {
            message.writeBytes(records.getArray(), records.getOffset(), records.getRemaining());
        }
        stream.sendMessage(message.toByteArray());
    }

    private byte[] deflateRecords() throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var output = new DeflaterOutputStream(compressed, deflater, 1 << 16)) {
            output.write(records.getArray(), records.getOffset(), records.getRemaining());
        }
        return compressed.toByteArray();
    }

    private static void inflateRecords(ByteReader in, byte[] records, int byteCount) {
        try (var inflater = new Inflater()) {
            inflater.setInput(in.getArray(), in.getOffset(), in.getRemaining());
            if (inflater.inflate(records, 0, byteCount) != byteCount) {
                throw new MalformedDataException("a message has less than %s bytes of records".formatted(byteCount));
            }
        } catch (DataFormatException cause) {
            throw new MalformedDataException("a message has invalid records: " + cause.getMessage());
        }
    }
}
