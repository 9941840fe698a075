package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createCharge;
import static com.nivaro.velocity.server.backup.PaymentTraffic.createRefund;
import static com.nivaro.velocity.server.http.RolledBackDisksTest.copyInPlace;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower beside replicas that lack entries. */
@Tag("extended")
final class ArchiveAfterLossTest {
    private static final List<Integer> MAJORITY = List.of(1, 2);
    private static final Duration MAX_LAG = Duration.ofMinutes(5);

    @TempDir
    Path directory;

    /** No caller but the follower has seen the refund, and it is restarted too. */
    @Test
    void stopsDecisionsAfterARollbackOfDisksThatLostAnArchivedRefund() throws IOException {
        try (var fixture = new ArchiveFixture(directory)) {
            fixture.archiveAllDecisions();
            fixture.client.append(STREAM, createCharge(1));
            fixture.client.close();
            fixture.cluster.stopNode(3);
            MAJORITY.forEach(fixture.cluster::stopNode);
            for (int nodeId : MAJORITY) {
                copyInPlace(directory.resolve("source/data-" + nodeId), directory.resolve("snapshot-" + nodeId));
                fixture.cluster.startNode(nodeId);
            }
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG);
                    VelocityClient client = fixture.cluster.connectClient()) {
                follower.waitForCut();
                assertThat(client.decide(STREAM, createRefund(1, 1)).approved()).isTrue();
            }

            MAJORITY.forEach(fixture.cluster::stopNode);
            for (int nodeId : MAJORITY) {
                fixture.cluster.deleteMarker(nodeId);
                copyInPlace(directory.resolve("snapshot-" + nodeId), directory.resolve("source/data-" + nodeId));
            }
            fixture.cluster.startAllNodes();
            try (var follower = new RunningFollower(fixture.cluster, fixture.target, MAX_LAG);
                    VelocityClient client = fixture.cluster.connectClient()) {
                follower.waitForCut();
                InProcessCluster.assertRefused(
                        ErrorCode.RESTORE_NOT_ACCEPTED, () -> client.decide(STREAM, createRefund(-1, 1)));
                assertThat(follower.messages).anyMatch(message -> message.contains("rollback of disks"));

                client.acceptRestore();
                assertThat(client.decide(STREAM, createRefund(1, 1)).approved()).isTrue();
            }
        }
    }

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
            for (int nodeId : MAJORITY) {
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
