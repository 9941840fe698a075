package com.nivaro.velocity.processor.compiler;

import static java.util.Map.entry;

import com.nivaro.velocity.processor.expression.Instruction;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.Opcode;
import com.nivaro.velocity.processor.expression.ValueType;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Translates a type-checked CEL syntax tree into instructions. */
final class InstructionBuilder {
    private static final Map<String, Opcode> OPCODES = Map.ofEntries(
            entry("!_", Opcode.NOT),
            entry("_&&_", Opcode.AND),
            entry("_||_", Opcode.OR),
            entry("_?_:_", Opcode.CONDITIONAL),
            entry("_==_", Opcode.EQUALS),
            entry("_<_", Opcode.LESS),
            entry("_<=_", Opcode.LESS_EQUALS),
            entry("@in", Opcode.IN),
            entry("_+_", Opcode.ADD),
            entry("_-_", Opcode.SUBTRACT),
            entry("_*_", Opcode.MULTIPLY),
            entry("_/_", Opcode.DIVIDE),
            entry("_%_", Opcode.MODULO),
            entry("-_", Opcode.NEGATE),
            entry("_[_]", Opcode.INDEX),
            entry("size", Opcode.SIZE),
            entry("int", Opcode.TO_INT),
            entry("double", Opcode.TO_DOUBLE),
            entry("contains", Opcode.CONTAINS),
            entry("startsWith", Opcode.STARTS_WITH),
            entry("endsWith", Opcode.ENDS_WITH));

    private final CelAbstractSyntaxTree tree;
    private final List<Member> members;

    InstructionBuilder(CelAbstractSyntaxTree tree, List<Member> members) {
        this.tree = tree;
        this.members = members;
    }

    Instruction buildRoot(YamlValue source) {
        try {
            return buildInstruction(tree.getExpr());
        } catch (MalformedDataException exception) {
            throw source.createError("invalid expression: " + exception.getMessage());
        }
    }

    private Instruction buildInstruction(CelExpr node) {
        return switch (node.getKind()) {
            case CONSTANT -> buildConstant(node.constant());
            case IDENT -> buildIdentifier(node);
            case SELECT -> buildSelection(node);
            case CALL -> buildCall(node);
            case LIST -> buildOperation(Opcode.LIST, node, node.list().elements().stream());
            case MAP ->
                buildOperation(
                        Opcode.MAP,
                        node,
                        node.map().entries().stream().flatMap(entry -> Stream.of(entry.key(), entry.value())));
            // CEL's checker accepts `velocity.Event{}`, and its evaluation fails like that of `[][0]`.
            case STRUCT, COMPREHENSION, NOT_SET ->
                Instruction.createOperation(
                        Opcode.INDEX,
                        getType(node),
                        List.of(
                                Instruction.createOperation(Opcode.LIST, ValueType.LIST, List.of()),
                                Instruction.createConstant(ValueType.INT, 0)));
        };
    }

    private static Instruction buildConstant(CelConstant constant) {
        return switch (constant.getKind()) {
            case BOOLEAN_VALUE -> Instruction.createConstant(ValueType.BOOL, constant.booleanValue() ? 1 : 0);
            case INT64_VALUE -> Instruction.createConstant(ValueType.INT, constant.int64Value());
            case UINT64_VALUE ->
                Instruction.createConstant(
                        ValueType.UINT, constant.uint64Value().longValue());
            case DOUBLE_VALUE ->
                Instruction.createConstant(ValueType.DOUBLE, Double.doubleToLongBits(constant.doubleValue()));
            case STRING_VALUE -> Instruction.createConstant(ValueType.STRING, constant.stringValue());
            case BYTES_VALUE ->
                Instruction.createConstant(
                        ValueType.BYTES, new String(constant.bytesValue().toByteArray(), StandardCharsets.ISO_8859_1));
            default -> Instruction.createConstant(ValueType.MAP, Instruction.NULL);
        };
    }

