package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.DeletedReplicaPurge.DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.ShardStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeletedReplicaPurgeTest {
    @TempDir
    Path directory;

    private int startedCount;
    private int completedCount;

    @Test
    void isReportedThroughARestartUntilAPurgeThatBeganAfterTheLastDeletionHasEnded() throws IOException {
        createPurge().recordDeletion(0);
        DeletedReplicaPurge purge = createPurge();
        purge.advancePurge(DELAY_NANOS - 1);
        assertThat(startedCount).isZero();

        purge.advancePurge(DELAY_NANOS);
        purge.recordDeletion(DELAY_NANOS);
        completedCount = 1;
        purge.advancePurge(2 * DELAY_NANOS);
        assertThat(isReported(purge)).isTrue();

        completedCount = 2;
        purge.advancePurge(2 * DELAY_NANOS);
        assertThat(isReported(purge)).isFalse();
        assertThat(isReported(createPurge())).isFalse();
    }

    @Test
    @Tag("extended")
    void reportsTheLogOfADrainedNodeUntilItIsPurged() throws IOException {
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startSixNodes();
            try (VelocityClient client = cluster.connectClient()) {
                client.append(
                        "transactions",
                        Event.withId("e")
                                .with("card", "c")
                                .with("merchant", "m")
                                .with("amount", 1));
                InProcessCluster.waitForMoves(
                        client,
                        client.submitMetadataCommand(new MetadataCommand.Rebalance(List.of(), List.of(1)), false));
                InProcessCluster.waitUntil("the log is reported", () -> hasUnpurgedLog(client));
                for (int attempt = 0; hasUnpurgedLog(client); attempt++) {
                    assertThat(attempt).as("the log is purged").isLessThan(300);
                    LockSupport.parkNanos(1_000_000_000);
                }
                assertThat(directory.resolve("data-1/unpurged-log")).doesNotExist();
            }
        }
    }

    private static boolean hasUnpurgedLog(VelocityClient client) {
        return client.getStatus().nodes().stream()
                .anyMatch(node -> node.id() == 1
                        && (!node.reachable() || node.counters().containsKey(ShardStatus.HAS_UNPURGED_LOG)));
    }

    private DeletedReplicaPurge createPurge() {
        return new DeletedReplicaPurge(
                directory.resolve("marker"),
                () -> {
                    int number = ++startedCount;
                    return () -> completedCount >= number;
                },
                0);
    }

    private static boolean isReported(DeletedReplicaPurge purge) {
        Map<String, Long> counters = new HashMap<>();
        purge.addCounters(counters);
        return counters.containsKey(ShardStatus.HAS_UNPURGED_LOG);
    }
}
