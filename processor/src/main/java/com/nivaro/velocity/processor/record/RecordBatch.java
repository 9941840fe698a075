package com.nivaro.velocity.processor.record;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.util.Arrays;

/** Records in the layout of {@link RecordArena}, collected so that they are copied and indexed together. Reusable. */
public final class RecordBatch {
    private final ByteWriter content = new ByteWriter();

    /** The start of each record, then the end of the last. */
    private int[] offsets = new int[8];

    private int recordCount;
    private int valueOffset;

    /** Starts a record, and returns the writer to which the caller adds its value before {@link #endRecord}. */
    public ByteWriter beginRecord(byte[] key, int keyOffset, int keyLength) {
        if (keyLength > RecordArena.MAX_KEY_BYTES) {
            throw new IllegalStateException("keyLength=%s exceeds %s".formatted(keyLength, RecordArena.MAX_KEY_BYTES));
        }
        int start = content.reserveBytes(RecordArena.HEADER_BYTES + keyLength);
        byte[] array = content.getArray();
        // The upper half of this integer is part of the value length, which is written later.
        LittleEndian.putInt(array, start, keyLength);
        System.arraycopy(key, keyOffset, array, start + RecordArena.HEADER_BYTES, keyLength);
        valueOffset = content.getSize();
        return content;
    }

    public void endRecord() {
        int end = content.getSize();
        LittleEndian.putInt(content.getArray(), offsets[recordCount] + Character.BYTES, end - valueOffset);
        // Pads to an even size without a branch, which would be mispredicted.
        content.writeByte(0).truncate((end + 1) & ~1);
        if (++recordCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * recordCount);
        }
        offsets[recordCount] = content.getSize();
    }

    public byte[] getArray() {
        return content.getArray();
    }

    public int getSizeBytes() {
        return offsets[recordCount];
    }

    public void clear() {
        content.clear();
        recordCount = 0;
    }

    int getRecordCount() {
        return recordCount;
    }

    /** Returns the start of record {@code index}, which may be the record count. */
    int getOffset(int index) {
        return offsets[index];
    }

    int getKeyLength(int index) {
        return (char) LittleEndian.getInt(content.getArray(), offsets[index]);
    }
}
