package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.history.segment.InlineGroups;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one extent, as a transfer sends them.
 *
 * @param records {@link InlineGroups}
 */
record RecordMessage(ByteReader records) {
    /** A message ends with the group that takes it to this size. */
    static final int TARGET_BYTES = 1 << 20;

    /** Far above the texts that one block can refer to. */
    private static final int MAX_BYTES = 64 << 20;

    /** Returns null at the end of the extent. */
    static @Nullable RecordMessage receiveMessage(TransferStream stream) throws IOException {
        var in = new ByteReader(stream.receiveMessage());
        if (!in.readBoolean()) {
            return null;
        }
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
        return new RecordMessage(new ByteReader(records, 0, byteCount));
    }

    static void sendEnd(TransferStream stream) throws IOException {
        stream.sendBoolean(false);
    }

    void sendMessage(TransferStream stream, boolean shouldCompress) throws IOException {
        var message = new ByteWriter(TARGET_BYTES).writeBoolean(true);
        message.writeBoolean(shouldCompress);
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
