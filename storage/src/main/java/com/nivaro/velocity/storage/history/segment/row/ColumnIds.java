package com.nivaro.velocity.storage.history.segment.row;

import com.nivaro.velocity.storage.history.segment.column.ColumnType;

/** The ids of the columns of a row, which are stored. {@code docs/internals/history-format.md} describes them. */
final class ColumnIds {
    /** The {@code var} that starts the key: the stream times 16, plus the kind. */
    static final int KEY_HEADER = 0;

    /** The first byte of the value: an event's flags, or a version. */
    static final int FLAGS = 1;

    static final int TIME = 2;
    static final int EPOCH = 3;
    static final int OFFSET = 4;
    static final int LOG_TIME = 5;

    /** The log time less the event time, which replaces {@link #TIME} if the record has both. */
    static final int TIME_LAG = 6;

    /** The conflict time less the event time. */
    static final int CONFLICT_DELAY = 7;

    /** Only in the first version of an event: the distance to the key's previous block plus 1, or 0 if there is none. */
    static final int LINK = 8;

    /** The end of a value that has no columns of its own. */
    static final int REMAINDER = 9;

    static final int FEED_INDEX = 10;
    static final int FEED_FORM = 11;
    static final int OUTCOME_VERSION = 12;
    static final int OUTCOME_FLAGS = 13;
    static final int OUTCOME_TIME = 14;
    static final int STREAM = 15;
    static final int DECISION = 16;

    /** Only if the decision id is not the hash that a reader computes. */
    static final int DECISION_ID = 17;

    /** A record of an unknown form has only these two columns. */
    static final int RAW_KEY = 18;

    static final int RAW_VALUE = 19;

    /** Marks an expired event that has only the columns from which a start restores windows. */
    static final int REDACTED = 20;

    static final int SCALAR_COUNT = 32;

    /** A text has one column for each {@link TextPart}, from its id up. */
    static final int TEXT_PART_BITS = 4;

    /** The first text of the key. */
    static final int ID = 32;

    static final int PRIMARY_KEY = 48;
    static final int DECIDED_EVENT_ID = 64;
    static final int REASON = 80;

    /** A section holds one {@code fields}. The id of a field is that of its section plus 16 times its header. */
    static final int SECTION_BITS = 20;

    static final int FIELDS = 1 << SECTION_BITS;
    static final int MUTABLE_FIELDS = 2 << SECTION_BITS;
    static final int SENT_PARAMETERS = 3 << SECTION_BITS;
    static final int USED_PARAMETERS = 4 << SECTION_BITS;
    static final int MUTABLE_VALUES = 5 << SECTION_BITS;
    static final int STATE_VALUES = 6 << SECTION_BITS;
    static final int SECTION_COUNT = 7;

    private ColumnIds() {}

    /** Returns whether the column has ordinals of a dictionary. The header of a string field is odd. */
    static boolean isOrdinal(int id) {
        boolean isText = id >= FIELDS ? (id >>> TEXT_PART_BITS & 1) == 1 : id >= SCALAR_COUNT;
        return isText && (id & ((1 << TEXT_PART_BITS) - 1)) == TextPart.ORDINAL;
    }

    static ColumnType getScalarType(int id) {
        return switch (id) {
            case OFFSET, FEED_INDEX -> ColumnType.COUNTER;
            case FLAGS, LOG_TIME, OUTCOME_TIME -> ColumnType.REPEATING_NUMBER;
            case REMAINDER, DECISION_ID, RAW_KEY, RAW_VALUE -> ColumnType.BYTES;
            default -> ColumnType.NUMBER;
        };
    }
}
