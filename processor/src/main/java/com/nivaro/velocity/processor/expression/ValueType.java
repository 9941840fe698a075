package com.nivaro.velocity.processor.expression;

/** The type of an instruction's result. The ordinal is stored, so add constants only at the end. */
public enum ValueType {
    BOOL,
    INT,
    UINT,
    DOUBLE,
    STRING,
    BYTES,
    /** The name of a type, such as {@code int}. */
    TYPE,
    LIST,
    /** A map, a whole variable such as {@code event}, or {@code null}. */
    MAP;

    boolean isNumber() {
        return this == INT || this == UINT || this == DOUBLE;
    }

    boolean hasCharacters() {
        return this == STRING || this == BYTES || this == TYPE;
    }

    boolean isCollection() {
        return this == LIST || this == MAP;
    }
}
