package com.nivaro.velocity.offline.input;

import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.offline.export.ExportColumns;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an import keeps all that an export says. An import stores only events. Without its outcome or its refund, a
 * charge would count and be refundable again, so one such row refuses the whole file.
 */
public final class ImportableExport {
    private static final List<String> OUTCOME_NAMES =
            List.of(ExportColumns.DECISION, ExportColumns.OUTCOME, ExportColumns.REASON, ExportColumns.IDEMPOTENCY_KEY);

    private static final String OUTCOME_ADVICE =
            ", which an import cannot keep; to copy a stream with its decisions, use `velocity backup` and `velocity restore`";

    private final ExportValues values;
    private final List<Field> droppedFields;
    private final @Nullable StreamDefinition definition;
    private final List<String> names;

    /**
     * @param droppedFields the mutable fields that the import does not read
     * @param definition that of the stream, or null if the caller may not read its defaults
     */
    public ImportableExport(List<Field> droppedFields, @Nullable StreamDefinition definition, ValueFormat format) {
        values = new ExportValues(format);
        this.droppedFields = droppedFields;
        this.definition = definition;
        names = Stream.of(
                        OUTCOME_NAMES,
                        List.of(ExportColumns.KIND, ExportColumns.REJECTED),
                        droppedFields.stream().map(Field::name).toList())
                .flatMap(List::stream)
                .toList();
    }

    /** Reads all of {@code export}, and throws {@link IllegalArgumentException} at the first row that an import would change. */
    public void requirePlainEvents(ExportCells export) throws IOException {
        export.readRows(names, List.of(), row -> {
            String problem;
            try {
                problem = findProblem(row.cells().get());
            } catch (VelocityException rejection) {
                problem = "is invalid: " + rejection.getMessage();
            }
            if (problem != null) {
                throw new IllegalArgumentException("the input is an export, and its %s %s %s. No row was imported"
                        .formatted(export.getRowNoun(), row.number(), problem));
            }
        });
    }

    private @Nullable String findProblem(IntFunction<@Nullable Object> cells) {
        if (ExportColumns.DECISION_KIND.equals(readValue(cells, ExportColumns.KIND, FieldType.STRING))) {
            return "is a decision" + OUTCOME_ADVICE;
        }
        for (String name : OUTCOME_NAMES) {
            if (readValue(cells, name, FieldType.STRING) instanceof String text && !text.isEmpty()) {
                return "has an outcome in " + name + OUTCOME_ADVICE;
            }
        }
        if (readValue(cells, ExportColumns.REJECTED, FieldType.BOOL) instanceof Boolean isRejected && isRejected) {
            return "has an outcome in " + ExportColumns.REJECTED + OUTCOME_ADVICE;
        }
        for (Field field : droppedFields) {
            Object value = readValue(cells, field.name(), field.type());
            if (value != null && !isDefault(field, value)) {
                return "has a value of the mutable field %s%s; set --mutable-values to keep it"
                        .formatted(
                                field.name(), definition == null ? ", whose default only the role read can see" : "");
            }
        }
        return null;
    }

    private boolean isDefault(Field field, Object value) {
        if (value instanceof String) {
            return value.equals(field.defaultText());
        }
        long number = value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value;
        return definition != null
                && definition.fields().stream()
                        .anyMatch(declared -> declared.name().equals(field.name())
                                && declared.hasDefault()
                                && declared.defaultNumber() == number);
    }

    private @Nullable Object readValue(IntFunction<@Nullable Object> cells, String name, FieldType type) {
        return values.convertCell(name, cells.apply(names.indexOf(name)), type);
    }
}
