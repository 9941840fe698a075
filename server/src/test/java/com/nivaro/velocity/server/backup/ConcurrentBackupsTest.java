package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.server.InProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConcurrentBackupsTest {
    private static final int CONFLICT_COUNT = 5;

    @Test
    void completesAfterOtherBackupsHaveAbortedFiveAttempts(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient();
                    var executor = Executors.newSingleThreadExecutor()) {
                List<String> retries = new CopyOnWriteArrayList<>();
                var options = new BackupRun.Options(null, 1L << 30, message -> {
                    if (message.startsWith("retrying")) {
                        retries.add(message);
                    }
                });
                Future<BackupRun.Result> result =
                        executor.submit(new BackupRun(client, directory.resolve("target"), options)::takeBackup);
                while (!result.isDone() && retries.size() < CONFLICT_COUNT) {
                    beginOtherBackup(client);
                }

                assertThat(result.get().copiedBytes()).isPositive();
            }
        }
    }

    /** The backup under test can abort this one too. */
    private static void beginOtherBackup(VelocityClient client) {
        CompletableFuture<?>[] answers = IntStream.rangeClosed(1, 3)
                .mapToObj(nodeId -> client.runBackupStepAsync(
                        new BackupTicket(1, 2),
                        BackupStep.BEGIN,
                        Collections.nCopies(client.getLayout().getPartitionCount(), nodeId),
                        Duration.ofMinutes(1)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = catchThrowable(CompletableFuture.allOf(answers)::join);
    }
}
