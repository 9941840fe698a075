package com.nivaro.velocity.processor.aggregate;

/** The last complete {@link KeySnapshot} of one key name. All versions of its {@link ColumnStore} share one instance. */
final class CompleteSnapshot {
    /** The number of a snapshot that has no first chunk, because it began below feature level 3. */
    static final long NO_NUMBER = 0;

    long number = NO_NUMBER;

    /** The log time at which it began. While that is 0, every input is kept. */
    long startTime;

    /** Whether a restart has yet to reach its first chunk. Until then, inputs and older snapshots need not reach the records. */
    boolean isAhead;
}
