package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.checker.ExpectedToFail;
import com.nivaro.velocity.protocol.SchemaSource;
import org.junit.jupiter.api.Test;

class AggregateHistorySizeTest {
    private static final String TEXT = """
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                aggregates: {card: {recent: {function: count, window: %ss}}}
            """;

    /** The metadata has at most 4 MiB, so a history that only grows limits the number of versions. */
    @Test
    @ExpectedToFail(message = "bytes of the revision")
    void boundsTheHistoryOfChangedAggregates() {
        Schema halfway = addVersions(Schema.parse(TEXT.formatted(1000), "1.yaml"));

        assertThat(addVersions(halfway).getSource().compiled().length)
                .as("bytes of the revision")
                .isLessThan(halfway.getSource().compiled().length * 5 / 4);
    }

    private static Schema addVersions(Schema first) {
        Schema schema = first;
        for (int index = 0; index < 50; index++) {
            SchemaSource source = new SchemaSource(TEXT.formatted(1000 + schema.getVersion()), true);
            schema = schema.parseSuccessor(source, "next.yaml").completeSwitch();
        }
        return schema;
    }
}
