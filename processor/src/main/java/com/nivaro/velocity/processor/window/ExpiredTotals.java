package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Int128;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * The values that have left one {@link WindowTable} within the {@link Lateness} of its window, by key and time. Each
 * {@code cutoff} is that of the table at log time.
 */
final class ExpiredTotals implements AutoCloseable {
    private final long latenessMillis;
    private final EntryCodec codec;
    private final SumTable[] tablesByColumn;
    private final WindowKey entryKey = new WindowKey();
    private final ByteWriter keyBytes = new ByteWriter();
    private final long[] result = new long[2];

    ExpiredTotals(long windowMillis, EntryCodec codec) {
        this.codec = codec;
        latenessMillis = Lateness.computeMaxMillis(windowMillis);
        tablesByColumn = new SumTable[codec.getColumnCount()];
        Arrays.setAll(tablesByColumn, _ -> new SumTable(new TimeWindow.Sliding(latenessMillis, 1), false));
    }

    long getLatenessMillis() {
        return latenessMillis;
    }

    SumTable getTable(int column) {
        return tablesByColumn[column];
    }

    /** Adds an event that has already left the window when it arrives. */
    void addEvent(WindowKey key, long time, long[] values, int firstColumn, long cutoff) {
        for (int column = 0; column < tablesByColumn.length; column++) {
            addDigit(key, column, time, values[firstColumn + column], 0, cutoff);
        }
    }

    /** Adds an entry of {@link EntryCodec} that {@link SlidingTotals} is about to remove. */
    void addEntry(KeyTable keys, long entry, int digitIndex, long time, long cutoff) {
        int id = EntryCodec.getId(entry);
        long record = keys.getRecords().getAddress(keys.hasKey(id) ? id : keys.getSuccessor(id));
        keyBytes.clear();
        KeyRecord.writeKey(record, keyBytes);
        entryKey.wrap(KeyRecord.getHash(KeyRecord.getTag(record)), keyBytes.getArray(), 0, keyBytes.getSize());
        int shift = digitIndex * codec.getDigitBits();
        addDigit(entryKey, codec.getDigitColumn(entry), time, codec.getDigit(entry), shift, cutoff);
        addDigit(entryKey, codec.getUnitColumn(entry), time, EntryCodec.getUnit(entry), shift, cutoff);
    }

    /** Adds a key's values after {@code earlierCutoff} to the 128-bit {@code totals}, from {@code firstColumn} on. */
    void sumValues(WindowKey key, long earlierCutoff, long[] totals, int firstColumn) {
        for (int column = 0; column < tablesByColumn.length; column++) {
            tablesByColumn[column].loadResult(key, earlierCutoff + latenessMillis, result, 0);
            Int128.addTo(totals, 2 * (firstColumn + column), result[0], result[1]);
        }
    }

    boolean sweepSlice(long cutoff) {
        boolean isBehind = false;
        for (SumTable table : tablesByColumn) {
            isBehind |= table.sweepSlice(cutoff);
        }
        return isBehind;
    }

    long getAllocatedBytes() {
        return Arrays.stream(tablesByColumn)
                .mapToLong(SumTable::getAllocatedBytes)
                .sum();
    }

    @Override
    public void close() {
        Arrays.stream(tablesByColumn).forEach(SumTable::close);
    }

    private void addDigit(WindowKey key, int column, long time, long digit, int shift, long cutoff) {
        if (digit != 0) {
            tablesByColumn[column].addNumber(key, time, digit << shift, digit >> 1 >> (Long.SIZE - 1 - shift), cutoff);
        }
    }
}
