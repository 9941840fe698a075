package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.aggregate.Column.Condition;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * What one event contributes to the columns of one key name. Reusable.
 *
 * <p>The encoding is a {@code var} with one bit per condition that holds, omitted if there are no conditions, then a
 * {@code signed} for each numeric field and a {@code text} for each string field that a column reads, each by rising
 * field id. Computed values follow the numeric fields, in the order of their columns. An absent field is 0 or empty.
 */
final class Operands {
    private static final int MAX_TEXT_BYTES = Limits.MAX_EVENT_BYTES;

    private final Condition[] conditions;
    private final Column.Field[] numberFields;
    private final Column.Field[] textFields;

    /** For each column, an index in {@link #numbers} or in {@link #textOffsets}. */
    private final int[] operandByColumn;

    /** For each column, the bit of its condition, or 0 if it has none. */
    private final long[] conditionBitByColumn;

    private final Column.Term[] termByColumn;
    private final boolean hasUnconditionalColumn;

    /** The value of each numeric field, then the 1 that counts add. */
    private final long[] numbers;

    private final ByteWriter texts = new ByteWriter();

    /** The start of each text in {@link #texts}, then the end of the last. */
    private final int[] textOffsets;

    private long failedConditionBits;

    Operands(List<Column> columns) {
        List<Condition> distinctConditions = columns.stream()
                .map(Column::condition)
                .filter(condition -> !condition.equals(Condition.ALWAYS))
                .distinct()
                .toList();
        conditions = distinctConditions.toArray(Condition[]::new);
        numberFields = listFields(columns, false);
        textFields = listFields(columns, true);
        operandByColumn = columns.stream().mapToInt(this::findOperand).toArray();
        conditionBitByColumn = columns.stream()
                .mapToInt(column -> distinctConditions.indexOf(column.condition()))
                .mapToLong(index -> index < 0 ? 0 : 1L << index)
                .toArray();
        termByColumn = columns.stream().map(Column::term).toArray(Column.Term[]::new);
        hasUnconditionalColumn = Arrays.stream(conditionBitByColumn).anyMatch(bit -> bit == 0);
        numbers = new long[numberFields.length + 1];
        numbers[numberFields.length] = 1;
        textOffsets = new int[textFields.length + 1];
    }

    void loadEvent(AggregatedEvent event) {
        failedConditionBits = 0;
        for (int index = 0; index < conditions.length; index++) {
            failedConditionBits |= conditions[index].matches(event) ? 0 : 1L << index;
        }
        for (int index = 0; index < numberFields.length; index++) {
            numbers[index] = event.getNumber(numberFields[index]);
        }
        texts.clear();
        for (int index = 0; index < textFields.length; index++) {
            if (event.isPresent(textFields[index])) {
                event.writeText(textFields[index].id(), texts);
            } else {
                texts.writeByte(0);
            }
            textOffsets[index + 1] = texts.getSize();
        }
    }

    /** The input may be untrusted. */
    void read(ByteReader input) {
        failedConditionBits = conditions.length == 0 ? 0 : input.readVarLong() ^ getAllConditionBits();
        for (int index = 0; index < numberFields.length; index++) {
            numbers[index] = input.readSignedVarLong();
        }
        texts.clear();
        for (int index = 0; index < textFields.length; index++) {
            int offset = input.getOffset();
            PackedText.validate(input);
            int length = input.getOffset() - offset;
            if (length > MAX_TEXT_BYTES) {
                throw new MalformedDataException("window input has a text of length=%s".formatted(length));
            }
            textOffsets[index + 1] =
                    texts.writeBytes(input.getArray(), offset, length).getSize();
        }
    }

    void write(ByteWriter writer) {
        if (conditions.length > 0) {
            writer.writeVarLong(failedConditionBits ^ getAllConditionBits());
        }
        for (int index = 0; index < numberFields.length; index++) {
            writer.writeSignedVarLong(numbers[index]);
        }
        if (textFields.length > 0) {
            writer.writeBytes(texts.getArray(), 0, texts.getSize());
        }
    }

    boolean isInAnyColumn() {
        return hasUnconditionalColumn || (conditions.length > 0 && failedConditionBits != getAllConditionBits());
    }

    boolean isInColumn(int column) {
        return (failedConditionBits & conditionBitByColumn[column]) == 0;
    }

    /** Returns the operand of a column that does not read a string, or 0 if its condition fails. */
    long getNumber(int column) {
        return isInColumn(column) ? termByColumn[column].computeValue(numbers[operandByColumn[column]]) : 0;
    }

    byte[] getTextArray() {
        return texts.getArray();
    }

    int getTextOffset(int column) {
        return textOffsets[operandByColumn[column]];
    }

    int getTextLength(int column) {
        return textOffsets[operandByColumn[column] + 1] - getTextOffset(column);
    }

    private long getAllConditionBits() {
        return -1L >>> (Long.SIZE - conditions.length);
    }

    private int findOperand(Column column) {
        Column.Field field = column.field();
        return field == null
                ? numberFields.length
                : Arrays.asList(field.isText() ? textFields : numberFields).indexOf(field);
    }

    private static Column.Field[] listFields(List<Column> columns, boolean isText) {
        return columns.stream()
                .filter(column -> column.field() != null && column.isText() == isText)
                .map(Column::getField)
                .distinct()
                .sorted(Comparator.comparingInt(Column.Field::id))
                .toArray(Column.Field[]::new);
    }
}
