package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.offline.export.ExportColumns;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns of {@link ExportColumns} by name, and converts their cells to the types of a schema, which need not be the
 * export's. It ignores other columns. Immutable.
 */
final class ExportRowParser {
    /** Returns a string, a long, a boolean or null for a column index. */
    interface Cells {
        @Nullable
        Object getCell(int column);
    }

    private final StreamDefinition stream;
    private final List<String> names;
    private final int kindColumn;
    private final int idColumn;
    private final int timeColumn;
    private final int logTimeColumn;
    private final int decisionColumn;
    private final int outcomeColumn;
    private final int reasonColumn;
    private final int idempotencyKeyColumn;
    private final int[] fieldColumns;
    private final int[][] parameterColumns;
    private final Map<String, Integer> decisionIndexesByName = new HashMap<>();
    private final boolean replacesGuards;

    /** With {@code replacesGuards}, an event may name a decision that {@code stream} lacks. */
    ExportRowParser(StreamDefinition stream, List<String> names, boolean replacesGuards) {
        this.stream = stream;
        this.names = names;
        this.replacesGuards = replacesGuards;
        kindColumn = names.indexOf(ExportColumns.KIND);
        idColumn = names.indexOf("id");
        timeColumn = names.indexOf("time");
        logTimeColumn = names.indexOf(ExportColumns.LOG_TIME);
        decisionColumn = names.indexOf(ExportColumns.DECISION);
        outcomeColumn = names.indexOf(ExportColumns.OUTCOME);
        reasonColumn = names.indexOf(ExportColumns.REASON);
        idempotencyKeyColumn = names.indexOf(ExportColumns.IDEMPOTENCY_KEY);
        fieldColumns = findColumns("", stream.fields());
        parameterColumns = stream.decisions().stream()
                .map(decision ->
                        findColumns(ExportColumns.formatParameterPrefix(decision.name()), decision.parameters()))
                .toArray(int[][]::new);
        stream.decisions()
                .forEach(decision -> decisionIndexesByName.put(decision.name(), decisionIndexesByName.size()));
        List<String> missingNames = Stream.concat(
                        Stream.of("id", "time"),
                        stream.fields().stream()
                                .filter(FieldDefinition::required)
                                .map(FieldDefinition::name))
                .filter(name -> !names.contains(name))
                .toList();
        if (!missingNames.isEmpty()) {
            throw new IllegalArgumentException("the input lacks the columns " + missingNames);
        }
    }

    /** Returns the names of all columns that a replay of {@code stream} reads. */
    static List<String> listColumnNames(StreamDefinition stream) {
        List<String> names = new ArrayList<>(List.of(
                ExportColumns.KIND,
                "id",
                "time",
                ExportColumns.LOG_TIME,
                ExportColumns.DECISION,
                ExportColumns.OUTCOME,
                ExportColumns.REASON,
                ExportColumns.IDEMPOTENCY_KEY));
        stream.fields().forEach(field -> names.add(field.name()));
        for (DecisionDefinition decision : stream.decisions()) {
            decision.parameters()
                    .forEach(field -> names.add(ExportColumns.formatParameterPrefix(decision.name()) + field.name()));
        }
        return names;
    }

    InputRow parseRow(long number, Cells cells) {
        var row = new InputRow(number, fieldColumns.length);
        row.eventId = readText(cells, idColumn);
        row.time = readValue(cells, timeColumn, FieldType.TIMESTAMP) instanceof Long time ? time : InputRow.NO_TIME;
        row.logTime =
                readValue(cells, logTimeColumn, FieldType.TIMESTAMP) instanceof Long time ? time : InputRow.NO_TIME;
        readValues(cells, fieldColumns, stream.fields(), row.fields);
        String decision = readText(cells, decisionColumn);
        boolean isDecision = ExportColumns.DECISION_KIND.equals(readText(cells, kindColumn));
        if (isDecision) {
            row.idempotencyKey = readText(cells, idempotencyKeyColumn);
            if (decision == null || row.idempotencyKey == null) {
                throw EventFormat.createInputError(
                        "a decision needs %s and %s".formatted(ExportColumns.DECISION, ExportColumns.IDEMPOTENCY_KEY));
            }
        }
        Integer decisionIndex = decisionIndexesByName.get(decision);
        if (decisionIndex != null) {
            row.decisionIndex = decisionIndex;
            row.parameters = new Object[parameterColumns[decisionIndex].length];
            readValues(
                    cells,
                    parameterColumns[decisionIndex],
                    stream.decisions().get(decisionIndex).parameters(),
                    row.parameters);
        } else if (decision != null && (isDecision || !replacesGuards)) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_DECISION, "the schema has no decision '%s'".formatted(decision));
        }
        if (readText(cells, outcomeColumn) != null) {
            row.recordedReason = Objects.requireNonNullElse(readText(cells, reasonColumn), "");
        }
        return row;
    }

    private int[] findColumns(String prefix, List<FieldDefinition> fields) {
        return fields.stream()
                .mapToInt(field -> names.indexOf(prefix + field.name()))
                .toArray();
    }

    private void readValues(Cells cells, int[] columns, List<FieldDefinition> fields, @Nullable Object[] values) {
        for (int id = 0; id < columns.length; id++) {
            values[id] = readValue(cells, columns[id], fields.get(id).type());
        }
    }

    private @Nullable String readText(Cells cells, int column) {
        return (String) readValue(cells, column, FieldType.STRING);
    }

    private @Nullable Object readValue(Cells cells, int column, FieldType type) {
        Object cell = column < 0 ? null : cells.getCell(column);
        Object value = switch (cell) {
            case null -> null;
            case String text -> parseText(text, type);
            case Boolean _ -> type == FieldType.BOOL ? cell : null;
            case Long _ -> (type == FieldType.INT || type == FieldType.TIMESTAMP) ? cell : null;
            default -> null;
        };
        if (value == null && cell != null) {
            throw EventFormat.createInputError("%s must have type %s"
                    .formatted(names.get(column), type.name().toLowerCase(Locale.ROOT)));
        }
        return value;
    }

    /** Returns null if {@code text} is not of {@code type}. */
    private static @Nullable Object parseText(String text, FieldType type) {
        try {
            return switch (type) {
                case STRING -> text;
                case INT -> Long.valueOf(text);
                case TIMESTAMP -> Long.valueOf(Instant.parse(text).toEpochMilli());
                case BOOL ->
                    (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) ? Boolean.valueOf(text) : null;
            };
        } catch (NumberFormatException | DateTimeException | ArithmeticException _) {
            return null;
        }
    }
}
