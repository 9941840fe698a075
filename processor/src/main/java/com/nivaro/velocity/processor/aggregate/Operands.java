package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.aggregate.Column.Condition;
import com.nivaro.velocity.processor.aggregate.OperandCompiler.Derivation;
import com.nivaro.velocity.processor.aggregate.OperandCompiler.TextPlan;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.window.record.EventOperands;
import com.nivaro.velocity.processor.window.record.RecordColumn;
import com.nivaro.velocity.processor.window.record.RecordUpdate;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one event contributes to the columns of one key name. Reusable.
 *
 * <p>The encoding is a {@code var} with one bit per condition that holds, omitted if there are no conditions, then a
 * {@code signed} for each numeric field and a {@code text} for each string field that a column reads, each by rising
 * field id. Computed values follow the numeric fields, in the order of their columns. An absent field is 0 or empty.
 */
final class Operands {
    private static final int MAX_TEXT_BYTES = Limits.MAX_EVENT_BYTES;

    /** The index of the value that counts add. The fields follow it. */
    private static final int ONE_INDEX = 0;

    static final int FIRST_NUMBER_INDEX = ONE_INDEX + 1;

    private final List<Condition> conditions;

    /** One bit per condition. */
    private final long allConditionBits;

    private final Column.Field[] numberFields;
    private final Column.Field[] textFields;
    private final List<TextPlan> texts;
    private final List<Derivation> derivations = new ArrayList<>();

    /** Its values are the 1 of counts, the numeric fields, the texts and the derivations. */
    private final EventOperands loaded;

    private final int[] valueIndexByColumn;

    /** For each column, the bit of its condition, or 0 if it has none. */
    private final long[] conditionBitByColumn;

    private final boolean hasUnconditionalColumn;
    private final ByteWriter eventTexts = new ByteWriter();

    /** Null until the first event, because most instances get none. */
    private OperandCompiler.@Nullable OperandCode code;

