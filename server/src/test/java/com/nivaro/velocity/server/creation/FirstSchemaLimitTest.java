package com.nivaro.velocity.server.creation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.VelocityException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class FirstSchemaLimitTest {
    @Test
    void refusesASchemaWhoseAliasesExpandBeyondTheLimit() {
        assertThatCode(() -> FirstSchemaLimit.requireWithinLimit(createSchema(5), 1))
                .doesNotThrowAnyException();
        Schema schema = createSchema(45);

        assertThatThrownBy(() -> FirstSchemaLimit.requireWithinLimit(schema, 1))
                .isInstanceOf(VelocityException.class)
                .hasMessageContaining("above the limit of 3145728");
    }

    private static Schema createSchema(int aliasCount) {
        return Schema.parse(createSchemaText(aliasCount), "test");
    }

    /** Each stream has 300 defaults of 256 bytes. */
    public static String createSchemaText(int aliasCount) {
        String fields = IntStream.range(0, 300)
                .mapToObj(index -> "f%s: {type: string, default: %s}".formatted(index, "~z".repeat(128)))
                .collect(Collectors.joining(", "));
        String aliases = IntStream.range(0, aliasCount)
                .mapToObj(index -> ", s%s: *stream".formatted(index))
                .collect(Collectors.joining());
        return "streams: {first: &stream {primary_key: card, fields: {card: string, %s}}%s}".formatted(fields, aliases);
    }
}
