package com.nivaro.velocity.ingest.file;

import org.jspecify.annotations.Nullable;

/** A row whose outcome has not been reported yet. Only {@link DerivedIds} uses the mutable members. */
final class ImportedRow {
    private static final String[] NO_COLUMNS = {};

    final long lineNumber;
    final int length;

    @Nullable
    String[] texts = NO_COLUMNS;

    @Nullable
    Object[] values = NO_COLUMNS;

    long fingerprint;

    /** The number in the row's derived id, or 0 while it has none. */
    int occurrence;

    ImportedRow(RowReader reader) {
        lineNumber = reader.getLineNumber();
        length = reader.getRowLength();
    }
}
