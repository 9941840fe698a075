package com.nivaro.velocity.protocol;

import java.util.Locale;

/** A harmful effect of a schema change. The change has it only if the operator allows it by name. Ordinals are sent. */
public enum SchemaRisk {
    /** An aggregate would never be complete, or a version would stay pending for ever. */
    INCOMPLETE_AGGREGATES,
    /** The state of an aggregate would be freed, and the stream's retention keeps a backfill from restoring it. */
    AGGREGATE_LOSS,
    /** The version serves at once instead of being pending, so decisions are refused until its aggregates are complete. */
    REFUSALS,
    /** The new aggregates would exceed the memory budget, at which nodes refuse writes. Only the command estimates it. */
    MEMORY_SHORTAGE,

    /** If a restore has lost a stream that is added, its repeated guarded appends may get other decision ids. */
    NEW_DECISION_IDS,
    /** A stream gets a retention, or a shorter one, which deletes its older events and their outcomes for good. */
    EVENT_LOSS;

    /** Returns the option of {@code velocity schema apply} that allows the effect. */
    public String getOptionName() {
        return "--allow-" + name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
