package com.nivaro.velocity.storage.history.segment.row;

/** The parts of the record that is being parsed. Its offsets are in the data of its batch. */
final class ParsedRecord {
    int keyOffset;
    int idOffset;

    /** The primary key of an event is from here to {@link #valueOffset}. */
    int idEnd;

    int valueOffset;
    int valueEnd;
    int outcomeOffset;
    int outcomeEnd;
    int streamId;

    /** The stream whose feed record can join this row, or a negative number. */
    int feedStreamId;

    /** The size of the flags, time, epoch and offset, or 0 if the value lacks them. */
    int headerLength;

    int flags;
    long time;
    long epoch;
    long offset;
}
