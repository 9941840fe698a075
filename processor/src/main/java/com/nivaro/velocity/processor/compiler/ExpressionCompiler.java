package com.nivaro.velocity.processor.compiler;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.Members;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.ValueType;
import dev.cel.checker.CelStandardDeclarations;
import dev.cel.checker.CelStandardDeclarations.StandardFunction;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.CelType;
import dev.cel.common.types.CelTypeProvider;
import dev.cel.common.types.SimpleType;
import dev.cel.common.types.StructType;
import dev.cel.compiler.CelCompiler;
import dev.cel.compiler.CelCompilerBuilder;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.parser.CelStandardMacro;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Compiles the expressions of one decision or filter, with CEL's parser and type checker. Their cost is bounded at
 * compile time: the text is short and there are no loops, regular expressions or calendar functions.
 */
public final class ExpressionCompiler {
    private static final int MAX_EXPRESSION_LENGTH = 1024;
    public static final CelOptions OPTIONS = CelOptions.current()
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

    private static final Pattern STRING_LITERAL =
            Pattern.compile("[rR]('[^']*+'|\"[^\"]*+\")|'([^'\\\\]++|\\\\.)*+'|\"([^\"\\\\]++|\\\\.)*+\"");
    private static final Map<Member.Variable, String> TYPE_NAMES = Map.of(
            Member.Variable.PARAMS,
            "velocity.Parameters",
            Member.Variable.EVENT,
            "velocity.Event",
            Member.Variable.STATE,
            "velocity.State",
            Member.Variable.AGGREGATES,
            "velocity.Aggregates",
            Member.Variable.OUTCOME,
            "velocity.Outcome");

    /** Starts the name of the type of {@code aggregates.KEY}. */
    static final String KEY_TYPE_PREFIX = "velocity.Key.";

    private final List<Member> members;
    private final CelCompiler compiler;
    private Map<String, String> hints = Map.of();

    /** {@code members} are those of a filter, or those of a decision, which include {@link Member#NOW}. */
    public ExpressionCompiler(List<Member> members) {
        this.members = members;
        CelCompilerBuilder builder = CelCompilerFactory.standardCelCompilerBuilder()
                .setOptions(OPTIONS)
                .setStandardDeclarations(FUNCTIONS)
                .setStandardMacros(CelStandardMacro.HAS);
        ImmutableList.Builder<CelType> structs = ImmutableList.builder();
        for (Member.Variable variable : Member.Variable.values()) {
            boolean isDeclared = (variable == Member.Variable.EVENT || variable == Member.Variable.OUTCOME)
                    ? members.stream().anyMatch(member -> member.variable() == variable)
                    : members.contains(Member.NOW);
            if (isDeclared && variable == Member.Variable.NOW) {
                builder.addVar(variable.getSourceName(), SimpleType.INT);
            } else if (isDeclared) {
                builder.addVar(variable.getSourceName(), declareVariable(variable, members, structs));
            }
        }
        compiler = builder.setTypeProvider(new StructTypes(structs.build())).build();
    }

    /** Sets what the error says about each name that is declared, but is no member of {@code aggregates} or {@code state}. */
    void setHints(Map<String, String> hintsByName) {
        hints = hintsByName;
    }

    public Expression compileCondition(YamlValue source) {
        return compileExpression(source, ValueType.BOOL, false);
    }

    public Expression compileInteger(YamlValue source) {
        return compileExpression(source, ValueType.INT, false);
    }

    public Expression compileUpdate(YamlValue source, FieldDefinition field) {
        return compileExpression(source, Members.getValueType(field), field.sensitive());
    }

    /** Returns the syntax tree with the type of each node. */
    public CelAbstractSyntaxTree checkTypes(YamlValue source, ValueType resultType) {
        CelAbstractSyntaxTree tree;
        try {
            tree = compiler.compile(source.getText()).getAst();
        } catch (CelValidationException exception) {
            String message = exception.getErrors().getFirst().getMessage();
            throw source.createError("invalid expression: " + message + findHint(message, source.getText()));
        }
        CelType expectedType = toCelType(resultType);
        if (!tree.getResultType().equals(expectedType)) {
            throw source.createError("the expression has type %s; expected %s"
                    .formatted(tree.getResultType().name(), expectedType.name()));
        }
        if (CelNavigableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .anyMatch(node -> tree.getType(node.id()).equals(Optional.of(SimpleType.DYN)))) {
            throw source.createError("invalid expression: an indexed list or map must have elements of one type");
        }
        return tree;
    }

    private Expression compileExpression(YamlValue source, ValueType resultType, boolean isResultSensitive) {
        CelAbstractSyntaxTree tree = checkTypes(source, resultType);
        if (source.hasFoldedLines()
                && STRING_LITERAL.matcher(source.getText()).replaceAll("").contains("//")) {
            source.reportDefect("YAML joins these lines, so a // comment would hide the lines after it;"
                    + " remove the comment, or start the value with |");
        }
        Expression expression = Expression.create(new InstructionBuilder(tree, members).buildRoot(source), members);
        SensitiveValues.findMisuse(expression, isResultSensitive).ifPresent(source::reportDefect);
        return expression;
    }

    private String findHint(String message, String text) {
        return hints.entrySet().stream()
                .filter(hint -> message.contains("'%s'".formatted(hint.getKey()))
                        && (text.contains("aggregates." + hint.getKey()) || text.contains("state." + hint.getKey())))
                .map(hint -> "; " + hint.getValue())
                .findFirst()
                .orElse("");
    }

    /** Adds the type of {@code variable} to {@code structs}, with one for each {@code KEY} of {@code aggregates.KEY.NAME}. */
    private static CelType declareVariable(
            Member.Variable variable, List<Member> members, ImmutableList.Builder<CelType> structs) {
        Map<String, Map<String, CelType>> typesByQualifier = new LinkedHashMap<>();
        for (Member member : members) {
            if (member.variable() == variable) {
                typesByQualifier
                        .computeIfAbsent(member.getQualifier(), _ -> new LinkedHashMap<>())
                        .put(member.getUnqualifiedName(), toCelType(member.type()));
            }
        }
        Map<String, CelType> types = Objects.requireNonNullElseGet(typesByQualifier.remove(""), LinkedHashMap::new);
        // An aggregate of the primary key can have the name of that key, and then keeps it.
        typesByQualifier.forEach((keyName, keyTypes) -> types.putIfAbsent(
                keyName, declareStruct(KEY_TYPE_PREFIX + keyName, ImmutableMap.copyOf(keyTypes), structs)));
        return declareStruct(Objects.requireNonNull(TYPE_NAMES.get(variable)), ImmutableMap.copyOf(types), structs);
    }

    private static CelType declareStruct(
            String typeName, ImmutableMap<String, CelType> types, ImmutableList.Builder<CelType> structs) {
        CelType struct = StructType.create(typeName, types.keySet(), name -> Optional.ofNullable(types.get(name)));
        structs.add(struct);
        return struct;
    }

    private static CelType toCelType(ValueType type) {
        return switch (type) {
            case STRING -> SimpleType.STRING;
            case BOOL -> SimpleType.BOOL;
            case DOUBLE -> SimpleType.DOUBLE;
            default -> SimpleType.INT;
        };
    }

    private record StructTypes(ImmutableList<CelType> types) implements CelTypeProvider {
        @Override
        public Optional<CelType> findType(String name) {
            return types.stream().filter(type -> type.name().equals(name)).findFirst();
        }
    }
}
