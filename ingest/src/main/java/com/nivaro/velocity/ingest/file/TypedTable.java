package com.nivaro.velocity.ingest.file;

import java.io.Closeable;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A file whose columns have types, such as Parquet. A cell is null, a {@code String}, {@code Boolean}, {@code Long}, {@code
 * BigDecimal}, {@code Float}, {@code Double}, {@code Instant}, {@code LocalDateTime} or {@code LocalDate}.
 */
public interface TypedTable {
    /** Reads some columns, from the first row on. */
    interface Cursor extends Closeable {
        /** Returns the cells of the next row by selected column, or null at the end. They stay valid, also for other threads. */
        @Nullable
        IntFunction<@Nullable Object> readRow() throws IOException;

        /** Returns about the size of the last row's strings. */
        int getRowLength();
    }

    /** A member of a struct is named by its path, with dots. */
    List<String> getColumnNames();

    /** Returns whether the column is a struct, a list or a map, or a member of one. */
    boolean isNested(int column);

    /** Throws {@link IllegalArgumentException} if one of {@code columns} has a type that no field can have. */
    Cursor openCursor(int[] columns) throws IOException;

    /** Returns the text that a CSV file would have for {@code cell}. */
    static String formatCell(Object cell) {
        return switch (cell) {
            case BigDecimal number -> number.toPlainString();
            case Number number
            when !(number instanceof Long) && Double.isFinite(number.doubleValue()) ->
                new BigDecimal(number.toString()).toPlainString();
            default -> cell.toString();
        };
    }

    /** Returns whether {@code cell} is a floating-point number beyond the range in which its type has every integer. */
    static boolean mayLackDigits(Object cell) {
        return (cell instanceof Float single && Math.abs(single) >= 0x1p24)
                || (cell instanceof Double number && Math.abs(number) >= 0x1p53);
    }
}