    /** A whole variable, as in {@code [event][0].amount}, needs only the members that the expression selects. */
    private Instruction buildIdentifier(CelExpr node) {
        Member.Variable variable = findVariable(node).orElse(null);
        if (variable == null) {
            return Instruction.createConstant(ValueType.TYPE, node.ident().name());
        }
        if (variable == Member.Variable.NOW) {
            return Instruction.createAccess(Opcode.MEMBER, Member.NOW);
        }
        Set<String> selectedNames = CelNavigableAst.fromAst(tree)
                .getRoot()
                .allNodes()
                .filter(other -> other.getKind() == Kind.SELECT)
                .map(other -> other.expr().select().field())
                .collect(Collectors.toSet());
        return Instruction.createOperation(
                Opcode.RECORD,
                ValueType.MAP,
                members.stream()
                        .filter(member -> member.variable() == variable && selectedNames.contains(member.name()))
                        .sorted(Comparator.comparing(Member::name))
                        .map(member -> Instruction.createAccess(Opcode.MEMBER, member))
                        .toList());
    }

    private Instruction buildSelection(CelExpr node) {
        CelExpr.CelSelect select = node.select();
        boolean isQualified = select.operand().getKind() == Kind.SELECT && isKey(select.operand());
        String name = (isQualified ? select.operand().select().field() + "." : "") + select.field();
        Optional<Member> member = findVariable(
                        isQualified ? select.operand().select().operand() : select.operand())
                .flatMap(variable -> members.stream()
                        .filter(candidate -> candidate.variable() == variable
                                && candidate.name().equals(name))
                        .findFirst());
        if (member.isPresent()) {
            return Instruction.createAccess(select.testOnly() ? Opcode.HAS_MEMBER : Opcode.MEMBER, member.get());
        }
        if (isKey(node) || findVariable(select.operand()).isPresent()) {
            throw new MalformedDataException(
                    "the aggregates of a key can be read only as aggregates.%s.NAME".formatted(select.field()));
        }
        Instruction map = buildInstruction(select.operand());
        Instruction key = Instruction.createConstant(ValueType.STRING, select.field());
        return select.testOnly()
                ? Instruction.createOperation(Opcode.IN, ValueType.BOOL, List.of(key, map))
                : Instruction.createOperation(Opcode.INDEX, getType(node), List.of(map, key));
    }

    /** Returns whether {@code node} has the type of {@code aggregates.KEY}. */
    private boolean isKey(CelExpr node) {
        return tree.getTypeOrThrow(node.id()).name().startsWith(ExpressionCompiler.KEY_TYPE_PREFIX);
    }

    private Instruction buildCall(CelExpr node) {
        CelExpr.CelCall call = node.call();
        List<CelExpr> arguments =
                Stream.concat(call.target().stream(), call.args().stream()).toList();
        return switch (call.function()) {
            case "_!=_" ->
                Instruction.createOperation(
                        Opcode.NOT, ValueType.BOOL, List.of(buildOperation(Opcode.EQUALS, node, arguments.stream())));
            case "_>_" -> buildOperation(Opcode.LESS, node, arguments.reversed().stream());
            case "_>=_" -> buildOperation(Opcode.LESS_EQUALS, node, arguments.reversed().stream());
            default -> {
                Opcode opcode = OPCODES.get(call.function());
                if (opcode == null) {
                    throw new MalformedDataException("function %s is not supported".formatted(call.function()));
                }
                yield buildOperation(opcode, node, arguments.stream());
            }
        };
    }

    private Instruction buildOperation(Opcode opcode, CelExpr node, Stream<CelExpr> operands) {
        return Instruction.createOperation(
                opcode, getType(node), operands.map(this::buildInstruction).toList());
    }

    private ValueType getType(CelExpr node) {
        return switch (tree.getTypeOrThrow(node.id()).kind()) {
            case BOOL -> ValueType.BOOL;
            case INT -> ValueType.INT;
            case UINT -> ValueType.UINT;
            case DOUBLE -> ValueType.DOUBLE;
            case STRING -> ValueType.STRING;
            case BYTES -> ValueType.BYTES;
            case TYPE -> ValueType.TYPE;
            case LIST -> ValueType.LIST;
            default -> ValueType.MAP;
        };
    }

    private static Optional<Member.Variable> findVariable(CelExpr node) {
        return Arrays.stream(Member.Variable.values())
                .filter(variable ->
                        node.getKind() == Kind.IDENT && node.ident().name().equals(variable.getSourceName()))
                .findFirst();
    }
}
