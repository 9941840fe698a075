package com.nivaro.velocity.processor.schema;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import dev.cel.bundle.Cel;
import dev.cel.bundle.CelBuilder;
import dev.cel.bundle.CelFactory;
import dev.cel.checker.CelStandardDeclarations;
import dev.cel.checker.CelStandardDeclarations.StandardFunction;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.CelType;
import dev.cel.common.types.CelTypeProvider;
import dev.cel.common.types.SimpleType;
import dev.cel.common.types.StructType;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the CEL expressions of one decision or filter. Their cost is bounded at compile time: the text is short and there
 * are no loops or regular expressions. Calendar functions are absent because their result depends on the JDK's time
 * zone data, which may differ between replicas.
 */
final class ExpressionCompiler {
    static final String AGGREGATES_TYPE_NAME = "velocity.Aggregates";

    private static final int MAX_EXPRESSION_LENGTH = 1024;
    private static final CelOptions OPTIONS = CelOptions.current()
            .maxExpressionCodePointSize(MAX_EXPRESSION_LENGTH)
            .maxParseRecursionDepth(64)
            .enableHeterogeneousNumericComparisons(true)
            .build();
    private static final CelStandardDeclarations FUNCTIONS = CelStandardDeclarations.newBuilder()
            .includeFunctions(
                    StandardFunction.CONDITIONAL,
                    StandardFunction.LOGICAL_NOT,
                    StandardFunction.LOGICAL_OR,
                    StandardFunction.LOGICAL_AND,
                    StandardFunction.EQUALS,
                    StandardFunction.NOT_EQUALS,
                    StandardFunction.LESS,
                    StandardFunction.LESS_EQUALS,
                    StandardFunction.GREATER,
                    StandardFunction.GREATER_EQUALS,
                    StandardFunction.ADD,
                    StandardFunction.SUBTRACT,
                    StandardFunction.MULTIPLY,
                    StandardFunction.DIVIDE,
                    StandardFunction.MODULO,
                    StandardFunction.NEGATE,
                    StandardFunction.IN,
                    StandardFunction.INDEX,
                    StandardFunction.SIZE,
                    StandardFunction.INT,
                    StandardFunction.DOUBLE,
                    StandardFunction.CONTAINS,
                    StandardFunction.STARTS_WITH,
                    StandardFunction.ENDS_WITH)
            .build();

    private final Cel cel;

    /** Creates the compiler of a decision. {@code fields} is null if the decision has no event. */
    ExpressionCompiler(
            List<FieldDefinition> parameters,
            @Nullable List<FieldDefinition> fields,
            List<FieldDefinition> stateFields,
            KeyDefinition primaryKey) {
        this(ImmutableMap.<String, CelType>builder()
                .put(Expression.PARAMETERS, createStruct("velocity.Parameters", getMemberTypes(parameters)))
                .putAll(fields == null ? Map.of() : Map.of(Expression.EVENT, createEventType(fields)))
                .put(Expression.STATE, createStruct("velocity.State", getMemberTypes(stateFields)))
                .put(Expression.AGGREGATES, createAggregatesType(primaryKey))
                .put(Expression.NOW, SimpleType.INT)
                .buildOrThrow());
    }

    /** Creates a compiler for {@code where}, which sees only the event. */
    ExpressionCompiler(List<FieldDefinition> fields) {
        this(Map.of(Expression.EVENT, createEventType(fields)));
    }

    private ExpressionCompiler(Map<String, CelType> typeByVariable) {
        CelBuilder builder = CelFactory.plannerCelBuilder()
                .setOptions(OPTIONS)
                .setStandardDeclarations(FUNCTIONS)
                .setStandardMacros(CelStandardMacro.HAS)
                .setTypeProvider(new StructTypes(typeByVariable.values().stream()
                        .filter(StructType.class::isInstance)
                        .collect(ImmutableList.toImmutableList())));
        typeByVariable.forEach(builder::addVar);
        cel = builder.build();
    }

