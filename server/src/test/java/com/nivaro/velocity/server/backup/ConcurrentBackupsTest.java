package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.network.ChannelStreams;
import com.nivaro.velocity.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConcurrentBackupsTest {
    private static final int CONFLICT_COUNT = 5;
    private static final int SOURCE_ID = 1;

    private int cutCount;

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

    @Test
    void keepsTheFilesOfARunningDownloadDuringLaterCuts(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient();
                    var downloads = new Downloads(client)) {
                BackupTicket slow = takeCut(client);
                downloads.beginDownload(slow, 0);
                BackupTicket unused = takeCut(client);
                takeCut(client);
                takeCut(client);

                downloads.beginDownload(slow, 1);
                assertThatThrownBy(() -> downloads.beginDownload(unused, 0)).matches(BackupSources::isConflict);
            }
        }
    }

    @Test
    void refusesAFifthDownloadUntilAnotherHasFailed(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient();
                    var downloads = new Downloads(client)) {
                BackupTicket failed = takeCut(client);
                ChannelStreams failedStreams = downloads.beginDownload(failed, 0);
                for (int index = 0; index < 3; index++) {
                    downloads.beginDownload(takeCut(client), 0);
                }
                BackupTicket fifth = takeCut(client);
                assertThatThrownBy(() -> downloads.beginDownload(fifth, 0)).matches(BackupSources::isConflict);

                failedStreams.close();
                InProcessCluster.waitUntil(
                        "the fifth download is served",
                        () -> catchThrowable(() -> downloads.beginDownload(fifth, 0)) == null);
                takeCut(client);
                takeCut(client);
                assertThatThrownBy(() -> downloads.beginDownload(failed, 1)).hasMessageContaining("retains no files");
            }
        }
    }

    /** Downloads from {@link #SOURCE_ID} that receive the first byte of a partition and then wait. */
    private static final class Downloads implements AutoCloseable {
        private final EventLoopGroup loops =
                NettyTransport.createEventLoopGroup(1, new DefaultThreadFactory("test"), System::nanoTime);
        private final NodeAddress node;

        Downloads(VelocityClient client) {
            node = client.getLayout().getNode(SOURCE_ID);
        }

        ChannelStreams beginDownload(BackupTicket ticket, int partition) throws IOException {
            ChannelStreams streams = ChannelStreams.connect(loops, node, null);
            BackupDownload.sendHello(streams, ticket, partition);
            assertThat(streams.getInput().read()).isNotNegative();
            return streams;
        }

        @Override
        public void close() {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private BackupTicket takeCut(VelocityClient client) {
        var ticket = new BackupTicket(0, ++cutCount);
        List<Integer> nodeIds = Collections.nCopies(client.getLayout().getPartitionCount(), SOURCE_ID);
        for (BackupStep step : BackupStep.values()) {
            client.runBackupStepAsync(ticket, step, nodeIds, Duration.ofMinutes(1))
                    .join();
        }
        return ticket;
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
