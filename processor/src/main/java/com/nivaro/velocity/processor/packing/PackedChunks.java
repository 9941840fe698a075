package com.nivaro.velocity.processor.packing;

import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a checkpoint's window chunks that packs each chunk of inputs when it is read, so on the thread that writes it.
 * A packed one is {@link WindowInputLog#PACKED_CHUNK} and the encoding of {@link EntryUnpacker}. Not thread-safe.
 */
public final class PackedChunks extends AbstractList<byte[]> {
    private static final int MIN_SAMPLE_BYTES = 16 << 10;
    private static final int MIN_SAVING_DIVISOR = 50;

    private final List<byte[]> chunks;
    private final EntryPacker packer = new EntryPacker();
    private final ByteWriter payload = new ByteWriter();

    /** By the first large chunk. Inputs with several keys and texts match no template, and trying takes 0.3 µs per event. */
    private @Nullable Boolean isWorthPacking;

    public PackedChunks(List<byte[]> chunks) {
        this.chunks = chunks;
    }

    /** Returns the original of an element. */
    public static byte[] unpackChunk(byte[] chunk) {
        if (chunk.length == 0 || chunk[0] != WindowInputLog.PACKED_CHUNK) {
            return chunk;
        }
        if (!EntryUnpacker.isPacked(chunk, 1)) {
            throw new MalformedDataException("a packed window chunk lacks its header");
        }
        var unpacker = new EntryUnpacker();
        int offset = unpacker.unpackEntry(chunk, 1);
        return Arrays.copyOfRange(unpacker.getArray(), offset, unpacker.getArray().length);
    }

    @Override
    public byte[] get(int index) {
        byte[] chunk = chunks.get(index);
        if (chunk[0] != WindowInputLog.VERSION || Boolean.FALSE.equals(isWorthPacking)) {
            return chunk;
        }
        payload.clear();
        byte[] packed =
                packer.packInputs(payload.writeByte(WindowInputLog.PACKED_CHUNK).writeBytes(chunk), 1);
        if (isWorthPacking == null && chunk.length >= MIN_SAMPLE_BYTES) {
            isWorthPacking = chunk.length - packed.length >= chunk.length / MIN_SAVING_DIVISOR;
        }
        return packed.length <= chunk.length ? packed : chunk;
    }

    @Override
    public int size() {
        return chunks.size();
    }
}
