package com.nivaro.velocity.processor.schema;

/**
 * What the cluster permits in the next version of its schema.
 *
 * @param namesDecisionIds whether the guarded appends of new streams get decision ids from the stream's name
 * @param limitsKeyValues whether a new secondary key may refuse events. After a restore or a loss of metadata it may not, because a
 *     lost version can have added its fields earlier, and acknowledged any value
 */
public record SuccessorRules(boolean namesDecisionIds, boolean limitsKeyValues) {
    public static final SuccessorRules DEFAULTS = new SuccessorRules(true, true);
}
