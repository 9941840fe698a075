package com.nivaro.velocity.processor.schema;

import org.jspecify.annotations.Nullable;

/**
 * What the cluster permits in the next version of its schema.
 *
 * @param namesDecisionIds whether the guarded appends of new streams get decision ids from the stream's name
 * @param limitsKeyValues whether a new secondary key may refuse events. After a restore or a loss of metadata it may not, because a
 *     lost version can have added its fields earlier, and acknowledged any value
 * @param shorteningPlanner null unless a column may get a shorter window in place, which release 0.4.0 cannot read
 */
public record SuccessorRules(
        boolean namesDecisionIds, boolean limitsKeyValues, Shortenings.@Nullable Planner shorteningPlanner) {
    public static final SuccessorRules DEFAULTS = new SuccessorRules(true, true);

    public SuccessorRules(boolean namesDecisionIds, boolean limitsKeyValues) {
        this(namesDecisionIds, limitsKeyValues, null);
    }

    public SuccessorRules withShortenings(Shortenings.Planner planner) {
        return new SuccessorRules(namesDecisionIds, limitsKeyValues, planner);
    }
}
