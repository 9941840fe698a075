package com.nivaro.velocity.storage.history.segment.column;

/** The flags of an encoded column. */
final class ColumnFlags {
    /** A bitmap tells which rows have a value. */
    static final int SPARSE = 1;

    /** A bitmap tells which numbers differ from their predecessor, and only those are stored. */
    static final int RUNS = 2;

    /** Each number is stored less its index. */
    static final int SEQUENCE = 4;

    /** The numbers are the lengths of byte strings, which follow. */
    static final int BYTES = 8;

    static final int ALL = SPARSE | RUNS | SEQUENCE | BYTES;

    private ColumnFlags() {}
}