    /** Returns every NAME for which a valid expression contains {@code x.NAME}. */
    Set<String> listSelectedNames(YamlValue source) {
        try {
            return CelNavigableAst.fromAst(cel.parse(source.getText()).getAst())
                    .getRoot()
                    .allNodes()
                    .filter(node -> node.getKind() == CelExpr.ExprKind.Kind.SELECT)
                    .map(node -> node.expr().select().field())
                    .collect(Collectors.toSet());
        } catch (CelValidationException exception) {
            throw source.createError("invalid expression: " + exception.getMessage());
        }
    }

    Expression compileExpression(YamlValue source, FieldType resultType) {
        try {
            CelAbstractSyntaxTree tree = cel.compile(source.getText()).getAst();
            CelType expectedType = toCelType(resultType);
            if (!tree.getResultType().equals(expectedType)) {
                throw source.createError("the expression has type %s; expected %s"
                        .formatted(tree.getResultType().name(), expectedType.name()));
            }
            requireStaticTypes(source, tree);
            return new Expression(cel.createProgram(tree), toJavaClass(resultType), tree);
        } catch (CelValidationException exception) {
            throw source.createError(
                    "invalid expression: " + exception.getErrors().getFirst().getMessage());
        } catch (CelEvaluationException exception) {
            throw source.createError("invalid expression: " + exception.getMessage());
        }
    }

    /** {@link Expression} finds the strings and aggregates that are read by their types, which {@code dyn} would hide. */
    private static void requireStaticTypes(YamlValue source, CelAbstractSyntaxTree tree) {
        if (CelNavigableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .anyMatch(node -> tree.getType(node.id()).equals(Optional.of(SimpleType.DYN)))) {
            throw source.createError("invalid expression: an indexed list or map must have elements of one type");
        }
    }

    private static CelType createEventType(List<FieldDefinition> fields) {
        Map<String, CelType> members = getMemberTypes(fields);
        members.put(Expression.EVENT_ID, SimpleType.STRING);
        members.put(Expression.EVENT_TIME, SimpleType.INT);
        return createStruct("velocity.Event", members);
    }

    private static CelType createAggregatesType(KeyDefinition key) {
        Map<Class<?>, CelType> typeByClass = Map.of(
                Long.class, SimpleType.INT,
                Double.class, SimpleType.DOUBLE,
                String.class, SimpleType.STRING,
                Boolean.class, SimpleType.BOOL);
        Map<String, CelType> members = new HashMap<>();
        key.aggregates()
                .forEach(aggregate -> members.put(aggregate.name(), typeByClass.get(aggregate.getValueClass())));
        return createStruct(AGGREGATES_TYPE_NAME, members);
    }

    private static Map<String, CelType> getMemberTypes(List<FieldDefinition> fields) {
        Map<String, CelType> members = new HashMap<>();
        fields.forEach(field -> members.put(field.name(), toCelType(field.type())));
        return members;
    }

    private static CelType createStruct(String name, Map<String, CelType> members) {
        ImmutableMap<String, CelType> types = ImmutableMap.copyOf(members);
        return StructType.create(name, types.keySet(), member -> Optional.ofNullable(types.get(member)));
    }

    private static CelType toCelType(FieldType type) {
        return switch (type) {
            case STRING -> SimpleType.STRING;
            case BOOL -> SimpleType.BOOL;
            case INT, TIMESTAMP -> SimpleType.INT;
        };
    }

    private static Class<?> toJavaClass(FieldType type) {
        return switch (type) {
            case STRING -> String.class;
            case BOOL -> Boolean.class;
            case INT, TIMESTAMP -> Long.class;
        };
    }

    private record StructTypes(ImmutableList<CelType> types) implements CelTypeProvider {
        @Override
        public Optional<CelType> findType(String name) {
            return types.stream().filter(type -> type.name().equals(name)).findFirst();
        }
    }
}
