package com.nivaro.velocity.processor.expression;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Gives spellings of one expression the same instructions. No rewrite changes a result or a failure. */
final class CanonicalForm {
    private static final Comparator<Instruction> BY_ENCODING =
            Comparator.comparing(Instruction::encode, Arrays::compareUnsigned);

    private CanonicalForm() {}

    static Instruction rewriteInstruction(Instruction instruction) {
        if (instruction.operands.length == 0) {
            return instruction;
        }
        List<Instruction> operands = new ArrayList<>();
        for (Instruction operand : instruction.operands) {
            Instruction rewritten = rewriteInstruction(operand);
            boolean isNestedChain = rewritten.opcode == instruction.opcode
                    && (rewritten.opcode == Opcode.AND || rewritten.opcode == Opcode.OR);
            operands.addAll(isNestedChain ? rewritten.getOperands() : List.of(rewritten));
        }
        switch (instruction.opcode) {
            case NOT -> {
                return negateCondition(operands.getFirst());
            }
            case AND, OR, EQUALS -> operands.sort(BY_ENCODING);
            case IN -> operands.set(1, sortElements(operands.get(1)));
            default -> {}
        }
        Instruction first = operands.getFirst();
        Instruction last = operands.getLast();
        if (instruction.opcode == Opcode.EQUALS
                && first.opcode == Opcode.CONSTANT
                && first.type == ValueType.BOOL
                && last.type == ValueType.BOOL) {
            return first.number == 1 ? last : negateCondition(last);
        }
        return Instruction.createOperation(instruction.opcode, instruction.type, operands);
    }

    private static Instruction negateCondition(Instruction condition) {
        return condition.opcode == Opcode.NOT
                ? condition.operands[0]
                : Instruction.createOperation(Opcode.NOT, ValueType.BOOL, List.of(condition));
    }

    private static Instruction sortElements(Instruction collection) {
        return collection.opcode == Opcode.LIST
                ? Instruction.createOperation(
                        Opcode.LIST,
                        ValueType.LIST,
                        collection.getOperands().stream().sorted(BY_ENCODING).toList())
                : collection;
    }
}
