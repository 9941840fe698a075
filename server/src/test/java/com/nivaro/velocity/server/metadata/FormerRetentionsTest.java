package com.nivaro.velocity.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The metadata group's check for harmful changes, after the versions that had a retention have lost their text. */
class FormerRetentionsTest {
    private static final String FIRST_TEXT = "streams:\n  logins: {fields: {user: string}, primary_key: user}\n";
    private static final String TEXT = FIRST_TEXT + """
              charges:
                fields: {card: string}
                primary_key: card
                aggregates: {card: {total: {function: count, window: 30d}, recent: {function: count, window: 5m}}}
            """;
    private static final Schema FIRST = Schema.parse(FIRST_TEXT, "s.yaml");
    private static final List<NodeAddress> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new NodeAddress(id, "zone" + id, "host", id))
            .toList();

    private MetadataState state = MetadataState.createInitial(new ClusterLayout(new UUID(1, 2), 2, NODES), FIRST_TEXT)
            .withSchemas(List.of(FIRST.getSource()));

    /** Whether versions are stored as release 0.2.0 did, without the former retentions. */
    private boolean isFirstLevel;

    @ParameterizedTest
    @CsvSource({"0, 110, true", "50000, 15, true", "0, 110, false"})
    void remembersARetentionWhoseTextIsCompacted(int commentLength, int versionCount, boolean isFinalized) {
        isFirstLevel = !isFinalized;
        addVersion(TEXT + "    retention: 1d\n");
        IntStream.range(0, versionCount).forEach(_ -> addVersion(TEXT + "#" + "c".repeat(commentLength)));
        // The version that a rollback returns to keeps its text.
        Schema latest = addVersion(TEXT.replace("recent", "latest"));
        assertThat(latest.getShortestRetentionMillis())
                .hasSize(isFinalized ? latest.getStreams().size() : 0);
        isFirstLevel = false;
        addVersion(TEXT);
        assertThat(state.schemas()).noneMatch(source -> source.text().contains("retention"));

        assertThatThrownBy(() -> addVersion(TEXT.replace("30d", "1h")))
                .hasMessageContainingAll("charges.card.total", "--allow-aggregate-loss");
        if (isFinalized) {
            assertThat(addVersion(TEXT.replace("5m", "1h")).isPending())
                    .as("a window within the former retention")
                    .isTrue();
        }
    }

    private Schema addVersion(String text) {
        if (isFirstLevel) {
            Schema next = FIRST.resolveHistory(state.schemas()).parseSuccessor(new SchemaSource(text, true), "s.yaml");
            state = new SchemaCommands(FIRST, false).recoverRevision(state, next.getSource());
            return next;
        }
        var command = new MetadataCommand.ApplySchema(
                state.schemas().size(), "s.yaml", new SchemaSource(text, true), Set.of(SchemaRisk.EVENT_LOSS));
        state = new SchemaCommands(FIRST, false).addVersion(state, command);
        return Schema.parseHistory(state.schemas());
    }
}
