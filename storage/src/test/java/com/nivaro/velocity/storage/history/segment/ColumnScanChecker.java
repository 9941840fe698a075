package com.nivaro.velocity.storage.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.format.EventColumns;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Compares a scan that accepts columns with the records that were appended. */
final class ColumnScanChecker implements RecordVisitor {
    private final Iterator<RandomRecords.FirstVersion> expectedEvents;
    private final long fromOffset;

    ColumnScanChecker(List<RandomRecords.FirstVersion> expected, long fromOffset) {
        expectedEvents = expected.iterator();
        this.fromOffset = fromOffset;
    }

    @Override
    public boolean visitRecord(long address, byte[] array, int keyLength, int valueLength) {
        assertThat(TestRecord.copyOf(array, keyLength, valueLength))
                .isEqualTo(expectedEvents.next().record());
        return true;
    }

    @Override
    public EventColumns.Visitor findColumnVisitor() {
        return this::checkColumns;
    }

    void assertComplete() {
        assertThat(expectedEvents).isExhausted();
    }

    private boolean checkColumns(EventColumns columns) {
        ByteReader keys = new ByteReader(columns.primaryKeys.toByteArray());
        for (int row = 0; row < columns.getRowCount(); row++) {
            int keyOffset = keys.getOffset();
            PackedText.skip(keys);
            if (columns.offsets[row] >= fromOffset) {
                RandomRecords.FirstVersion expected = expectedEvents.next();
                ByteReader value = new ByteReader(expected.record().value());
                assertThat(new long[] {columns.flags[row], columns.times[row], columns.offsets[row]})
                        .containsExactly(value.readByte(), value.readVarLong(), expected.offset());
                assertThat(Arrays.copyOfRange(keys.getArray(), keyOffset, keys.getOffset()))
                        .isEqualTo(expected.primaryKey());
            }
        }
        keys.requireEnd();
        return true;
    }
}
