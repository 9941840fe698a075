package com.nivaro.velocity.processor.delta;

import com.nivaro.velocity.protocol.codec.MalformedDataException;

/**
 * What the deltas of a {@link DeltaRun} are. All types share one sequence of numbers per pair of partitions, so a
 * destination applies them in the order of the source's log. The deltas of one command for one destination must have
 * one type, because a batch can end after any run. Codes are stored, and all up to {@link #MAX_CODE} are taken.
 */
public enum DeltaType {
    /** The window inputs of new and corrected events. */
    EVENT(0),

    /** Any window inputs, including those that advance the backfill of a column; see {@link BackfillLossDetector}. */
    BACKFILL(1),

    /** One empty delta, the first of its source after accepted data loss. Only the second feature level has it. */
    TIMELINE_START(2),

    /** From feature level 4: each is the tombstone of an erased key, and follows the key's last delta. */
    TOMBSTONE(3);

    static final int MAX_CODE = 3;

    final int code;

    DeltaType(int code) {
        this.code = code;
    }

    static DeltaType fromCode(int code) {
        return switch (code) {
            case 0 -> EVENT;
            case 1 -> BACKFILL;
            case 2 -> TIMELINE_START;
            case 3 -> TOMBSTONE;
            default -> throw new MalformedDataException("unknown delta type=%s".formatted(code));
        };
    }
}
