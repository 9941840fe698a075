package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.offline.export.ExportColumns;
import com.nivaro.velocity.offline.input.ExportCells.LazyCells;
import com.nivaro.velocity.offline.input.ExportValues;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of the {@link ExportColumns} to the types of a schema, which need not be the export's. It ignores other
 * columns. Immutable.
 */
final class ExportRowParser {
    private final StreamDefinition stream;
    private final ExportValues values;
    private final List<String> names = new ArrayList<>();
    private final int kindColumn = addColumn(ExportColumns.KIND);
    private final int timeColumn = addColumn("time");
    private final int logTimeColumn = addColumn(ExportColumns.LOG_TIME);
    private final int decisionColumn = addColumn(ExportColumns.DECISION);
    private final int idempotencyKeyColumn = addColumn(ExportColumns.IDEMPOTENCY_KEY);
    private final int partitionColumn = addColumn(ExportColumns.PARTITION);
    private final int offsetColumn = addColumn(ExportColumns.OFFSET);

    /** {@link #parseTimes} reads only the columns before this one. */
    private final int idColumn = addColumn("id");

    private final int outcomeColumn = addColumn(ExportColumns.OUTCOME);
    private final int reasonColumn = addColumn(ExportColumns.REASON);
    private final int rejectedColumn = addColumn(ExportColumns.REJECTED);
    private final int nondefaultStateColumn = addColumn(ExportColumns.NONDEFAULT_STATE);
    private final int[] fieldColumns;
    private final int[] stateColumns;

    /** By the id of each field that some decision computes from key state. */
    private final Map<Integer, Integer> newValueColumns = new HashMap<>();

    private final int[][] parameterColumns;
    private final Map<String, Integer> decisionIndexesByName = new HashMap<>();
    private final boolean replacesGuards;

    /** With {@code replacesGuards}, an event may name a decision that {@code stream} lacks. */
    ExportRowParser(StreamDefinition stream, ExportValues values, boolean replacesGuards) {
        this.stream = stream;
        this.values = values;
        this.replacesGuards = replacesGuards;
        fieldColumns = addColumns("", stream.fields());
        stateColumns = addColumns(ExportColumns.STATE_PREFIX, stream.stateFields());
        for (DecisionDefinition decision : stream.decisions()) {
            for (int id : listFieldsFromState(decision)) {
                newValueColumns.computeIfAbsent(
                        id,
                        _ -> addColumn(ExportColumns.NEW_PREFIX
                                + stream.fields().get(id).name()));
            }
        }
        parameterColumns = stream.decisions().stream()
                .map(decision ->
                        addColumns(ExportColumns.formatParameterPrefix(decision.name()), decision.parameters()))
                .toArray(int[][]::new);
        stream.decisions()
                .forEach(decision -> decisionIndexesByName.put(decision.name(), decisionIndexesByName.size()));
    }

