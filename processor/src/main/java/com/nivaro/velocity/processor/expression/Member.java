package com.nivaro.velocity.processor.expression;

import java.util.Locale;

/**
 * A value that an expression can read, such as {@code event.amount}. Only its variable and its name are stored.
 *
 * @param id the id of the field, parameter or aggregate, or {@link #EVENT_ID} or {@link #EVENT_TIME}
 * @param isSensitive whether the value is the keyed hash of a sensitive string
 * @param keyIndex the key that has the aggregate or the state field, and 0 for any other member
 */
public record Member(Variable variable, String name, int id, ValueType type, boolean isSensitive, int keyIndex) {
    public static final int EVENT_ID = -1;
    public static final int EVENT_TIME = -2;

    /** The log time in epoch milliseconds. */
    public static final Member NOW = new Member(Variable.NOW, "", 0, ValueType.INT, false);

    /** The ordinal is stored, so add constants only at the end. */
    public enum Variable {
        PARAMS,
        EVENT,
        STATE,
        AGGREGATES,
        NOW,
        OUTCOME;

        public String getSourceName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Member(Variable variable, String name, int id, ValueType type, boolean isSensitive) {
        this(variable, name, id, type, isSensitive, 0);
    }

    /** Returns the {@code KEY} of {@code aggregates.KEY.NAME}, whose name is {@code KEY.NAME}, or else an empty string. */
    public String getQualifier() {
        return name.substring(0, Math.max(0, name.indexOf('.')));
    }

    public String getUnqualifiedName() {
        return name.substring(name.indexOf('.') + 1);
    }

    @Override
    public String toString() {
        return variable == Variable.NOW ? variable.getSourceName() : variable.getSourceName() + "." + name;
    }
}
