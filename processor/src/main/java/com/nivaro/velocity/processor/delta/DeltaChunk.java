package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/** The deltas whose indexes in a {@link DeltaQueue} differ only in the last {@link #INDEX_BITS} bits. */
final class DeltaChunk {
    static final int INDEX_BITS = 7;

    private static final int CAPACITY = 1 << INDEX_BITS;
    private static final int TYPICAL_DELTA_BYTES = 24;

    private final ByteWriter content = new ByteWriter(CAPACITY * TYPICAL_DELTA_BYTES);
    /** The delta in slot i occupies {@link #content} from {@code boundaries[i]} to {@code boundaries[i + 1]}. */
    private final int[] boundaries = new int[CAPACITY + 1];

    private final long[] sourceOffsets = new long[CAPACITY];
    private final byte[] keyFingerprints = new byte[CAPACITY * Character.BYTES];

    /** Returns the highest index that shares a chunk with {@code index}. */
    static long getEndIndex(long index) {
        return index | (CAPACITY - 1);
    }

    void clear() {
        content.clear();
    }

    void addDelta(long index, long sourceOffset, char keyFingerprint, byte[] array, int offset, int length) {
        int slot = getSlot(index);
        sourceOffsets[slot] = sourceOffset;
        KeyFingerprints.setFingerprint(keyFingerprints, slot, keyFingerprint);
        boundaries[slot] = content.getSize();
        boundaries[slot + 1] = content.writeBytes(array, offset, length).getSize();
    }

    long getSourceOffset(long index) {
        return sourceOffsets[getSlot(index)];
    }

    void writeKeyFingerprints(long firstIndex, long lastIndex, ByteWriter writer) {
        int count = getSlot(lastIndex) - getSlot(firstIndex) + 1;
        writer.writeBytes(keyFingerprints, getSlot(firstIndex) * Character.BYTES, count * Character.BYTES);
    }

    int getSizeBytes(long firstIndex, long lastIndex) {
        return boundaries[getSlot(lastIndex) + 1] - boundaries[getSlot(firstIndex)];
    }

    void writeDeltas(long firstIndex, long lastIndex, ByteWriter writer) {
        writer.writeBytes(content.getArray(), boundaries[getSlot(firstIndex)], getSizeBytes(firstIndex, lastIndex));
    }

    DeltaChunk copyChunk() {
        DeltaChunk copy = new DeltaChunk();
        copy.content.writeBytes(content.getArray(), 0, content.getSize());
        System.arraycopy(boundaries, 0, copy.boundaries, 0, boundaries.length);
        System.arraycopy(sourceOffsets, 0, copy.sourceOffsets, 0, sourceOffsets.length);
        return copy;
    }

    private static int getSlot(long index) {
        return (int) index & (CAPACITY - 1);
    }
}
