package com.nivaro.velocity.processor.definition;

import java.util.Locale;

/** The {@code function} of an aggregate. The ordinal is stored, so add constants only at the end. */
public enum AggregateFunction {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    COUNT_DISTINCT,
    FIRST,
    LAST,
    /** From feature level 3. */
    STDDEV;

    /** Returns whether an event's contribution can be subtracted, which an update of a mutable field needs. */
    public boolean isInvertible() {
        return this == COUNT || this == SUM || this == AVG || this == STDDEV;
    }

    public String getSchemaName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
