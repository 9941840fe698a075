package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower beside replicas that lack entries. */
@Tag("extended")
final class ArchiveAfterLossTest {
    @TempDir
    Path directory;

    @Test
    void writesNoCutWithASchemaThatAcceptedDataLossHasTaken() throws IOException {
        try (var fixture = new ArchiveFixture(directory);
                var follower = new RunningFollower(fixture.cluster, fixture.target)) {
            follower.waitForCut();
            String keptText = fixture.client.getMetadata().schemas().getLast().text();
            fixture.cluster.stopNode(3);
            fixture.archiveAllDecisions();
            follower.waitForCut();
            assertThat(fixture.openArchive(null, Fencing.NONE).getSchemaText()).isNotEqualTo(keptText);

            fixture.cluster.stopAllNodes();
            fixture.cluster.startNode(3);
            for (int nodeId : List.of(1, 2)) {
                fixture.cluster.deleteData(nodeId, "");
                fixture.cluster.startNode(nodeId);
            }
            waitUntil("the loss is accepted", () -> {
                InProcessCluster.NODE_IDS.forEach(nodeId -> fixture.client
                        .acceptDataLossAsync(nodeId)
                        .exceptionally(_ -> null)
                        .join());
                return fixture.client.getStatus().problems().stream()
                                .noneMatch(problem -> problem.contains("accept-data-loss"))
                        && follower.messages.stream().anyMatch(message -> message.contains("has lost data"));
            });
            follower.waitForCut();
            assertThat(fixture.openArchive(null, Fencing.NONE).getSchemaText()).isEqualTo(keptText);
        }
    }
}
