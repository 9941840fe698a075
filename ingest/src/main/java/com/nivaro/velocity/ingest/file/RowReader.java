package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.ingest.EventFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A cursor over the rows of a file. */
interface RowReader {
    /** The limit of a row's length in characters, which bounds the memory of a reader. */
    int MAX_ROW_LENGTH = 1 << 20;

    /** Moves to the next row that is not blank, and returns false at the end. Throws if no further row can be read. */
    boolean advanceRow() throws IOException;

    /** Returns the line on which the current row starts, counted from 1. */
    long getLineNumber();

    int getRowLength();

    /** Returns the current row's values, also if it is malformed. */
    String getRowText();

    /** Returns false if no row of the file can have a time. */
    boolean canReadTime();

    /** Reads the columns of {@code format} from now on. */
    void bindColumns(EventFormat format);

    /** Returns whether the text of {@code column} in the last {@link #readRow} has no type, so that a word can stand for null. */
    default boolean isCell(int column) {
        return false;
    }

    /** Returns the text of each column, or throws {@code VelocityException} if the current row is invalid. */
    @Nullable
    String[] readRow();
}
