package com.nivaro.velocity.processor.expression;

/** The operation of an instruction. The ordinal is stored, so add constants only at the end. */
public enum Opcode {
    CONSTANT,
    MEMBER,
    HAS_MEMBER,
    NOT,
    /** Takes two or more operands. A false operand decides the result even if another one fails. */
    AND,
    /** Takes two or more operands. A true operand decides the result even if another one fails. */
    OR,
    CONDITIONAL,
    EQUALS,
    LESS,
    LESS_EQUALS,
    IN,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    NEGATE,
    SIZE,
    TO_INT,
    TO_DOUBLE,
    CONTAINS,
    STARTS_WITH,
    ENDS_WITH,
    LIST,
    /** The operands are keys and values in turn. */
    MAP,
    /** A map from name to value for each of its {@link #MEMBER} operands that is present. */
    RECORD,
    INDEX
}
