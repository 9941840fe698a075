package com.nivaro.velocity.processor.definition;

import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.Instruction;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.Opcode;
import java.util.List;

/**
 * The integer that an aggregate computes from each event in place of reading a field: its {@code value}, or {@code field:
 * time}. An event for which the expression fails has no value, as if it lacked an optional field.
 *
 * @param isTime whether the expression is {@code event.time}, which needs no evaluation and never fails
 */
public record EventValue(Expression expression, boolean readsMutableField, boolean isTime) {
    public static final EventValue TIME = create(
            Expression.create(Instruction.createAccess(Opcode.MEMBER, Members.EVENT_TIME), List.of()), List.of());

    public static EventValue create(Expression expression, List<FieldDefinition> fields) {
        Instruction root = expression.getRoot();
        return new EventValue(
                expression,
                Members.readsMutableField(expression, fields),
                root.getOpcode() == Opcode.MEMBER && root.getMember().id() == Member.EVENT_TIME);
    }

    /** Returns 0 if the expression fails, which {@link Evaluator#hasFailed} then reports. */
    public long evaluate(Evaluator event) {
        event.setUsesStandardComparisons(true);
        long result = event.evaluateExpression(expression, false);
        return event.hasFailed() ? 0 : result;
    }
}
