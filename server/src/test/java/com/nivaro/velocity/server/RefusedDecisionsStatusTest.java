package com.nivaro.velocity.server;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaRisk;
import com.nivaro.velocity.protocol.SchemaSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
final class RefusedDecisionsStatusTest {
    private static final String FIRST_TEXT = """
            streams:
              charges:
                fields: {card: string}
                primary_key: card
            """;
    private static final String SECOND_TEXT = FIRST_TEXT + "    retention: 1h\n";
    private static final String THIRD_TEXT = SECOND_TEXT + """
                aggregates: {card: {total: {function: count, window: lifetime}}}
                decisions:
                  check: {target: key, require: [{condition: "aggregates.total < 5", reason: too_many}]}
            """;

    @Test
    void reportsThePartitionWhoseDecisionReadsAnAggregateOverDeletedEvents(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            Files.writeString(directory.resolve("schema.yaml"), FIRST_TEXT);
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                long eventTime = System.currentTimeMillis() - Duration.ofDays(2).toMillis();
                client.append("charges", Event.withId("e").with("card", "c").withTime(eventTime));
                applySchema(client, 1, SECOND_TEXT);
                client.checkpoint();

                applySchema(client, 2, THIRD_TEXT);

                InProcessCluster.waitUntil(
                        "the status reports the refusals",
                        () -> client.getStatus().problems().stream()
                                .anyMatch(problem -> problem.startsWith("1 partition(s) refuse decisions")));
            }
        }
    }

    private static void applySchema(VelocityClient client, int baseVersion, String text) {
        client.submitMetadataCommand(
                new MetadataCommand.ApplySchema(
                        baseVersion, "s.yaml", new SchemaSource(text, false), Set.of(SchemaRisk.values())),
                false);
        InProcessCluster.waitUntil(
                "every partition has the version",
                () -> client.getSchemaProgress().stream().allMatch(partition -> partition.version() > baseVersion));
    }
}
