package com.nivaro.velocity.processor.window.record;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Replaces all sections of one header size and cell count whose columns have been dropped. A record can still have their
 * rows, which are only skipped or removed.
 */
final class DroppedSection extends Section {
    DroppedSection(Section dropped) {
        super(0, dropped.window, dropped.unitMillis, dropped.cellCount - 1, 0);
    }

    boolean canReplace(Section dropped) {
        return baseBytes == dropped.baseBytes && cellCount == dropped.cellCount;
    }

    @Override
    boolean tryMergeRow(Rows rows, long rowTime, boolean isSnapshot) {
        throw createAccessError();
    }

    @Override
    SectionLayout describeLayout() {
        throw createAccessError();
    }

    @Override
    void writeEntry(Rows rows, int row, RecordColumn column, ByteWriter snapshot) {
        throw createAccessError();
    }

    @Override
    long readEntry(RecordColumn column, ByteReader snapshot) {
        throw createAccessError();
    }

    private static IllegalStateException createAccessError() {
        return new IllegalStateException("a dropped section has no columns");
    }
}
