package com.nivaro.velocity.server;

import static com.nivaro.velocity.server.InProcessCluster.callUntilUndelayed;
import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.client.AppendOptions;
import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.raft.log.EntryType;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.storage.NodeRecovery;
import com.nivaro.velocity.server.storage.NodeRecovery.Checkpoints;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.wal.ShardLog;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that fill up, fail or hold wrong bytes. A test is skipped where its tool is missing or not permitted. */
@Tag("extended")
public final class DiskFailureTest {
    private static final String STREAM = "transactions";
    private static final AppendOptions SHORT_TIMEOUT = AppendOptions.DEFAULTS.withTimeout(Duration.ofSeconds(3));

    @TempDir
    Path directory;

    /** Runs a node in its own process, which it may halt. It ends with the test's JVM, which holds its input. */
    static final class NodeProcess {
        private NodeProcess() {}

        public static void main(String[] arguments) throws IOException {
            Node.start(Path.of(arguments[0]));
            System.in.transferTo(OutputStream.nullOutputStream());
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    void refusesWritesOnAFullDiskAndResumesWithoutRestart() throws Exception {
        assumeTrue(runProgram("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory.toString()));
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.startAllNodes();
            try (VelocityClient client = cluster.connectClient()) {
                assertThat(appendEvent(client, 1, AppendOptions.DEFAULTS)).isEqualTo(1);
                Path ballastFile = directory.resolve("ballast");
                assertThatThrownBy(() -> fillDisk(ballastFile)).hasMessageContaining("No space left");
                waitUntil(
                        "every owner reports the full disk",
                        () -> client.getStatus().partitions().stream()
                                .allMatch(partition -> partition.replicas().stream()
                                        .anyMatch(replica -> replica.problem().contains("MiB of free disk"))));
                CompletableFuture<Void> checkpoint = client.checkpointAsync();

                assertThat(callUntilUndelayed(() -> catchThrowable(() -> appendEvent(client, 2, SHORT_TIMEOUT))))
                        .isInstanceOfSatisfying(
                                VelocityException.class,
                                refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED));
                assertThat(client.read(STREAM, "card", "card").aggregates().getLong("count_5m"))
                        .isEqualTo(1);

                assertThat(client.getSchemaProgress()).hasSize(6);
                long version = client.submitMetadataCommand(new MetadataCommand.Rebalance(List.of(), List.of()), false)
                        .version();
                waitUntil(
                        "the nodes have stored the metadata",
                        () -> client.getMetadata().version() >= version);

                Files.delete(ballastFile);
                assertThat(appendEvent(client, 2, AppendOptions.DEFAULTS)).isEqualTo(2);
                checkpoint.get(60, TimeUnit.SECONDS);
            }
        } finally {
            runProgram("umount", "--lazy", directory.toString());
        }
    }

    /** The log is opened with O_DSYNC, so a write that exceeds the file size limit fails as an fsync would. */
    @Test
    void stopsAndAcknowledgesNothingMoreAfterAFailedLogWrite() throws Exception {
        assumeTrue(runProgram("prlimit", "--version"));
        try (InProcessCluster cluster = new InProcessCluster(directory, "")) {
            cluster.foundNode(1);
            Process failingNode = startNodeProcess(cluster.getConfigFile(1));
            try {
                cluster.startNode(2);
                cluster.startNode(3);
                try (VelocityClient client = cluster.connectClient()) {
                    appendEvent(client, 1, AppendOptions.DEFAULTS);
                    cluster.stopNode(3);
                    // Every acknowledgement now needs the disk of node 1.
                    appendEvent(client, 2, AppendOptions.DEFAULTS);
                    assertThat(runProgram("prlimit", "--pid", String.valueOf(failingNode.pid()), "--fsize=0"))
                            .isTrue();

                    assertThatThrownBy(() -> appendEvent(client, 3, SHORT_TIMEOUT))
                            .isInstanceOf(VelocityException.class);
                    assertThat(failingNode.waitFor(60, TimeUnit.SECONDS)).isTrue();
                    assertThat(failingNode.exitValue()).isEqualTo(70);

                    cluster.startNode(1);
                    assertThat(appendEvent(client, 3, AppendOptions.DEFAULTS)).isEqualTo(3);
                }
            } finally {
                failingNode.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void keepsTheFilesAndTheLogOfACheckpointThatHasValidChecksumsButCannotBeDecoded() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, "");
                CheckpointStorage storage =
                        new CheckpointStorage(directory.resolve("state"), CheckpointOptions.createUnpaced(1));
                RecordGeneration records = new RecordGeneration(1)) {
            try (PartitionStore store = storage.openPartition(0)) {
                store.writeCheckpoint(
                        new RecoveryPoint(1, 1, new byte[0]),
                        new CheckpointCut(records, List.of(), 0, 0, () -> new byte[0]));
            }
            NodeConfig config = NodeConfig.load(cluster.getConfigFile(1));
            Path logDirectory = directory.resolve("log");
            try (WriteAheadLog log = NodeRecovery.openLog(config, logDirectory, Map.of(0, LogPosition.START))) {
                ShardLog shard = log.openShard(Runnable::run, () -> {});
                LogStorage partitionLog = shard.openPartition(0);
                partitionLog.appendEntry(new LogEntry(1, 1, new byte[] {EntryType.EPOCH_START}));
                partitionLog.appendEntry(new LogEntry(2, 1, new byte[] {EntryType.EPOCH_START}));
                shard.submitBatch();
            }
            Checkpoints checkpoints = NodeRecovery.openStores(config, config.schema(), storage, List.of(0));
            var metadata = new MetadataSnapshot(RecoveryPoint.EMPTY, config.createInitialMetadata());
            try (WriteAheadLog log =
                    NodeRecovery.restoreStatesAndLog(config, logDirectory, storage, checkpoints, metadata)) {
                assertThat(log.takeRecoveredLog(0).entries())
                        .as("the entries after the checkpoint")
                        .extracting(LogEntry::index)
                        .containsExactly(2L);
            }
            checkpoints.states().values().forEach(restored -> restored.state().close());
            assertThat(checkpoints.partitions().get(0).store().hasDamage()).isFalse();
            assertThat(checkpoints.partitions().get(0).getCheckpointPosition()).isEqualTo(new LogPosition(1, 1));
            assertThat(checkpoints.states().get(0).point().index()).isEqualTo(1);
            assertThat(checkpoints.states().get(0).loadFailure()).contains("cannot be decoded");
        }
    }

    /** Returns the card's count. */
    private static long appendEvent(VelocityClient client, int id, AppendOptions options) {
        Event event = Event.withId("e" + id)
                .with("card", "card")
                .with("merchant", "m")
                .with("amount", 1);
        return client.append(STREAM, event, options).aggregates().getLong("count_5m");
    }

    private static void fillDisk(Path file) throws IOException {
        byte[] block = new byte[4096];
        try (OutputStream output = Files.newOutputStream(file)) {
            for (int count = 0; count < 1 << 17; count++) {
                output.write(block);
            }
        }
    }

    private static Process startNodeProcess(Path configFile) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "--enable-native-access=ALL-UNNAMED",
                        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeProcess.class.getName(),
                        configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    public static boolean runProgram(String... command) throws InterruptedException {
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException notInstalled) {
            return false;
        }
    }
}
