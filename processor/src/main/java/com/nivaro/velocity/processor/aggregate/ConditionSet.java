package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.aggregate.Column.Condition;
import com.nivaro.velocity.processor.definition.EventFilter;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.MemberTest;
import com.nivaro.velocity.processor.format.FieldValues;
import java.util.ArrayList;
import java.util.List;

/** The conditions of a key's columns, each with the bit of its index. Those that test numeric fields or the outcome need no evaluator. */
final class ConditionSet {
    private record FieldTest(int fieldId, MemberTest test, long bit) {}

    private record OtherCondition(Condition condition, long bit) {}

    private final int count;
    private final FieldTest[] fieldTests;
    private final OtherCondition[] otherConditions;
    private long bitsFailedByApproval;
    private long bitsFailedByDecline;

    ConditionSet(List<Condition> conditions) {
        count = conditions.size();
        List<FieldTest> tests = new ArrayList<>();
        List<OtherCondition> others = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            Condition condition = conditions.get(index);
            EventFilter filter = condition.filter();
            List<MemberTest> terms = filter == null || condition.requiredField() != null
                    ? List.of()
                    : filter.condition().listTests();
            if (terms.isEmpty() || !terms.stream().allMatch(ConditionSet::isDirect)) {
                others.add(new OtherCondition(condition, 1L << index));
                continue;
            }
            for (MemberTest term : terms) {
                if (term.getMember().variable() == Member.Variable.OUTCOME) {
                    bitsFailedByApproval |= term.holdsForNumber(1) ? 0 : 1L << index;
                    bitsFailedByDecline |= term.holdsForNumber(0) ? 0 : 1L << index;
                } else {
                    tests.add(new FieldTest(term.getMember().id(), term, 1L << index));
                }
            }
        }
        fieldTests = tests.toArray(FieldTest[]::new);
        otherConditions = others.toArray(OtherCondition[]::new);
    }

    boolean isEmpty() {
        return count == 0;
    }

    long getAllBits() {
        return count == 0 ? 0 : -1L >>> (Long.SIZE - count);
    }

    long computeFailedBits(AggregatedEvent event) {
        long failedBits = event.isApproved() ? bitsFailedByApproval : bitsFailedByDecline;
        FieldValues fields = event.getFields();
        for (FieldTest field : fieldTests) {
            if (!fields.isPresent(field.fieldId) || !field.test.holdsForNumber(fields.getNumber(field.fieldId))) {
                failedBits |= field.bit;
            }
        }
        for (OtherCondition other : otherConditions) {
            failedBits |= other.condition.matches(event) ? 0 : other.bit;
        }
        return failedBits;
    }

    private static boolean isDirect(MemberTest test) {
        Member member = test.getMember();
        return test.isNumeric()
                && (member.variable() == Member.Variable.OUTCOME
                        || (member.variable() == Member.Variable.EVENT && member.id() >= 0));
    }
}
