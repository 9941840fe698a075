package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.offline.table.Column;
import com.nivaro.velocity.offline.table.Row;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;

/**
 * The column that lets a replay restore the key state that rows outside the export have set: those before {@code --from}, and
 * expired events. It exists only if there can be such state. The defaults of the replay's schema may differ, so the values alone
 * do not show it. Immutable.
 */
final class StateColumns {
    private static final int NO_COLUMN = -1;

    /** Other tools take an empty string for null, which says that the export lacks no state. */
    private static final String NO_NAMES = "-";

    private final List<FieldDefinition> fields;
    private final int namesColumn;

    StateColumns(List<Column> columns, StreamDefinition stream, long fromTime, Predicate<String> includesColumn) {
        fields = stream.stateFields();
        boolean mayLackState = fields.stream()
                .anyMatch(field -> fromTime > 0 || (stream.hasRetention() && dependsOnEvents(stream, field)));
        namesColumn = mayLackState && includesColumn.test(ExportColumns.NONDEFAULT_STATE)
                ? Column.addColumn(columns, ExportColumns.NONDEFAULT_STATE, Column.Type.STRING, false)
                : NO_COLUMN;
    }

    /** Consumes the {@code fields} of the state of an outcome. */
    void setValues(ByteReader state, Row row) {
        if (namesColumn == NO_COLUMN) {
            return;
        }
        var names = new StringJoiner(" ").setEmptyValue(NO_NAMES);
        while (state.hasRemaining()) {
            int header = state.readVarInt();
            FieldDefinition field = fields.get(header >>> 1);
            int offset = state.getOffset();
            long number = 0;
            if ((header & 1) == 0) {
                number = state.readSignedVarLong();
            } else {
                PackedText.skip(state);
            }
            if (!isDefault(field, number, state, offset)) {
                names.add(field.name());
            }
        }
        row.setText(namesColumn, names.toString());
    }

    /** A text is in {@code state}, from {@code offset} to its position. */
    private static boolean isDefault(FieldDefinition field, long number, ByteReader state, int offset) {
        byte[] text = field.defaultText();
        return text == null
                ? field.hasDefault() && number == field.defaultNumber()
                : Arrays.equals(text, 0, text.length, state.getArray(), offset, state.getOffset());
    }

    private static boolean dependsOnEvents(StreamDefinition stream, FieldDefinition field) {
        return stream.decisions().stream()
                .anyMatch(decision -> (decision.target() != DecisionTarget.KEY
                                || !decision.listMembers(Member.Variable.AGGREGATES)
                                        .isEmpty())
                        && decision.stateUpdates().containsKey(field.id()));
    }
}
