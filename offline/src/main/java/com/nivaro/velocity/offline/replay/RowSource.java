package com.nivaro.velocity.offline.replay;

import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads a file on one thread, and leaves as much as it can to the threads that get its rows. */
public abstract sealed class RowSource permits ImportableFile, ExportFile, SortedRows {
    /** A row that may not be parsed yet, with about the size of its strings. */
    record LazyRow(long number, int byteCount, Supplier<InputRow> parser) {}

    /** Passes the rows in their order. The parser of an invalid one throws {@link VelocityException}. */
    abstract void readRows(Consumer<LazyRow> consumer) throws IOException;

    /** Returns {@code line} or {@code row}. */
    abstract String getRowNoun();
}
