package com.nivaro.velocity.storage.history.segment.column;

/** What a column holds, which selects the encodings that are tried. */
public enum ColumnType {
    NUMBER,
    /** Numbers that often equal their predecessor. */
    REPEATING_NUMBER,
    /** Numbers that often exceed their predecessor by one. */
    COUNTER,
    /** Byte strings, as references from {@link RowBuffer#toReference}. */
    BYTES
}