    /** Returns the ids of the mutable fields that an approval of {@code decision} computes from key state. */
    static List<Integer> listFieldsFromState(DecisionDefinition decision) {
        return decision.eventUpdates().entrySet().stream()
                .filter(update ->
                        !update.getValue().listMembers(Member.Variable.STATE).isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the names of the cells of {@link #parseRow}. */
    List<String> listColumnNames() {
        return List.copyOf(names);
    }

    /** Returns the names of the cells of {@link #parseTimes}. */
    List<String> listTimeColumnNames() {
        return List.copyOf(names.subList(0, idColumn));
    }

    List<String> listRequiredNames() {
        return Stream.concat(
                        Stream.of("id", "time"),
                        stream.fields().stream()
                                .filter(FieldDefinition::required)
                                .map(FieldDefinition::name))
                .toList();
    }

    /** Returns a row with only its kind, its position, its times and whether it has a decision. */
    InputRow parseTimes(LazyCells input) {
        var row = new InputRow(input.number(), 0);
        IntFunction<@Nullable Object> cells = input.cells().get();
        readTimes(cells, row);
        if (readValue(cells, partitionColumn, FieldType.INT) instanceof Long partition
                && readValue(cells, offsetColumn, FieldType.INT) instanceof Long offset) {
            row.partition = partition;
            row.offset = offset;
        } else {
            row.partition = -1;
            row.offset = row.logTime;
        }
        return row;
    }

    InputRow parseRow(LazyCells input) {
        IntFunction<@Nullable Object> cells = input.cells().get();
        var row = new InputRow(input.number(), fieldColumns.length);
        String decision = readTimes(cells, row);
        row.eventId = readText(cells, idColumn);
        readValues(cells, fieldColumns, stream.fields(), row.fields);
        Integer decisionIndex = decisionIndexesByName.get(decision);
        if (decisionIndex != null) {
            row.decisionIndex = decisionIndex;
            row.parameters = new Object[parameterColumns[decisionIndex].length];
            readValues(
                    cells,
                    parameterColumns[decisionIndex],
                    stream.decisions().get(decisionIndex).parameters(),
                    row.parameters);
        } else if (decision != null && (row.idempotencyKey != null || !replacesGuards)) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_DECISION, "the schema has no decision '%s'".formatted(decision));
        }
        readOutcome(cells, row);
        if (decision != null && stateColumns.length > 0) {
            readState(cells, row);
        }
        return row;
    }

    /** Returns the name of the row's decision. */
    private @Nullable String readTimes(IntFunction<@Nullable Object> cells, InputRow row) {
        row.time = readValue(cells, timeColumn, FieldType.TIMESTAMP) instanceof Long time ? time : InputRow.NO_TIME;
        row.logTime = readValue(cells, logTimeColumn, FieldType.TIMESTAMP) instanceof Long time ? time : row.time;
        String decision = readName(cells, decisionColumn);
        row.hasDecision = decision != null;
        String kind = readName(cells, kindColumn);
        if (!ExportColumns.EVENT_KIND.equals(kind)) {
            row.idempotencyKey = readName(cells, idempotencyKeyColumn);
            if ((ExportColumns.DECISION_KIND.equals(kind) || row.idempotencyKey != null)
                    && (decision == null || row.idempotencyKey == null)) {
                throw EventFormat.createInputError(
                        "a decision needs %s and %s".formatted(ExportColumns.DECISION, ExportColumns.IDEMPOTENCY_KEY));
            }
        }
        return decision;
    }

    private void readOutcome(IntFunction<@Nullable Object> cells, InputRow row) {
        String outcome = readName(cells, outcomeColumn);
        String reason = readName(cells, reasonColumn);
        boolean isDeclined = ExportColumns.DECLINED.equals(outcome)
                || (readValue(cells, rejectedColumn, FieldType.BOOL) instanceof Boolean isRejected && isRejected);
        if (isDeclined && !row.hasDecision && !replacesGuards) {
            throw EventFormat.createInputError(
                    "the event was declined, but %s does not name its guard; keep that column, or set --decision"
                            .formatted(ExportColumns.DECISION));
        }
        if (outcome != null || isDeclined) {
            row.recordedReason = Objects.requireNonNullElse(reason, isDeclined ? ExportColumns.DECLINED : "");
        }
    }

    private void readState(IntFunction<@Nullable Object> cells, InputRow row) {
        String nondefaultNames = readName(cells, nondefaultStateColumn);
        row.state = new Object[stateColumns.length];
        if (nondefaultNames == null) {
            try {
                readValues(cells, stateColumns, stream.stateFields(), row.state);
            } catch (VelocityException _) {
                // The values only serve a check, and the schema may give a field another type.
            }
            return;
        }
        row.mayLackState = true;
        List<String> listedNames = List.of(nondefaultNames.split(" ", -1));
        row.newValues = new Object[fieldColumns.length];
        newValueColumns.forEach((id, column) -> row.newValues[id] =
                readValue(cells, column, stream.fields().get(id).type()));
        for (FieldDefinition field : stream.stateFields()) {
            int column = stateColumns[field.id()];
            if (listedNames.contains(field.name())) {
                row.state[field.id()] = readValue(cells, column, field.type());
            } else if (cells.apply(column) != null) {
                row.state[field.id()] = InputRow.Marker.DEFAULT;
            }
        }
    }

    private int addColumn(String name) {
        names.add(name);
        return names.size() - 1;
    }

    private int[] addColumns(String prefix, List<FieldDefinition> fields) {
        return fields.stream()
                .mapToInt(field -> addColumn(prefix + field.name()))
                .toArray();
    }

    private void readValues(
            IntFunction<@Nullable Object> cells, int[] columns, List<FieldDefinition> fields, @Nullable Object[] row) {
        for (int id = 0; id < columns.length; id++) {
            row[id] = readValue(cells, columns[id], fields.get(id).type());
        }
    }

    /** No value of these columns is empty, but a tool can write an empty string for null. */
    private @Nullable String readName(IntFunction<@Nullable Object> cells, int column) {
        String text = readText(cells, column);
        return text == null || text.isEmpty() ? null : text;
    }

    private @Nullable String readText(IntFunction<@Nullable Object> cells, int column) {
        return (String) readValue(cells, column, FieldType.STRING);
    }

    private @Nullable Object readValue(IntFunction<@Nullable Object> cells, int column, FieldType type) {
        return values.convertCell(names.get(column), cells.apply(column), type);
    }
}
