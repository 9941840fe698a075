package com.nivaro.velocity.processor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A text without its compiled form passes for a schema of 0.1.0, whose streams hash and route differently. */
class LostCompiledSchemaTest {
    private static final String TEXT =
            "streams: {charges: {fields: {card: {type: string, sensitive: true}}, primary_key: card}}";
    private static final Schema COMPILED = Schema.parse(TEXT, "s.yaml");
    private static final Schema FROM_TEXT = Schema.parseHistory(List.of(new SchemaSource(TEXT, false)));

    @Test
    void refusesACheckpointOfTheCompiledSchema() {
        try (PartitionState state = new PartitionState(COMPILED, 0, 1, 1, null)) {
            byte[] metadata = state.beginCheckpoint().encodeMetadata();
            assertThatThrownBy(() -> new PartitionState(FROM_TEXT, 0, 1, 1, metadata).close())
                    .hasMessageContaining("another schema");
        }
    }

    @Test
    void keepsTheOriginOfAReleasedSchemaOnceItIsStoredCompiled() {
        assertThat(Schema.parseHistory(List.of(FROM_TEXT.getSource())).getOriginChecksum())
                .isEqualTo(FROM_TEXT.getFingerprint())
                .isNotEqualTo(COMPILED.getOriginChecksum());
    }
}
