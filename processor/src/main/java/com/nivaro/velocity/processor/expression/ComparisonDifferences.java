package com.nivaro.velocity.processor.expression;

import java.util.Arrays;

/** Finds the expressions whose result may depend on {@link Evaluator#setUsesStandardComparisons}. */
public final class ComparisonDifferences {
    private ComparisonDifferences() {}

    public static boolean canAffect(Expression expression) {
        return expression.root.listInstructions().stream()
                .anyMatch(instruction -> instruction.type == ValueType.DOUBLE || ordersHighCharacters(instruction));
    }

    /** UTF-16 units and code points have the same order unless both differing units are U+D800 or higher. */
    private static boolean ordersHighCharacters(Instruction instruction) {
        return (instruction.opcode == Opcode.LESS || instruction.opcode == Opcode.LESS_EQUALS)
                && Arrays.stream(instruction.operands).allMatch(ComparisonDifferences::canHaveHighCharacter);
    }

    private static boolean canHaveHighCharacter(Instruction operand) {
        return operand.type == ValueType.STRING
                && (operand.opcode != Opcode.CONSTANT
                        || operand.characters.chars().anyMatch(unit -> unit >= Character.MIN_SURROGATE));
    }
}
