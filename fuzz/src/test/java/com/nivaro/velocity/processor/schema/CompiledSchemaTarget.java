package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.fuzz.FuzzTarget;
import com.nivaro.velocity.processor.compiler.SchemaCompiler;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.CompiledSchema;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.SchemaCodec;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.expression.Evaluator;
import com.nivaro.velocity.processor.expression.Member;
import com.nivaro.velocity.processor.expression.MemberValues;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;

/** Decodes a compiled schema. What is accepted must encode again, and its expressions and windows must run. */
public final class CompiledSchemaTarget implements FuzzTarget {
    private static final long LOG_TIME = 1_800_000_000_000L;

    /** Every member has the given presence, and is 1 or "a". */
    private record UniformValues(Presence presence) implements MemberValues {
        @Override
        public Presence loadMember(Member member) {
            return presence;
        }

        @Override
        public long getNumber(Member member) {
            return 1;
        }

        @Override
        public ByteReader openText(Member member) {
            return new ByteReader(new byte[] {1 << 2, 'a'});
        }
    }

    static void checkSchema(CompiledSchema schema) {
        byte[] encoded = encodeSchema(schema);
        assertThat(encodeSchema(SchemaCodec.readSchema(new ByteReader(encoded))))
                .isEqualTo(encoded);
        for (MemberValues.Presence presence : MemberValues.Presence.values()) {
            Evaluator evaluator = new Evaluator(new UniformValues(presence));
            for (StreamDefinition stream : schema.streams()) {
                stream.keys().forEach(key -> key.aggregates().forEach(aggregate -> runAggregate(aggregate, evaluator)));
                stream.decisions().forEach(decision -> runDecision(decision, evaluator));
            }
        }
    }

    @Override
    public List<byte[]> createSeeds() {
        return SchemaTextTarget.CONDITIONS.stream()
                .map(SchemaTextTarget::formatSchema)
                .map(text -> encodeSchema(SchemaCompiler.compileSchema(text, "seed", List.of(), true)))
                .toList();
    }

    @Override
    public void runInput(byte[] input) {
        CompiledSchema schema;
        try {
            schema = SchemaCodec.readSchema(new ByteReader(input));
        } catch (MalformedDataException damage) {
            return;
        }
        checkSchema(schema);
    }

    private static void runAggregate(AggregateDefinition aggregate, Evaluator evaluator) {
        assertThat(aggregate.window().hasSameMeaning(aggregate.window())).isTrue();
        aggregate.window().getCutoff(LOG_TIME);
        if (aggregate.filter() != null) {
            aggregate.filter().matches(evaluator);
        }
    }

    private static void runDecision(DecisionDefinition decision, Evaluator evaluator) {
        for (DecisionDefinition.Requirement requirement : decision.requirements()) {
            evaluator.exceedsCostLimit(requirement.condition());
            for (boolean usesV010Rules : List.of(false, true)) {
                assertThat(evaluator.evaluateExpression(requirement.condition(), usesV010Rules))
                        .isBetween(0L, 1L);
            }
        }
    }

    private static byte[] encodeSchema(CompiledSchema schema) {
        ByteWriter writer = new ByteWriter();
        SchemaCodec.writeSchema(schema, writer);
        return writer.toByteArray();
    }
}
