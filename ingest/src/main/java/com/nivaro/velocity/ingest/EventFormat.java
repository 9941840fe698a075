package com.nivaro.velocity.ingest;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.RecordedOutcome;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a row of text values to an event of one stream, under one version of the schema. A row has the columns
 * {@code id} and {@code time}, followed by the fields that an append can set; null means absent.
 *
 * <p>No error contains a value, because a shifted column can put a sensitive value anywhere.
 */
public final class EventFormat {
    public static final int ID_COLUMN = 0;
    public static final int TIME_COLUMN = 1;

    private static final int FIRST_FIELD_COLUMN = 2;

    /** The first of two optional last columns. It holds {@link #APPROVED}, or the reason of a decline. */
    private static final Field OUTCOME_FIELD = new Field("recorded_outcome", FieldType.STRING, true, false);

    private static final Field DECISION_ID_FIELD = new Field("decision_id", FieldType.STRING, true, false);

    private static final String APPROVED = "approved";

    private final SchemaDescriptor schema;
    private final SchemaDescriptor.Stream stream;
    private final Field[] columns;
    private final boolean[] isKey;
    private final List<String> columnNames;
    private final ValueFormat valueFormat;
    private final @Nullable String decision;
    private final List<String> candidateGuards;
    private final boolean rejectsLateEvents;
    private final boolean hasRecordedOutcomes;
    private final boolean hasMutableValues;

    /** {@code decision} guards every event, unless it is null. */
    public EventFormat(SchemaDescriptor schema, String streamName, ValueFormat valueFormat, @Nullable String decision) {
        this(schema, streamName, valueFormat, decision, false);
    }

    public EventFormat(
            SchemaDescriptor schema,
            String streamName,
            ValueFormat valueFormat,
            @Nullable String decision,
            boolean rejectsLateEvents) {
        this(schema, streamName, valueFormat, decision, rejectsLateEvents, false, false);
    }

    private EventFormat(
            SchemaDescriptor schema,
            String streamName,
            ValueFormat valueFormat,
            @Nullable String decision,
            boolean rejectsLateEvents,
            boolean hasRecordedOutcomes,
            boolean hasMutableValues) {
        this.hasMutableValues = hasMutableValues;
        this.hasRecordedOutcomes = hasRecordedOutcomes;
        this.rejectsLateEvents = rejectsLateEvents;
        this.valueFormat = valueFormat;
        this.decision = decision;
        this.schema = schema;
        stream = getStream(schema, streamName);
        columns = Stream.concat(
                        Stream.of(
                                new Field("id", FieldType.STRING, true, false),
                                new Field("time", FieldType.TIMESTAMP, false, false)),
                        Stream.concat(
                                stream.fields().stream().filter(field -> hasMutableValues || !field.mutable()),
                                Stream.of(OUTCOME_FIELD, DECISION_ID_FIELD).filter(_ -> hasRecordedOutcomes)))
                .toArray(Field[]::new);
        columnNames = Stream.of(columns).map(Field::name).toList();
        candidateGuards = stream.decisions().stream()
                .filter(each -> decision == null && each.parameters().stream().noneMatch(Field::required))
                .map(SchemaDescriptor.Decision::name)
                .toList();
        isKey = new boolean[columns.length];
        for (int column = 0; column < columns.length; column++) {
            isKey[column] = column == ID_COLUMN || isKeyField(stream, columns[column]);
        }
        for (String name : valueFormat.integers().decimalsByName().keySet()) {
            if (columns[getColumn("--decimals", name)].type() != FieldType.INT) {
                throw new IllegalArgumentException("--decimals names '%s', whose type is not int".formatted(name));
            }
        }
    }

