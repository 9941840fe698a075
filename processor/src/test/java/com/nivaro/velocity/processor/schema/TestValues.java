package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.compiler.ExpressionCompiler;
import com.nivaro.velocity.processor.compiler.SchemaDocument;
import com.nivaro.velocity.processor.compiler.YamlValue;
import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.Member.Variable;
import com.nivaro.velocity.processor.expression.MemberValues;
import com.nivaro.velocity.processor.expression.ValueType;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Boxed values by member, such as {@code event.amount}. {@link #DISTINCT} is a lower bound if {@code isCapped}. */
record TestValues(Map<String, Object> valuesByName, boolean isCapped) implements MemberValues {
    static final String DISTINCT = "aggregates.distinct";
    static final List<Member> MEMBERS = List.of(
            Member.NOW,
            new Member(Variable.EVENT, "id", Member.EVENT_ID, ValueType.STRING, false),
            new Member(Variable.EVENT, "time", Member.EVENT_TIME, ValueType.INT, false),
            new Member(Variable.EVENT, "amount", 0, ValueType.INT, false),
            new Member(Variable.EVENT, "name", 1, ValueType.STRING, false),
            new Member(Variable.EVENT, "flag", 2, ValueType.BOOL, false),
            new Member(Variable.PARAMS, "amount", 0, ValueType.INT, false),
            new Member(Variable.PARAMS, "name", 1, ValueType.STRING, false),
            new Member(Variable.AGGREGATES, "distinct", 0, ValueType.INT, false),
            new Member(Variable.AGGREGATES, "mean", 1, ValueType.DOUBLE, false));
    static final ExpressionCompiler COMPILER = new ExpressionCompiler(MEMBERS);

    static YamlValue createSource(String text) {
        return new YamlValue(
                new SchemaDocument("test", false), "condition", 1, new ScalarNode(Tag.STR, text, ScalarStyle.LITERAL));
    }

    static Expression compileCondition(String text) {
        return COMPILER.compileCondition(createSource(text));
    }

    /** Returns null if the evaluation fails. */
    @Nullable
    Object evaluateExpression(Expression expression, boolean usesV010Rules) {
        Evaluator evaluator = new Evaluator(this);
        long result = evaluator.evaluateExpression(expression, usesV010Rules);
        if (evaluator.hasFailed()) {
            return null;
        }
        return switch (expression.getRoot().getType()) {
            case BOOL -> Boolean.valueOf(result != 0);
            case STRING -> evaluator.createString(result);
            default -> Long.valueOf(result);
        };
    }

    /** Returns the variables as CEL's runtime takes them. */
    Map<String, Object> createCelVariables() {
        Map<String, Object> variables = new HashMap<>();
        for (Variable variable : Variable.values()) {
            Map<String, Object> members = new HashMap<>();
            MEMBERS.stream()
                    .filter(member -> member.variable() == variable && valuesByName.containsKey(member.toString()))
                    .forEach(member -> members.put(member.name(), valuesByName.get(member.toString())));
            variables.put(variable.getSourceName(), variable == Variable.NOW ? valuesByName.get("now") : members);
        }
        return variables;
    }

    @Override
    public Presence loadMember(Member member) {
        if (!valuesByName.containsKey(member.toString())) {
            return Presence.ABSENT;
        }
        return isCapped && member.toString().equals(DISTINCT) ? Presence.LOWER_BOUND : Presence.EXACT;
    }

    @Override
    public long getNumber(Member member) {
        return switch (valuesByName.get(member.toString())) {
            case Boolean flag -> flag ? 1 : 0;
            case Double number -> Double.doubleToLongBits(number);
            case Object number -> (Long) number;
        };
    }

    @Override
    public ByteReader openText(Member member) {
        ByteWriter text = new ByteWriter();
        PackedText.write(text, (String) valuesByName.get(member.toString()));
        return new ByteReader(text.toByteArray());
    }
}
