package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.compiler.ExpressionCompiler;
import com.nivaro.velocity.processor.compiler.YamlValue;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.Members;
import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Expression;
import com.nivaro.velocity.processor.expression.ValueType;
import com.nivaro.velocity.protocol.SchemaDescriptor.FieldType;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import dev.cel.bundle.CelFactory;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares compiled expressions with CEL's own evaluator. {@code -Dexpression.seeds=N} runs more seeds. */
class ExpressionPropertyTest {
    private static final int EXPRESSION_COUNT = 1000;
    private static final int MAX_SOURCE_LENGTH = 1024;
    private static final CelRuntime CEL_RUNTIME = CelFactory.plannerCelBuilder()
            .setOptions(ExpressionCompiler.OPTIONS)
            .build();
    private static final List<Long> INTEGERS = List.of(0L, 1L, -1L, 2L, 200L, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final List<String> STRINGS =
            List.of("", "a", "abab", "12", "007", "é€\uD83D\uDE00", "123e4567-e89b-12d3-a456-426614174000");

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("expression.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithCelApartFromTheDocumentedErrors(long seed) throws CelEvaluationException {
        RandomExpressions generator = new RandomExpressions(new Random(seed));
        int valueCount = 0;
        for (int index = 0; index < EXPRESSION_COUNT; index++) {
            FieldType type =
                    generator.pickElement(List.of(FieldType.BOOL, FieldType.BOOL, FieldType.INT, FieldType.STRING));
            String text = generateText(generator, type.name().toLowerCase(Locale.ROOT));
            FieldDefinition field = new FieldDefinition(0, "result", type, false, true, false, 0, 0, false, 0, null);
            ValueType valueType = Members.getValueType(field);
            YamlValue source = TestValues.createSource(text);
            Program program = CEL_RUNTIME.createProgram(TestValues.COMPILER.checkTypes(source, valueType));
            ByteWriter stored = new ByteWriter();
            TestValues.COMPILER.compileUpdate(source, field).write(stored);
            Expression expression =
                    Expression.read(new ByteReader(stored.toByteArray()), TestValues.MEMBERS, valueType);
            for (int round = 0; round < 4; round++) {
                TestValues values = new TestValues(generateValues(generator), false);
                Object expected = evaluateWithCel(program, values);
                String description = "seed=%s, %s with %s".formatted(seed, text, values);
                assertThat(values.evaluateExpression(expression, true))
                        .as(description)
                        .isEqualTo(expected);
                Object result = values.evaluateExpression(expression, false);
                if (result != null || !mayHaveDocumentedError(text)) {
                    assertThat(result).as(description).isEqualTo(expected);
                }
                valueCount += result == null ? 0 : 1;
            }
        }
        assertThat(valueCount).as("evaluations without an error").isGreaterThan(EXPRESSION_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesAResultForACappedCountOnlyIfEveryHigherCountHasIt(long seed) {
        RandomExpressions generator = new RandomExpressions(new Random(seed));
        int resultCount = 0;
        for (int index = 0; index < EXPRESSION_COUNT; index++) {
            String text = generateText(generator, "bool");
            if (!text.contains(TestValues.DISTINCT)) {
                continue;
            }
            Expression expression = TestValues.compileCondition(text);
            Map<String, Object> values = generateValues(generator);
            values.put(TestValues.DISTINCT, 2L);
            Object result = new TestValues(values, true).evaluateExpression(expression, false);
            resultCount += result == null ? 0 : 1;
            for (long count : result == null ? List.<Long>of() : List.of(2L, 3L, 7L, 200L, 1L << 31)) {
                values.put(TestValues.DISTINCT, count);
                // A higher count may overflow.
                assertThat(new TestValues(values, false).evaluateExpression(expression, false))
                        .as("seed=%s, %s with %s", seed, text, values)
                        .isIn(result, null);
            }
        }
        assertThat(resultCount).isPositive();
    }

    @Test
    void satisfiesAComparisonWithAConstantExactlyIfItEvaluatesToTrue() {
        RandomExpressions generator = new RandomExpressions(new Random(1));
        List<String> terms = new ArrayList<>();
        for (String operator : List.of("==", "!=", "<", "<=", ">", ">=")) {
            INTEGERS.forEach(number -> terms.addAll(List.of(
                    "event.amount %s %s".formatted(operator, number), "%s %s event.time".formatted(number, operator))));
            STRINGS.forEach(text -> terms.addAll(List.of(
                    "event.name %s '%s'".formatted(operator, text), "'%s' %s event.id".formatted(text, operator))));
        }
        TestValues.MEMBERS.stream()
                .filter(member -> member.type() == ValueType.BOOL)
                .forEach(member -> terms.add(member.toString()));
        int satisfiedCount = 0;
        for (String term : terms) {
            for (String form : List.of("%s", "!(%s)", "%s && " + generator.pickElement(terms))) {
                Expression condition = TestValues.compileCondition(form.formatted(term));
                for (int round = 0; round < 30; round++) {
                    TestValues values = new TestValues(generateValues(generator), false);
                    boolean expected = Boolean.TRUE.equals(values.evaluateExpression(condition, false));
                    assertThat(new Evaluator(values).isSatisfied(condition, false))
                            .as("%s with %s", form.formatted(term), values)
                            .isEqualTo(expected);
                    satisfiedCount += expected ? 1 : 0;
                }
            }
        }
        assertThat(satisfiedCount).isGreaterThan(terms.size());
    }

    /** Infinity and NaN need one of these operands or a division, and the last is a digit beyond ASCII. */
    private static boolean mayHaveDocumentedError(String text) {
        return List.of("/", "1e308", "NaN", "double((event.", "\\u0665").stream()
                .anyMatch(text::contains);
    }

    private static String generateText(RandomExpressions generator, String type) {
        String text = generator.generateExpression(type, 1 + generator.random().nextInt(3));
        return text.length() <= MAX_SOURCE_LENGTH ? text : generateText(generator, type);
    }

    private static Map<String, Object> generateValues(RandomExpressions generator) {
        Map<String, Object> values = new HashMap<>();
        TestValues.MEMBERS.forEach(member -> {
            if (member.id() < 0 || member.name().isEmpty() || generator.random().nextInt(8) > 0) {
                List<?> candidates = switch (member.type()) {
                    case STRING -> STRINGS;
                    case BOOL -> List.of(true, false);
                    case DOUBLE -> List.of(0.0, 2.0, -0.25);
                    default -> INTEGERS;
                };
                values.put(member.toString(), generator.pickElement(candidates));
            }
        });
        return values;
    }

    private static @Nullable Object evaluateWithCel(Program program, TestValues values) {
        try {
            return program.eval(values.createCelVariables());
        } catch (CelEvaluationException _) {
            return null;
        }
    }
}
