package com.nivaro.velocity.processor.schema;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.SimpleType;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.Program;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A type-checked CEL expression. Its result depends only on its variables. Thread-safe. */
public final class Expression {
    /** A map from parameter name to value. */
    public static final String PARAMETERS = "params";

    /** A map from field name to value, with {@link #EVENT_ID} and {@link #EVENT_TIME}. */
    public static final String EVENT = "event";

    /** A map from the name of an aggregate of the primary key to its value. */
    public static final String AGGREGATES = "aggregates";

    /** A map from the name of a state field of the primary key to its value. */
    public static final String STATE = "state";

    /** The log time in epoch milliseconds. */
    public static final String NOW = "now";

    public static final String EVENT_ID = "id";
    public static final String EVENT_TIME = "time";

    private static final int MAX_READ_CHARACTER_COUNT = 32 * 1024;

    private final Program program;
    private final Class<?> resultClass;

    /** The member's name for each occurrence of a string member in the source. */
    private final List<String> textMemberNames;

    private final List<String> aggregateNames;

    Expression(Program program, Class<?> resultClass, CelAbstractSyntaxTree tree) {
        this.program = program;
        this.resultClass = resultClass;
        textMemberNames = CelNavigableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .filter(node -> node.getKind() == CelExpr.ExprKind.Kind.SELECT
                        && tree.getType(node.id()).equals(Optional.of(SimpleType.STRING)))
                .map(node -> node.expr().select().field())
                .toList();
        aggregateNames = CelNavigableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .filter(node -> node.getKind() == CelExpr.ExprKind.Kind.SELECT)
                .map(node -> node.expr().select())
                .filter(select -> tree.getType(select.operand().id())
                        .filter(type -> type.name().equals(ExpressionCompiler.AGGREGATES_TYPE_NAME))
                        .isPresent())
                .map(CelExpr.CelSelect::field)
                .toList();
    }

    List<String> getAggregateNames() {
        return aggregateNames;
    }

    /**
     * Returns whether the strings that the expression mentions have more than {@value #MAX_READ_CHARACTER_COUNT}
     * characters, counting each occurrence. Only string operations cost more than constant time. The measure does not
     * depend on the CEL runtime, so a library upgrade cannot change an outcome.
     */
    public boolean exceedsCostLimit(Map<String, Object> variables) {
        long characterCount = 0;
        for (String name : textMemberNames) {
            int longestLength = 0;
            for (Object variable : variables.values()) {
                if (variable instanceof Map<?, ?> members && members.get(name) instanceof String text) {
                    longestLength = Math.max(longestLength, text.length());
                }
            }
            characterCount += longestLength;
        }
        return characterCount > MAX_READ_CHARACTER_COUNT;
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
