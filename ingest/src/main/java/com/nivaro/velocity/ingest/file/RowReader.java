package com.nivaro.velocity.ingest.file;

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

    /** Fills the columns of {@code row}, or throws {@code VelocityException} if the current row is invalid. */
    void readRow(@Nullable String[] row);
}
