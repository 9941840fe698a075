package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.KeyDefinition;
import com.nivaro.velocity.processor.window.WindowSpec;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.AggregateValues;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of one key name, and the format of its window inputs.
 *
 * <p>A window input is the contribution of one event to one key. It has the same bytes in the outbox, in a delta batch
 * and in a checkpoint: {@code var} length, {@code var} stream, {@code var} (key index × 4 + kind), {@code text} key,
 * {@code var} time, and a {@code signed} for each summed field by rising field id. Kind 0, the only one, adds an event.
 */
final class KeyWindows implements AutoCloseable {
    static final int INPUT_KIND_BITS = 2;

    /** The highest time that a window store accepts. */
    private static final long MAX_TIME = (1L << 47) - 1;

    private final KeyDefinition key;
    /** Null for a primary key without aggregates. */
    private final @Nullable WindowStore store;

    private final long longestWindowMillis;
    private final int[] summedFieldIds;
    /** For each column, an index in {@link #operands}. */
    private final int[] operandByColumn;

    private final int[] columnByAggregate;
    /** The loaded value of each summed field, then the 1 that counts add. */
    private final long[] operands;

    private final long[] columnValues;
    private final long[] totals;

    KeyWindows(KeyDefinition key, long hashSeed) {
        this.key = key;
        List<Column> aggregateColumns = key.aggregates().stream()
                .map(aggregate -> new Column(aggregate.windowMillis(), aggregate.fieldId()))
                .toList();
        List<Column> columns = aggregateColumns.stream()
                .distinct()
                .sorted(Comparator.comparingLong(Column::windowMillis))
                .toList();
        Map<Long, Integer> columnCountByWindow = new TreeMap<>();
        columns.forEach(column -> columnCountByWindow.merge(column.windowMillis(), 1, Integer::sum));
        List<WindowSpec> windows = columnCountByWindow.entrySet().stream()
                .map(window -> new WindowSpec(window.getKey(), window.getValue()))
                .toList();
        summedFieldIds = columns.stream()
                .mapToInt(Column::fieldId)
                .filter(fieldId -> fieldId != KeyDefinition.NO_FIELD)
                .distinct()
                .sorted()
                .toArray();
        operandByColumn = columns.stream()
                .mapToInt(column -> column.fieldId() == KeyDefinition.NO_FIELD
                        ? summedFieldIds.length
                        : Arrays.binarySearch(summedFieldIds, column.fieldId()))
                .toArray();
        columnByAggregate = aggregateColumns.stream().mapToInt(columns::indexOf).toArray();
        operands = new long[summedFieldIds.length + 1];
        operands[summedFieldIds.length] = 1;
        columnValues = new long[columns.size()];
        totals = new long[2 * columns.size()];
        longestWindowMillis = windows.isEmpty() ? 0 : windows.getLast().windowMillis();
        store = windows.isEmpty() ? null : new WindowStore(windows, hashSeed);
    }

    static long requireValidTime(long time) {
        if (time < 0 || time > MAX_TIME) {
            throw new MalformedDataException("time=%d is outside 0 to %d".formatted(time, MAX_TIME));
        }
        return time;
    }

    KeyDefinition getDefinition() {
        return key;
    }

    /** Returns the log time from which no window covers an event at {@code time}. */
    long getExpiryTime(long time) {
        return store == null ? Long.MIN_VALUE : time + longestWindowMillis;
    }

    long hashKey(byte[] array, int keyOffset, int keyLength) {
        return store == null ? 0 : store.hashKey(array, keyOffset, keyLength);
    }

    void prefetchKey(long hash) {
        if (store != null) {
            store.prefetch(hash);
        }
    }

    /** Loads the values for {@link #addLoadedValues} and {@link #writeInput} from an event. */
    void loadValues(FieldValues event) {
        for (int index = 0; index < summedFieldIds.length; index++) {
            operands[index] = event.getNumber(summedFieldIds[index]);
        }
    }

    /** Loads the values from the end of a window input. */
    void loadValues(ByteReader input) {
        for (int index = 0; index < summedFieldIds.length; index++) {
            operands[index] = input.readSignedVarLong();
        }
    }

    void writeInput(byte[] array, int keyOffset, int keyLength, long time, ByteWriter writer) {
        int prefixOffset = SizePrefix.beginContent(writer);
        writer.writeVarLong(key.streamId()).writeVarLong((long) key.index() << INPUT_KIND_BITS);
        writer.writeBytes(array, keyOffset, keyLength).writeVarLong(time);
        for (int index = 0; index < summedFieldIds.length; index++) {
            writer.writeSignedVarLong(operands[index]);
        }
        SizePrefix.endContent(writer, prefixOffset);
    }

    /** Adds the loaded values to a key and, if {@code loadsTotals}, loads its totals at {@code logTime}. */
    void addLoadedValues(WindowOperation operation, byte[] array, long time, long logTime, boolean loadsTotals) {
        if (store == null) {
            return;
        }
        for (int column = 0; column < columnValues.length; column++) {
            columnValues[column] = operands[operandByColumn[column]];
        }
        store.add(
                operation.hash,
                array,
                operation.keyOffset,
                operation.keyLength,
                time,
                columnValues,
                logTime,
                loadsTotals ? totals : null);
    }

    void loadTotals(byte[] array, int keyOffset, int keyLength, long asOf) {
        if (store != null) {
            store.read(store.hashKey(array, keyOffset, keyLength), array, keyOffset, keyLength, asOf, totals);
        }
    }

    /** Writes the loaded totals in the {@code aggregates} encoding. */
    void writeTotals(ByteWriter answer) {
        answer.writeVarLong(columnByAggregate.length);
        for (int column : columnByAggregate) {
            AggregateValues.writeInteger(answer, totals[2 * column], totals[2 * column + 1]);
        }
    }

    /** Returns the loaded totals by aggregate name, without those that exceed 64 bits. */
    Map<String, Object> getTotalsByName() {
        Map<String, Object> values = new HashMap<>();
        for (int index = 0; index < columnByAggregate.length; index++) {
            long low = totals[2 * columnByAggregate[index]];
            if (totals[2 * columnByAggregate[index] + 1] == low >> 63) {
                values.put(key.aggregates().get(index).name(), low);
            }
        }
        return values;
    }

    boolean sweep(long logTime) {
        return store != null && store.sweep(logTime);
    }

    long getKeyCount() {
        return store == null ? 0 : store.getKeyCount();
    }

    long getAllocatedBytes() {
        return store == null ? 0 : store.getAllocatedBytes();
    }

    @Override
    public void close() {
        if (store != null) {
            store.close();
        }
    }

    private record Column(long windowMillis, int fieldId) {}
}
