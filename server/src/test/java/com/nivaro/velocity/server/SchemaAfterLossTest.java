package com.nivaro.velocity.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica set has missed a schema change, and loses data while the nodes of the metadata group are down. */
@Tag("extended")
final class SchemaAfterLossTest {
    private static final String STREAM = "transactions";

    @Test
    void servesNothingUnderAReplacedSchema(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startSixNodes();
            try (VelocityClient client = cluster.connectClient()) {
                ClusterLayout layout = client.getLayout();
                String card = IntStream.iterate(0, index -> index + 1)
                        .mapToObj(index -> "card-" + index)
                        .filter(key -> layout.hasReplica(layout.findPartition(key), 6))
                        .findFirst()
                        .orElseThrow();
                cluster.stopNode(6);
                String text = Files.readString(directory.resolve("schema.yaml"))
                        .replaceFirst(
                                "        count_5m:", "        largest: {function: max, field: amount, window: 5m}\n$0");
                client.submitMetadataCommand(
                        new MetadataCommand.ApplySchema(1, "schema", new SchemaSource(text, false), Set.of()), false);
                InProcessCluster.waitUntil(
                        "the partition has version 2",
                        () -> client.read(STREAM, "card", card)
                                .aggregates()
                                .getValues()
                                .containsKey("largest"));

                cluster.stopAllNodes();
                cluster.startNode(6);
                for (int nodeId : List.of(4, 5)) {
                    cluster.deleteData(nodeId, "");
                    cluster.startNode(nodeId);
                }
                int partition = layout.findPartition(card);
                InProcessCluster.waitUntil("the partition has an owner", () -> {
                    List.of(4, 5, 6)
                            .forEach(nodeId -> client.acceptDataLossAsync(nodeId)
                                    .exceptionally(_ -> null)
                                    .join());
                    return client.getStatus().partitions().get(partition).ownerNodeId() > 0;
                });
                Event charge = Event.withId("charge")
                        .with("card", card)
                        .with("merchant", "merchant")
                        .with("amount", 7);
                Duration timeout = Duration.ofSeconds(1);
                assertThatThrownBy(() -> client.append(STREAM, charge, AppendOptions.DEFAULTS.withTimeout(timeout)))
                        .isInstanceOf(VelocityException.class);
                assertThatThrownBy(() -> client.read(STREAM, "card", card, ReadOptions.DEFAULTS.withTimeout(timeout)))
                        .isInstanceOf(VelocityException.class);
                InProcessCluster.waitUntil(
                        "status names the cause",
                        () -> client.getStatus().partitions().get(partition).replicas().stream()
                                .anyMatch(replica -> replica.problem().contains("waiting for the metadata group")));

                for (int nodeId : InProcessCluster.NODE_IDS) {
                    cluster.startNode(nodeId);
                }

                assertThat(client.append(STREAM, charge).aggregates().getValues())
                        .containsEntry("largest", 7L);
            }
        }
    }
}
