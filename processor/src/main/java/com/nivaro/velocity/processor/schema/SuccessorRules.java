package com.nivaro.velocity.processor.schema;

/**
 * What the cluster permits in the next version of its schema.
 *
 * @param isSecondLevel whether the revision may have a format that release 0.2.0 cannot read
 * @param namesDecisionIds whether the guarded appends of new streams get decision ids from the stream's name
 * @param limitsKeyValues whether a new secondary key may refuse events. After a restore or a loss of metadata it may not, because a
 *     lost version can have added its fields earlier, and acknowledged any value
 */
public record SuccessorRules(boolean isSecondLevel, boolean namesDecisionIds, boolean limitsKeyValues) {
    public static final SuccessorRules FIRST_LEVEL = new SuccessorRules(false, false, true);
    public static final SuccessorRules SECOND_LEVEL = new SuccessorRules(true, true, true);
}
