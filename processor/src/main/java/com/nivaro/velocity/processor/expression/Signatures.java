package com.nivaro.velocity.processor.expression;

import static com.nivaro.velocity.processor.expression.ValueType.BOOL;
import static com.nivaro.velocity.processor.expression.ValueType.DOUBLE;
import static com.nivaro.velocity.processor.expression.ValueType.INT;
import static com.nivaro.velocity.processor.expression.ValueType.LIST;
import static com.nivaro.velocity.processor.expression.ValueType.MAP;
import static com.nivaro.velocity.processor.expression.ValueType.STRING;
import static com.nivaro.velocity.processor.expression.ValueType.TYPE;
import static com.nivaro.velocity.processor.expression.ValueType.UINT;

import java.util.List;

/** The operand types of each opcode. {@link Evaluator} relies on them, and checks no static type itself. */
final class Signatures {
    private Signatures() {}

    static boolean isValid(Instruction instruction) {
        ValueType type = instruction.type;
        List<ValueType> operands =
                instruction.getOperands().stream().map(Instruction::getType).toList();
        ValueType first = operands.isEmpty() ? type : operands.getFirst();
        ValueType last = operands.isEmpty() ? type : operands.getLast();
        boolean isUnary = operands.size() == 1;
        boolean isPredicate = operands.size() == 2 && type == BOOL;
        boolean isUniformBinary = operands.equals(List.of(type, type));
        return switch (instruction.opcode) {
            case CONSTANT -> isValidConstant(type, instruction.number);
            case MEMBER ->
                instruction.hasMember() && type == instruction.getMember().type();
            case HAS_MEMBER -> instruction.hasMember() && type == BOOL;
            case NOT -> isUnary && type == BOOL && first == BOOL;
            case AND, OR ->
                type == BOOL && operands.size() >= 2 && operands.stream().allMatch(BOOL::equals);
            case CONDITIONAL -> operands.equals(List.of(BOOL, type, type));
            case EQUALS -> isPredicate;
            case LESS, LESS_EQUALS ->
                isPredicate && (first.isNumber() ? last.isNumber() : first == last && !first.isCollection());
            case IN -> isPredicate && last.isCollection();
            case ADD -> isUniformBinary && type != BOOL && type != TYPE && type != MAP;
            case SUBTRACT, MULTIPLY, DIVIDE -> isUniformBinary && type.isNumber();
            case MODULO -> isUniformBinary && (type == INT || type == UINT);
            case NEGATE -> isUnary && first == type && (type == INT || type == DOUBLE);
            case SIZE -> isUnary && type == INT && (first.hasCharacters() || first.isCollection());
            case TO_INT -> isUnary && type == INT && (first.isNumber() || first == STRING);
            case TO_DOUBLE -> isUnary && type == DOUBLE && (first.isNumber() || first == STRING);
            case CONTAINS, STARTS_WITH, ENDS_WITH -> isPredicate && first == STRING && last == STRING;
            case LIST -> type == LIST;
            case MAP -> type == MAP && operands.size() % 2 == 0;
            case RECORD ->
                type == MAP && instruction.getOperands().stream().allMatch(operand -> operand.opcode == Opcode.MEMBER);
            case INDEX -> operands.size() == 2 && (first == MAP || (first == LIST && last == INT));
        };
    }

    private static boolean isValidConstant(ValueType type, long number) {
        return switch (type) {
            case BOOL -> number == 0 || number == 1;
            case INT, UINT, DOUBLE -> true;
            case STRING, BYTES, TYPE, LIST -> number == 0;
            case MAP -> number == Instruction.NULL;
        };
    }
}
