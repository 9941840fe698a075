package com.nivaro.velocity.server.creation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirstSchemaLimitTest {
    @Test
    void refusesASchemaWhoseAliasesExpandBeyondTheLimit() {
        assertThatCode(() -> FirstSchemaLimit.requireWithinLimit(createSchema(5), 1))
                .doesNotThrowAnyException();
        Schema schema = createSchema(45);

        assertThatThrownBy(() -> FirstSchemaLimit.requireWithinLimit(schema, 1))
                .isInstanceOf(VelocityException.class)
                .hasMessageContaining("above the limit of 3145728");
    }

    /** Each stream has 300 defaults of 256 bytes. */
    private static Schema createSchema(int aliasCount) {
        String fields = IntStream.range(0, 300)
                .mapToObj(index -> "f%s: {type: string, default: %s}".formatted(index, "~z".repeat(128)))
                .collect(Collectors.joining(", "));
        String aliases = IntStream.range(0, aliasCount)
                .mapToObj(index -> ", s%s: *stream".formatted(index))
                .collect(Collectors.joining());
        return Schema.parse(
                "streams: {first: &stream {primary_key: card, fields: {card: string, %s}}%s}"
                        .formatted(fields, aliases),
                "test");
    }
}
