package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import org.jspecify.annotations.Nullable;

/** An event or a decision as a file gives it. A value is a string, a long, a boolean or null. */
final class InputRow {
    static final long NO_TIME = -1;

    /** The line of a text file, or the number of a row of Parquet. */
    final long number;

    /** By field id. A decision has only those of its key. */
    final @Nullable Object[] fields;

    /** Null for an event. */
    @Nullable
    String idempotencyKey;

    @Nullable
    String eventId;

    long time = NO_TIME;
    long logTime = NO_TIME;

    /** The guard of an event, or the decision; or {@link StreamDefinition#NO_DECISION}. */
    int decisionIndex = StreamDefinition.NO_DECISION;

    /** By parameter id. It can be shorter than their list. */
    @Nullable
    Object[] parameters = {};

    /** Empty for an approval, and null if the file has no outcome. */
    @Nullable
    String recordedReason;

    InputRow(long number, int fieldCount) {
        this.number = number;
        fields = new Object[fieldCount];
    }
}
