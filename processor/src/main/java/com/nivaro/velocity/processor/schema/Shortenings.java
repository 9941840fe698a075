package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import java.util.List;

/** The columns of one key that a version can give a shorter window in place. The window store determines them. */
public interface Shortenings {
    /** Compares the declarations of a key that serve with those of the next version. */
    interface Planner {
        Shortenings planShortenings(KeyDefinition served, KeyDefinition declared, AggregateHistory history);
    }

    List<AggregateHistory.Shortening> listShortenings();

    /** Returns whether a declared aggregate lacks no event that the served one of its name has. */
    boolean needsNoBackfill(AggregateDefinition aggregate);

    /** Returns whether {@code aggregate} only shortens the served one of its name. */
    boolean shortensServed(AggregateDefinition aggregate);
}
