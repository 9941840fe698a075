package com.nivaro.velocity.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaStateTest {
    private static final long AS_OF = 100_000;
    private static final String TEXT = """
            streams:
              charges:
                fields: {card: string}
                primary_key: card
                aggregates: {card: {count: {function: count, window: 1h}}}
            """;

    @ParameterizedTest
    @CsvSource({"99000, true, true", "99000, false, false", "900000, true, false"})
    void waitsForASwitchThatOnlyTheDelayOfGuardsPostpones(
            long completionTime, boolean includesBackfill, boolean expectsActivity) {
        Schema pending =
                Schema.parse(TEXT, "1.yaml").parseSuccessor(new SchemaSource(TEXT.replace("1h", "1s"), true), "2.yaml");
        var awaited = new SchemaProgress.AwaitedAggregate(
                "charges", new SchemaProgress.IncompleteAggregate("card", "count", completionTime));
        var progress = new SchemaProgress(
                2,
                List.of(),
                new SchemaReadiness(pending.getRevision(), false, List.of()),
                List.of(),
                List.of(awaited),
                List.of(new SchemaProgress.Expiry(AS_OF, 0, 0)),
                List.of(SchemaProgress.NO_ERASURE),
                List.of());

        String activity = new SchemaState(List.of(), pending, List.of(progress)).findActivity(includesBackfill);

        assertThat(activity)
                .isEqualTo(expectsActivity ? "waiting for the metadata group to switch to version 2" : null);
    }
}