    public static SchemaDescriptor.Stream getStream(SchemaDescriptor schema, String streamName) {
        List<String> streamNames =
                schema.streams().stream().map(SchemaDescriptor.Stream::name).toList();
        if (!streamNames.contains(streamName)) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_STREAM,
                    "unknown stream '%s'; the schema has %s".formatted(streamName, streamNames));
        }
        return schema.streams().get(streamNames.indexOf(streamName));
    }

    /** A key that was added on existing fields does not count, because it refuses no event. */
    public static boolean isKeyField(SchemaDescriptor.Stream stream, Field field) {
        return stream.keys().stream()
                .anyMatch(key -> key.limitsValues()
                        && key.fieldIds().contains(stream.fields().indexOf(field)));
    }

    /** Returns the error that rejects one row or record. */
    public static VelocityException createInputError(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }

    /** Returns the format for {@code newSchema}, which is this one if that is not newer. */
    public EventFormat withSchema(SchemaDescriptor newSchema) {
        return newSchema.getWireVersion() <= schema.getWireVersion()
                ? this
                : new EventFormat(
                        newSchema,
                        stream.name(),
                        valueFormat,
                        decision,
                        rejectsLateEvents,
                        hasRecordedOutcomes,
                        hasMutableValues);
    }

    /** Returns a format whose rows also have the recorded outcome of the decision, which then checks no condition. */
    public EventFormat withRecordedOutcomes() {
        if (decision == null) {
            throw new IllegalArgumentException("--recorded-outcomes needs --decision");
        }
        for (Field field : List.of(OUTCOME_FIELD, DECISION_ID_FIELD)) {
            if (columnNames.contains(field.name())) {
                throw new IllegalArgumentException(
                        "--recorded-outcomes needs the column name '%s', which is a field of stream %s"
                                .formatted(field.name(), stream.name()));
            }
        }
        return new EventFormat(schema, stream.name(), valueFormat, decision, rejectsLateEvents, true, hasMutableValues);
    }

    /** Returns a format whose rows may also have the mutable fields. */
    public EventFormat withMutableValues() {
        return new EventFormat(
                schema, stream.name(), valueFormat, decision, rejectsLateEvents, hasRecordedOutcomes, true);
    }

    public long getSchemaVersion() {
        return schema.version();
    }

    public String describeSchema() {
        return "schema version %s has the columns %s".formatted(schema.version(), columnNames);
    }

    /** Returns whether an event that is too late for the decision is rejected, instead of stopping the command. */
    public boolean rejectsLateEvents() {
        return rejectsLateEvents;
    }

    /** Returns the decisions that an earlier run can have named in {@code --decision}, or none if this run names one. */
    List<String> getCandidateGuards() {
        return candidateGuards;
    }

    public String getStreamName() {
        return stream.name();
    }

    public List<String> getColumnNames() {
        return columnNames;
    }

    /** Returns the names of the stream's mutable fields, whether or not they are columns. */
    public List<String> listMutableNames() {
        return stream.fields().stream().filter(Field::mutable).map(Field::name).toList();
    }

    /** Returns the index of the column that {@code option} names, or throws {@link IllegalArgumentException}. */
    public int getColumn(String option, String name) {
        int column = columnNames.indexOf(name);
        if (column < 0) {
            throw new IllegalArgumentException(
                    "%s names '%s'; expected one of %s".formatted(option, name, columnNames));
        }
        return column;
    }

    public int getPrimaryKeyColumn() {
        return columnNames.lastIndexOf(
                stream.fields().get(stream.keys().getFirst().fieldId()).name());
    }

    public Field getField(int column) {
        return columns[column];
    }

    /** Returns whether a JSON number in {@code column} must be an integer, because its digits become a string. */
    public boolean needsExactDigits(int column) {
        return columns[column].type() == FieldType.STRING
                && !valueFormat.strings().isVerbatim();
    }

    /** Returns whether a point in {@code column} is read as a thousands separator. */
    public boolean hasDecimalComma(int column) {
        return valueFormat.integers().decimalSeparator() == ','
                && valueFormat.integers().decimalsByName().containsKey(columns[column].name());
    }

    /** Returns whether the spaces around a value of {@code column} are part of it. */
    public boolean keepsSpaces(int column) {
        return isVerbatim(column) && !valueFormat.strings().trims();
    }

    /** Returns whether {@code column} is a string that is taken as it is written. */
    public boolean isVerbatim(int column) {
        return columns[column].type() == FieldType.STRING
                && valueFormat.strings().isVerbatim();
    }

    public @Nullable String[] createRow() {
        return new String[columns.length];
    }

    /** Returns a string, a long, a boolean or null for each column. {@code isCsv} tells where {@code row} is from. */
    public @Nullable Object[] parseRow(@Nullable String[] row, boolean isCsv) {
        return parseRow(row, _ -> isCsv);
    }

    /** {@code isCell} tells for each column whether its text is from a CSV cell, which has no type. */
    public @Nullable Object[] parseRow(@Nullable String[] row, IntPredicate isCell) {
        @Nullable Object[] values = new Object[row.length];
        for (int column = 0; column < row.length; column++) {
            String text = row[column];
            if (text != null) {
                values[column] = parseColumn(column, text, isCell.test(column));
            }
        }
        return values;
    }

    /** Returns one element of the result of {@link #parseRow}. */
    public @Nullable Object parseColumn(int column, String text, boolean isCsv) {
        Object value = column == TIME_COLUMN
                ? (Object) valueFormat.times().parseEventTime(text)
                : valueFormat.parseValue(columns[column], text, isKey[column], isCsv);
        if (value == null && columns[column].required()) {
            throw createInputError(columns[column].name() + " is required, but is empty or one of the --null-values");
        }
        return value;
    }

    public Event createEvent(@Nullable Object[] values) {
        if (!(values[ID_COLUMN] instanceof String id)) {
            throw createInputError("id is required");
        }
        Event event =
                values[TIME_COLUMN] instanceof Long time ? Event.withId(id).withTime(time) : Event.withId(id);
        int endColumn = values.length - (hasRecordedOutcomes ? 2 : 0);
        for (int column = FIRST_FIELD_COLUMN; column < endColumn; column++) {
            event = addValue(event, columns[column].name(), values[column]);
        }
        event = hasMutableValues ? event.withMutableValues() : event;
        if (decision == null) {
            return event;
        }
        event = event.withDecision(decision);
        if (!hasRecordedOutcomes) {
            return event;
        }
        if (!(values[endColumn] instanceof String outcome)) {
            throw createInputError(OUTCOME_FIELD.name() + " is required");
        }
        UUID decisionId = RecordedOutcome.parseDecisionId(values[endColumn + 1] instanceof String text ? text : "");
        return outcome.equals(APPROVED)
                ? event.withRecordedApproval(decisionId)
                : event.withRecordedDecline(outcome, decisionId);
    }

    /** {@code value} is a result of {@link ValueFormat#parseValue}. */
    public static Event addValue(Event event, String name, @Nullable Object value) {
        return switch (value) {
            case null -> event;
            case Long number -> event.with(name, number);
            case Boolean flag -> event.with(name, flag);
            default -> event.with(name, value.toString());
        };
    }

    /** Returns the name of an {@code int} field whose value in {@code row} needs {@code --decimals}, or null. */
    public @Nullable String findFieldInMajorUnits(@Nullable String[] row) {
        for (int column = FIRST_FIELD_COLUMN; column < columns.length; column++) {
            String text = row[column];
            if (text != null
                    && columns[column].type() == FieldType.INT
                    && valueFormat.integers().lacksDecimalsOption(columns[column].name(), text)) {
                return columns[column].name();
            }
        }
        return null;
    }

    /**
     * Throws {@link IllegalArgumentException} if more than a stray value of an {@code int} column has decimals. The
     * others are then in major units too, and would be stored as minor units.
     */
    public void requireMinorUnits(List<@Nullable String[]> sampleRows) {
        for (int column = FIRST_FIELD_COLUMN; column < columns.length; column++) {
            String name = columns[column].name();
            int valueCount = 0;
            int decimalCount = 0;
            for (@Nullable String[] row : sampleRows) {
                String text = row[column];
                if (text != null && columns[column].type() == FieldType.INT) {
                    valueCount++;
                    decimalCount += valueFormat.integers().lacksDecimalsOption(name, text) ? 1 : 0;
                }
            }
            if (2 * decimalCount > valueCount || (decimalCount > 1 && 50 * decimalCount >= valueCount)) {
                throw new IllegalArgumentException("in %s of the first %s values, %s"
                        .formatted(decimalCount, valueCount, IntegerFormat.describeDecimalsOption(name)));
            }
        }
    }
}
