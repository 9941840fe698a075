package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store rewrites the segments of the streams that a checkpoint names. */
class ShortenedRetentionTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final String TEXT = """
            streams:
              charges:
                %s
                fields: {card: string}
                primary_key: card
            """;

    @ParameterizedTest
    @CsvSource({
        "retention: 90d, retention: 30d, true",
        "'', retention: 30d, true",
        "retention: 30d, retention: 90d, false",
        "retention: 30d, '', false"
    })
    void namesAStreamInTheNextCheckpointOnlyIfItsRetentionWasShortened(
            String oldSetting, String newSetting, boolean isShortened) {
        Schema first = Schema.parse(TEXT.formatted(oldSetting), "s.yaml");
        try (TestReplica replica = new TestReplica(first, 0, 1, 1)) {
            replica.applySchema(
                    first.parseSuccessor(new SchemaSource(TEXT.formatted(newSetting), false), "s.yaml"), NOW);

            assertThat(replica.getState().beginCheckpoint().recordExpiry().shortenedStreamIds())
                    .isEqualTo(isShortened ? Set.of(0) : Set.of());
        }
    }
}
