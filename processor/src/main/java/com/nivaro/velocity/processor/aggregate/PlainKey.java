package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.VarWords;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Does the work of a {@link KeyWindows} for events, without its views, if the key has one field and all its columns are
 * exact sliding counts and sums of fields, with no condition. The inputs and totals are the same.
 *
 * <p>An event's numbers are in an array by field id, whose element at {@link #MAX_FIELD_COUNT} is 1.
 */
public final class PlainKey {
    /** A set of fields is one {@code long}, and the header of each is one byte. */
    public static final int MAX_FIELD_COUNT = Long.SIZE;

    /** Returned by {@link #applyInput} for an input that it has not applied. */
    static final long NOT_APPLIED = Long.MIN_VALUE;

    private final KeyWindows windows;
    private final ColumnStore columns;
    private final WindowStore store;
    private final int keyFieldId;

    /** In the order of an input's operands. */
    private final int[] operandIds;

    private final int[] numberIndexByColumn;
    private final int[] slotByColumn;
    private final long[] values;
    private final long[] inputNumbers = createNumbers();

    /** What precedes the key in an input, padded. */
    private final byte[] inputPrefix;

    private final int inputPrefixBytes;

    private PlainKey(KeyWindows windows) {
        this.windows = windows;
        columns = windows.getColumns();
        store = columns.getStore();
        keyFieldId = windows.getDefinition().field().id();
        numberIndexByColumn = columns.getColumns().stream()
                .mapToInt(column -> column.field() == null
                        ? MAX_FIELD_COUNT
                        : column.getField().id())
                .toArray();
        operandIds = Arrays.stream(numberIndexByColumn)
                .filter(id -> id < MAX_FIELD_COUNT)
                .distinct()
                .sorted()
                .toArray();
        slotByColumn = IntStream.range(0, numberIndexByColumn.length)
                .map(column -> columns.getResultIndex(column) / 2)
                .toArray();
        values = new long[store.getColumnCount()];
        ByteWriter prefix = new ByteWriter();
        windows.beginInput(KeyWindows.KIND_EVENT, prefix);
        inputPrefixBytes = prefix.getSize();
        inputPrefix = Arrays.copyOf(prefix.getArray(), ByteWriter.PADDING_BYTES);
    }

    /** Returns null unless the key is plain. */
    public static @Nullable PlainKey create(KeyWindows windows) {
        KeyDefinition key = windows.getDefinition();
        ColumnStore columns = windows.getColumns();
        boolean isPlain = key.fields().size() == 1
                && key.field().id() < MAX_FIELD_COUNT
                && key.limitsValues()
                && !columns.getColumns().isEmpty()
                && columns.getTables().isEmpty()
                && columns.getColumns().stream().allMatch(PlainKey::isPlainColumn);
        return isPlain ? new PlainKey(windows) : null;
    }

    public static long[] createNumbers() {
        long[] numbers = new long[MAX_FIELD_COUNT + 1];
        numbers[MAX_FIELD_COUNT] = 1;
        return numbers;
    }

    public int getKeyFieldId() {
        return keyFieldId;
    }

    /** Returns the set of the fields whose numbers the columns read. */
    public long getOperandBits() {
        return Arrays.stream(operandIds).mapToLong(id -> 1L << id).sum();
    }

    /** See {@link KeyWindows#addLoadedEvent}. */
    public void addEvent(
            byte[] array, WindowOperation key, long time, long[] numbers, long logTime, boolean loadsTotals) {
        int column = 0;
        do {
            values[slotByColumn[column]] = numbers[numberIndexByColumn[column]];
        } while (++column < slotByColumn.length);
        long[] totals = loadsTotals ? columns.beginResults(logTime) : null;
        store.add(key.hash, array, key.keyOffset, key.keyLength, time, values, logTime, totals);
    }

    /** Writes the input of an event, whose key is in the padded {@code array}. */
    public void writeInput(byte[] array, int keyOffset, int keyLength, long time, long[] numbers, ByteWriter writer) {
        int prefixOffset = writer.getSize();
        int end = writer.writePaddedBytes(inputPrefix, 0, inputPrefixBytes)
                .writePaddedBytes(array, keyOffset, keyLength)
                .reserveBytes((1 + operandIds.length) * VarWords.MAX_BYTES);
        byte[] input = writer.getArray();
        end = VarWords.putVarLong(input, end, time);
        for (int id : operandIds) {
            end = VarWords.putSignedVarLong(input, end, numbers[id]);
        }
        writer.truncate(end);
        SizePrefix.endContent(writer, prefixOffset);
    }

    /** Like {@link KeyWindows#applyInput}, for the usual input: a logged event with short numbers, before the array's last word. */
    long applyInput(byte[] array, int end, WindowOperation key, long logTime) {
        if (key.inputKind != KeyWindows.KIND_RELATIVE_EVENT || end > array.length - Long.BYTES) {
            return NOT_APPLIED;
        }
        int offset = key.keyOffset + key.keyLength;
        long word = LittleEndian.getLong(array, Math.min(offset, end));
        long time = key.baseTime + VarWords.decodeSigned(word);
        int maxLength = VarWords.getLength(word);
        offset += maxLength;
        for (int id : operandIds) {
            word = LittleEndian.getLong(array, Math.min(offset, end));
            inputNumbers[id] = VarWords.decodeSigned(word);
            int length = VarWords.getLength(word);
            maxLength = Math.max(maxLength, length);
            offset += length;
        }
        if (offset != end || maxLength > Long.BYTES) {
            return NOT_APPLIED;
        }
        addEvent(array, key, KeyWindows.requireValidTime(time), inputNumbers, logTime, false);
        return windows.getExpiryTime(time, logTime);
    }

    private static boolean isPlainColumn(Column column) {
        Column.Field field = column.field();
        return column.condition().equals(Column.Condition.ALWAYS)
                && column.term() == Column.Term.OPERAND
                && (field == null || (field.id() < MAX_FIELD_COUNT && !field.isText() && field.value() == null));
    }
}
