package com.nivaro.velocity.processor.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.processor.compiler.SchemaCompiler;
import com.nivaro.velocity.processor.compiler.SchemaException;
import com.nivaro.velocity.processor.definition.CompiledSchema;
import java.util.List;
import java.util.stream.Stream;

/**
 * Compiles the input as a schema, and as one expression of a valid schema. What is accepted must pass {@link
 * CompiledSchemaTarget} in its stored form.
 */
public final class SchemaTextTarget implements FuzzTarget {
    private static final String TEMPLATE = """
            streams:
              transactions:
                fields: {card: {type: string, sensitive: true}, shop: {type: string, default: pos}, amount: int}
                mutable_fields: {declined: {type: bool, default: false}}
                primary_key: card
                state: {limit: {type: int, default: 5}}
                aggregates:
                  card:
                    today: {function: sum, field: amount, window: day, time_zone: Europe/Berlin, where: "!event.declined"}
                    mean: {function: avg, field: amount, window: 24h, resolution: 1h}
                    shops: {function: count_distinct, field: shop, window: lifetime, cap: 7}
                decisions:
                  authorize:
                    target: append
                    parameters: {note: {type: string, optional: true}}
                    on_decline: {declined: "true"}
                    require:
                      - reason: refused
                        condition: |
                          CONDITION
            """;

    static final List<String> CONDITIONS = List.of(
            "aggregates.today + event.amount <= state.limit && aggregates.mean / 2.0 < double(aggregates.shops)",
            "has(params.note) ? -now % 2 == int(params.note) : event.shop in ['a', 1u, b'c', null] || int == int",
            "event.id.contains('a' + event.shop) || {'a': [event][0].time}.a * size([1] + [2]) > 0");

    static String formatSchema(String condition) {
        return TEMPLATE.replace("CONDITION", condition);
    }

    @Override
    public List<byte[]> createSeeds() {
        return Stream.concat(CONDITIONS.stream(), Stream.of(formatSchema("true")))
                .map(text -> text.getBytes(UTF_8))
                .toList();
    }

    @Override
    public void runInput(byte[] input) {
        String text = new String(input, UTF_8);
        compileSchema(text, input.length % 2 == 0);
        compileSchema(formatSchema(text), input.length % 2 == 0);
    }

    private static void compileSchema(String text, boolean isLegacy) {
        CompiledSchema schema;
        try {
            schema = SchemaCompiler.compileSchema(text, "input", List.of(), isLegacy);
        } catch (SchemaException refusal) {
            return;
        }
        CompiledSchemaTarget.checkSchema(schema);
    }
}
