package com.nivaro.velocity.processor.schema;

import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.Program;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A type-checked CEL expression. Its result depends only on its variables. Thread-safe. */
public final class Expression {
    /** A map from parameter name to value. */
    public static final String PARAMETERS = "params";

    /** A map from field name to value, with {@link #EVENT_ID} and {@link #EVENT_TIME}. */
    public static final String EVENT = "event";

    /** A map from the name of an aggregate of the primary key to its value. */
    public static final String AGGREGATES = "aggregates";

    /** The log time in epoch milliseconds. */
    public static final String NOW = "now";

    public static final String EVENT_ID = "id";
    public static final String EVENT_TIME = "time";

    private final Program program;
    private final Class<?> resultClass;

    Expression(Program program, Class<?> resultClass) {
        this.program = program;
        this.resultClass = resultClass;
    }

    /** Returns a {@link Long}, {@link Boolean} or {@link String} of the declared type, or null if evaluation fails. */
    public @Nullable Object evaluate(Map<String, Object> variables) {
        try {
            Object result = program.eval(variables);
            return resultClass.isInstance(result) ? result : null;
        } catch (CelEvaluationException | RuntimeException exception) {
            // Every replica fails in the same way, so an exception from here would stop the partition for ever.
            return null;
        }
    }
}
