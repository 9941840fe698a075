package com.nivaro.velocity.processor.packing;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * Restores the entries of an {@link EntryPacker}. It needs no knowledge of commands. Not thread-safe.
 *
 * <pre>
 * i32 length of the entry, and i32 MARKER; together they are a negative log time
 * any number of: var length and that many bytes of the entry
 *                u8 rowCount × 4 + templateIndex × 2 + hasTemplate, the RowTemplate if hasTemplate, and the packed rows
 * 8 bytes of padding
 * </pre>
 */
public final class EntryUnpacker {
    static final int MARKER = Integer.MIN_VALUE;
    static final int ROW_COUNT_SHIFT = 2;
    static final int HAS_TEMPLATE = 1;

    /** Bounds the buffers, which are kept. A longer entry has one large command, which packing would not shorten. */
    static final int MAX_ENTRY_BYTES = 256 * 1024;

    private final RowTemplate[] templates = {new RowTemplate(), new RowTemplate()};
    private final ByteReader input = new ByteReader();
    private final ByteWriter output = new ByteWriter();

    public static boolean isPacked(byte[] payload, int offset) {
        return payload.length - offset >= Long.BYTES && LittleEndian.getInt(payload, offset + Integer.BYTES) == MARKER;
    }

    /**
     * Restores the entry that fills {@code payload} from {@code offset}, and returns the offset from which it fills
     * {@link #getArray} until the next call.
     *
     * @throws MalformedDataException if the encoding is invalid
     */
    public int unpackEntry(byte[] payload, int offset) {
        int length = input.wrap(payload, offset, payload.length - offset - RowTemplate.PADDING_BYTES)
                .readInt();
        input.readInt();
        output.clear();
        for (RowTemplate template : templates) {
            template.reset(RowTemplate.NO_TYPE);
        }
        while (input.hasRemaining() && output.getSize() <= MAX_ENTRY_BYTES) {
            int plainLength = input.readVarInt();
            output.writeBytes(payload, input.skipBytes(plainLength), plainLength);
            int header = input.readByte();
            RowTemplate template = templates[header >>> 1 & 1];
            if ((header & HAS_TEMPLATE) != 0) {
                template.read(input);
            }
            template.unpackRows(header >>> ROW_COUNT_SHIFT, input, output);
        }
        if (output.getSize() != length || length > MAX_ENTRY_BYTES) {
            throw new MalformedDataException(
                    "a packed entry with length=%s has %s bytes".formatted(length, output.getSize()));
        }
        byte[] array = output.getArray();
        System.arraycopy(array, 0, array, array.length - length, length);
        return array.length - length;
    }

    public byte[] getArray() {
        return output.getArray();
    }
}