    Operands(List<Column> columns) {
        conditions = columns.stream()
                .map(Column::condition)
                .filter(condition -> !condition.equals(Condition.ALWAYS))
                .distinct()
                .toList();
        allConditionBits = conditions.isEmpty() ? 0 : -1L >>> (Long.SIZE - conditions.size());
        numberFields = listFields(columns, false);
        textFields = listFields(columns, true);
        texts = Arrays.stream(textFields)
                .map(field -> new TextPlan(
                        field.id(),
                        columns.stream()
                                .anyMatch(column -> field.equals(column.field())
                                        && !field.equals(column.condition().requiredField()))))
                .toList();
        conditionBitByColumn = columns.stream()
                .mapToInt(column -> conditions.indexOf(column.condition()))
                .mapToLong(index -> index < 0 ? 0 : 1L << index)
                .toArray();
        hasUnconditionalColumn = Arrays.stream(conditionBitByColumn).anyMatch(bit -> bit == 0);
        valueIndexByColumn = columns.stream().mapToInt(this::findValueIndex).toArray();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            long conditionBit = column.function().isInvertible() ? conditionBitByColumn[index] : 0;
            if (conditionBit != 0 || column.term() != Column.Term.OPERAND) {
                var derivation = new Derivation(valueIndexByColumn[index], column.term(), conditionBit);
                if (!derivations.contains(derivation)) {
                    derivations.add(derivation);
                }
                valueIndexByColumn[index] = getFirstDerivedIndex() + derivations.indexOf(derivation);
            }
        }
        loaded = new EventOperands(getFirstDerivedIndex() + derivations.size());
        loaded.values[ONE_INDEX] = 1;
    }

    /** The texts can stay in the event's array. An absent one that no column reads has the range 0. */
    void loadEvent(AggregatedEvent event) {
        FieldValues fields = event.getFields();
        loaded.texts = fields.getArray();
        loaded.failedConditionBits = getCode().loadEvent(loaded.values, 0, this, event, fields);
    }

    /** The input may be untrusted. The texts stay in its array. */
    void read(ByteReader input) {
        long failedBits = allConditionBits == 0 ? 0 : input.readVarLong() ^ allConditionBits;
        for (int index = 0; index < numberFields.length; index++) {
            loaded.values[FIRST_NUMBER_INDEX + index] = input.readSignedVarLong();
        }
        if (textFields.length > 0) {
            readTexts(input);
        }
        loaded.failedConditionBits = failedBits;
        getCode().deriveValues(loaded.values, failedBits);
    }

    void write(ByteWriter writer) {
        writeMerged(null, writer);
    }

    /** Like {@link #write}, for a key of one of the {@link MergedInputs} unless {@code input} is null. */
    void writeMerged(@Nullable MergedInputs input, ByteWriter writer) {
        getCode().writeFields(loaded.values, loaded.failedConditionBits, writer, input, loaded.texts);
    }

    /** Turns the output of {@link #writeMerged} for an event at {@code time} into that of {@link #write}. */
    void expandMerged(MergedInputs input, long time, ByteWriter expanded) {
        if (!conditions.isEmpty()) {
            input.copyField(Column.Field.COMPUTED_ID, /* isText= */ false, expanded);
        }
        for (Column.Field field : numberFields) {
            if (field.isTime()) {
                expanded.writeSignedVarLong(time);
            } else {
                input.copyField(field.id(), /* isText= */ false, expanded);
            }
        }
        for (Column.Field field : textFields) {
            input.copyField(field.id(), /* isText= */ true, expanded);
        }
    }

    EventOperands getLoaded() {
        return loaded;
    }

    /** The result is the same for all instances of one list of columns. */
    RecordUpdate.ColumnInput describeInput(int column, RecordColumn state) {
        return new RecordUpdate.ColumnInput(state, valueIndexByColumn[column], conditionBitByColumn[column]);
    }

    boolean isInAnyColumn() {
        return hasUnconditionalColumn || loaded.failedConditionBits != allConditionBits;
    }

    boolean isInColumn(int column) {
        return (loaded.failedConditionBits & conditionBitByColumn[column]) == 0;
    }

    /** Returns the operand of a column that does not read a string. That of a count or a sum is 0 if its condition fails. */
    long getNumber(int column) {
        return loaded.values[valueIndexByColumn[column]];
    }

    /** Stages the operand of a column in the cell of its section. */
    void stageOperand(int column, RecordColumn state) {
        state.section().stageValue(state.cell(), state.kind(), loaded, valueIndexByColumn[column]);
    }

    // The steps that the generated code calls.

    boolean evaluateCondition(int index, AggregatedEvent event) {
        return conditions.get(index).matches(event);
    }

    long evaluateNumber(int index, AggregatedEvent event) {
        return event.getNumber(numberFields[index]);
    }

    /** Gathers the texts of an event that has them in several arrays. */
    void copyTexts(AggregatedEvent event) {
        eventTexts.clear();
        for (int index = 0; index < textFields.length; index++) {
            int offset = eventTexts.getSize();
            if (event.isPresent(textFields[index])) {
                event.writeText(textFields[index].id(), eventTexts);
            } else {
                eventTexts.writeByte(0);
            }
            setText(index, offset, eventTexts.getSize() - offset);
        }
        loaded.texts = eventTexts.getArray();
    }

    private void readTexts(ByteReader input) {
        loaded.texts = input.getArray();
        for (int index = 0; index < textFields.length; index++) {
            int offset = input.getOffset();
            PackedText.validate(input);
            int length = input.getOffset() - offset;
            if (length > MAX_TEXT_BYTES) {
                throw new MalformedDataException("window input has a text of length=%s".formatted(length));
            }
            setText(index, offset, length);
        }
    }

    private void setText(int index, int offset, int length) {
        loaded.values[FIRST_NUMBER_INDEX + numberFields.length + index] = EventOperands.encodeRange(offset, length);
    }

    private OperandCompiler.OperandCode getCode() {
        if (code == null) {
            code = OperandCompiler.compileOperands(conditions, List.of(numberFields), texts, derivations);
        }
        return code;
    }

    private int getFirstDerivedIndex() {
        return FIRST_NUMBER_INDEX + numberFields.length + textFields.length;
    }

    private int findValueIndex(Column column) {
        Column.Field field = column.field();
        if (field == null) {
            return ONE_INDEX;
        }
        return field.isText()
                ? FIRST_NUMBER_INDEX
                        + numberFields.length
                        + Arrays.asList(textFields).indexOf(field)
                : FIRST_NUMBER_INDEX + Arrays.asList(numberFields).indexOf(field);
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
