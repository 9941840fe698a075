package com.nivaro.velocity.processor.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.change.SchemaEffects;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HashAggregatesTest {
    private static final String TEMPLATE = """
            streams:
              charges:
                fields: {card: string, device: {type: string, sensitive: true}, session: string}
                primary_key: card
                aggregates:
                  card:
                    %s: {function: last, field: device, window: 1h}
                    %s: {function: last, field: session, window: 1h}
            """;

    private Schema schema = Schema.parse(TEMPLATE.formatted("device_a", "session_a"), "test");

    @Test
    void listsEveryNameThatHasReturnedHashesAfterRenames() {
        applyVersion("device_b", "session_b");
        applyVersion("device_c", "session_c");

        assertThat(HashAggregates.listHashIds(
                        schema, schema.getStreams().getFirst().getPrimaryKey()))
                .containsExactly(0, 2, 4);
    }

    @Test
    void refusesClearStringsUnderANameThatHasReturnedHashes() {
        assertThatThrownBy(() -> applyVersion("device_b", "device_a")).hasMessageContaining("has returned hashes");
        applyVersion("device_b", "session_b");
        applyVersion("device_c", "session_c");

        assertThatThrownBy(() -> applyVersion("device_c", "device_b")).hasMessageContaining("has returned hashes");
    }

    /** Decodes the stored form, as a restarted node does. */
    private void applyVersion(String hashName, String clearName) {
        Schema next = schema.parseSuccessor(new SchemaSource(TEMPLATE.formatted(hashName, clearName), false), "test");
        new SchemaEffects(schema, next, Set.of(SchemaRisk.values()), List.of()).requireAllowed();
        schema = schema.resolveSuccessor((next.isPending() ? next.completeSwitch() : next).getSource());
    }
}
