package com.nivaro.velocity.ingest;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a row of text values to an event of one stream. A row has the columns {@code id} and {@code time}, followed
 * by the fields that an append can set; null means absent.
 *
 * <p>No error contains a value, because a shifted column can put a sensitive value anywhere.
 */
public final class EventFormat {
    public static final int ID_COLUMN = 0;
    public static final int TIME_COLUMN = 1;
    public static final long NO_TIME = -1;

    private static final int FIRST_FIELD_COLUMN = 2;
    private static final Pattern FORMATTED_NUMBER = Pattern.compile(".*[0-9][.,' \\u00a0\\u202f][0-9].*");

    private final String streamName;
    private final Field[] fields;
    private final List<String> columnNames;
    private final TimeFormat timeFormat;
    private final @Nullable String decision;

    /** {@code decision} guards every event, unless it is null. */
    public EventFormat(SchemaDescriptor schema, String streamName, TimeFormat timeFormat, @Nullable String decision) {
        List<String> streamNames =
                schema.streams().stream().map(SchemaDescriptor.Stream::name).toList();
        if (!streamNames.contains(streamName)) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_STREAM,
                    "unknown stream '%s'; the schema has %s".formatted(streamName, streamNames));
        }
        this.streamName = streamName;
        this.timeFormat = timeFormat;
        this.decision = decision;
        fields = schema.streams().get(streamNames.indexOf(streamName)).fields().stream()
                .filter(field -> !field.mutable())
                .toArray(Field[]::new);
        columnNames = Stream.concat(Stream.of("id", "time"), Stream.of(fields).map(Field::name))
                .toList();
    }

    /** Returns the error that rejects one row or record. */
    public static VelocityException createInputError(String message) {
        return new VelocityException(ErrorCode.INVALID_INPUT, message);
    }

    public String getStreamName() {
        return streamName;
    }

    public List<String> getColumnNames() {
        return columnNames;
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

    public boolean isRequired(int column) {
        return column == ID_COLUMN || (column >= FIRST_FIELD_COLUMN && fields[column - FIRST_FIELD_COLUMN].required());
    }

    public @Nullable String[] createRow() {
        return new String[columnNames.size()];
    }

    /** Uses {@code defaultTimeMillis}, unless it is {@link #NO_TIME}, for a row without a time. */
    public Event createEvent(@Nullable String[] row, long defaultTimeMillis) {
        String id = row[ID_COLUMN];
        if (id == null) {
            throw createInputError("id is required");
        }
        Event event = Event.withId(id);
        String time = row[TIME_COLUMN];
        if (time != null) {
            event = event.withTime(timeFormat.parseMillis("time", time));
        } else if (defaultTimeMillis >= 0) {
            event = event.withTime(defaultTimeMillis);
        }
        for (int index = 0; index < fields.length; index++) {
            String text = row[FIRST_FIELD_COLUMN + index];
            if (text != null) {
                String name = fields[index].name();
                event = switch (fields[index].type()) {
                    case STRING -> event.with(name, text);
                    case INT -> event.with(name, parseInteger(name, text));
                    case BOOL -> event.with(name, parseBoolean(name, text));
                    case TIMESTAMP -> event.with(name, timeFormat.parseMillis(name, text));
                };
            }
        }
        return decision == null ? event : event.withDecision(decision);
    }

    private static long parseInteger(String name, String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw createInputError(
                    FORMATTED_NUMBER.matcher(text).matches()
                            ? name
                                    + " has a decimal or thousands separator, but its type is int; write only digits, in minor units (2500 for 25.00)"
                            : name + " must be a 64-bit integer, without a unit or a currency symbol");
        }
    }

    private static boolean parseBoolean(String name, String text) {
        if (text.equalsIgnoreCase("true") || text.equals("1")) {
            return true;
        }
        if (text.equalsIgnoreCase("false") || text.equals("0")) {
            return false;
        }
        throw createInputError(name + " must be true, false, 1 or 0");
    }
}
