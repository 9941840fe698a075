package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * One window input for the primary and local keys of a new event, which would otherwise repeat most of each other's bytes.
 * Only the checkpoints of a stream with a local key have them, so they need feature level 3.
 *
 * <p>After the {@code var} length, the {@code var} stream and the {@code var} {@link KeyWindows#KIND_MERGED_EVENT} comes the {@code var}
 * time. Each key then has its {@code var} layout, its texts and its {@link Operands}, without the event's time and without the
 * declared fields that the input already has. A field whose id exceeds 63 is never omitted.
 */
public final class MergedInputs {
    /** By field id: the bytes of its first occurrence in the input that is being expanded. */
    private final int[] fieldStarts = new int[Long.SIZE];

    private final int[] fieldEnds = new int[Long.SIZE];
    private final ByteReader content = new ByteReader();

    /** One bit per field that the input has. */
    private long fieldBits;

    private int prefixOffset;

    /** Starts an input. {@link #addKey} and {@link #endInput} follow with the same writer. */
    public void beginInput(int streamId, long time, ByteWriter writer) {
        fieldBits = 0;
        prefixOffset = SizePrefix.beginContent(writer);
        writer.writeVarLong(streamId).writeVarLong(KeyWindows.KIND_MERGED_EVENT).writeVarLong(time);
    }

    /** Adds a key that {@code event} has, with its loaded operands. */
    public void addKey(KeyWindows key, AggregatedEvent event, ByteWriter writer) {
        writer.writeVarLong(key.getLayoutId());
        for (int fieldId : key.getKeyFieldIds()) {
            if (claimField(fieldId)) {
                event.writeText(fieldId, writer);
            }
        }
        key.getOperands().writeMerged(this, writer);
    }

    public void endInput(ByteWriter writer) {
        SizePrefix.endContent(writer, prefixOffset);
    }

    /** Consumes the inputs of a chunk, which may be damaged, and returns them with one input for each key of a merged one. */
    public ByteReader expandInputs(ByteReader inputs, PartitionWindows windows) {
        ByteWriter expanded = new ByteWriter(3 * inputs.getRemaining());
        while (inputs.hasRemaining()) {
            int start = inputs.getOffset();
            int length = inputs.readVarInt();
            if (length == WindowInputLog.BASE_TIME_MARK) {
                inputs.readVarLong();
            } else {
                int streamId = content.wrap(inputs.getArray(), inputs.skipBytes(length), length)
                        .readVarInt();
                if (content.readVarInt() == KeyWindows.KIND_MERGED_EVENT) {
                    expandInput(streamId, windows, expanded);
                    continue;
                }
            }
            expanded.writeBytes(inputs.getArray(), start, inputs.getOffset() - start);
        }
        return new ByteReader(expanded.getArray(), 0, expanded.getSize());
    }

    /** Returns whether the input takes a field at this point, and records that it then has it. */
    boolean claimField(int fieldId) {
        if (fieldId >= Long.SIZE) {
            return true;
        }
        boolean isNew = (fieldBits & 1L << fieldId) == 0;
        fieldBits |= 1L << fieldId;
        return isNew;
    }

    /** Writes the next field of the input that is being expanded, or its earlier occurrence. */
    void copyField(int fieldId, boolean isText, ByteWriter expanded) {
        if (!claimField(fieldId)) {
            expanded.writeBytes(content.getArray(), fieldStarts[fieldId], fieldEnds[fieldId] - fieldStarts[fieldId]);
            return;
        }
        int start = content.getOffset();
        if (isText) {
            PackedText.skip(content);
        } else {
            content.readVarLong();
        }
        expanded.writeBytes(content.getArray(), start, content.getOffset() - start);
        if (fieldId < Long.SIZE) {
            fieldStarts[fieldId] = start;
            fieldEnds[fieldId] = content.getOffset();
        }
    }

    private void expandInput(int streamId, PartitionWindows windows, ByteWriter expanded) {
        fieldBits = 0;
        long time = content.readVarLong();
        while (content.hasRemaining()) {
            KeyWindows key = windows.getLayout(streamId, content.readVarInt());
            int keyPrefixOffset = key.beginInput(KeyWindows.KIND_EVENT, expanded);
            for (int fieldId : key.getKeyFieldIds()) {
                copyField(fieldId, /* isText= */ true, expanded);
            }
            key.getOperands().expandMerged(this, time, expanded.writeVarLong(time));
            SizePrefix.endContent(expanded, keyPrefixOffset);
        }
    }
}
