package com.nivaro.velocity.offline.input;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.ingest.file.TypedTable;
import com.nivaro.velocity.protocol.SchemaDescriptor.Field;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the cells of an export to the types of fields. What an export writes is taken as it is. Other forms, which a tool has given
 * it since, follow the rules of an import. Immutable.
 */
public final class ExportValues {
    /** A data frame saves the integers of a column with nulls so. A double has all of 15 digits. */
    private static final Pattern WHOLE_DECIMAL = Pattern.compile("(-?[0-9]{1,15})\\.0+");

    private final ValueFormat format;

    public ExportValues(ValueFormat format) {
        this.format = format.withVerbatimStrings();
    }

    /** Returns a string, a long, a boolean or null, or throws {@code VelocityException}. */
    public @Nullable Object convertCell(String name, @Nullable Object cell, FieldType type) {
        return switch (cell) {
            case null -> null;
            case Boolean _ when type == FieldType.BOOL -> cell;
            case Long _
            when type == FieldType.INT
                    || (type == FieldType.TIMESTAMP && format.times().epochUnit() == null) -> cell;
            case Instant time when type == FieldType.TIMESTAMP -> Long.valueOf(time.toEpochMilli());
            case String text -> parseText(name, text, type);
            case Double number when number.isNaN() -> null;
            default -> {
                if (type == FieldType.STRING || TypedTable.mayLackDigits(cell)) {
                    throw EventFormat.createInputError(
                            "%s must have type %s".formatted(name, type.name().toLowerCase(Locale.ROOT)));
                }
                yield parseText(name, TypedTable.formatCell(cell), type);
            }
        };
    }

    private @Nullable Object parseText(String name, String text, FieldType type) {
        if (type != FieldType.STRING && text.endsWith("0") && text.indexOf('.') > 0) {
            Matcher whole = WHOLE_DECIMAL.matcher(text);
            if (whole.matches()) {
                return convertCell(name, Long.valueOf(whole.group(1)), type);
            }
        }
        if (type == FieldType.TIMESTAMP && (text.startsWith("+") || text.startsWith("-")) && text.endsWith("Z")) {
            try {
                // A year outside 0 to 9999, which an import does not read.
                return Instant.parse(text).toEpochMilli();
            } catch (DateTimeException | ArithmeticException _) {
                throw EventFormat.createInputError(name + " must have type timestamp");
            }
        }
        return format.parseValue(new Field(name, type, false, false), text, false, false);
    }
}
