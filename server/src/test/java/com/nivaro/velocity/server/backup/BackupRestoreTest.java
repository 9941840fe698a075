package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.assertRefused;
import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.nivaro.velocity.client.ReadOptions;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.server.DiskFailureTest;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.StoredBackups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Backs one cluster up under load. The tests that restore or damage the result share it. */
@Tag("extended")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
final class BackupRestoreTest {
    private static final long UNLIMITED_RATE = 1L << 40;

    private Path directory;
    private Path target;
    private InProcessCluster cluster;
    private VelocityClient client;
    private PaymentTraffic traffic;
    private Set<Integer> requiredRefunds;
    private BackupRun.Result backup;

    @BeforeAll
    void takeBackupUnderLoad(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        target = directory.resolve("backups");
        cluster = new InProcessCluster(Files.createDirectory(directory.resolve("source")), "");
        cluster.startAllNodes();
        client = cluster.connectClient();
        try (var running = new PaymentTraffic(client)) {
            traffic = running;
            traffic.waitForRefunds(100);
            takeBackup(target);
            requiredRefunds = traffic.waitForRefunds(20);
            backup = takeBackup(target);
        }
    }

    @AfterAll
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void restoresAConsistentClusterThatRefusesOldTokensAndAtFirstDecisions() throws Exception {
        int refunded = Collections.min(requiredRefunds);
        Token oldToken =
                client.append(STREAM, PaymentTraffic.createCharge(refunded)).getToken();
        try (InProcessCluster restored = restoreCluster(target, "restored");
                VelocityClient restoredClient = restored.connectClient()) {
            traffic.assertConsistent(restoredClient, requiredRefunds);
            assertRefused(
                    ErrorCode.INVALID_TOKEN,
                    () -> restoredClient.read(
                            STREAM, "card", "card-0", ReadOptions.DEFAULTS.withMinPosition(oldToken)));
            assertRefused(
                    ErrorCode.RESTORE_NOT_ACCEPTED,
                    () -> restoredClient.decide(STREAM, PaymentTraffic.createRefund(-1, refunded)));
            // After a conflict, import and the connector try decisions that may be no guards, and must not stop at
            // them.
            assertRefused(
                    ErrorCode.INVALID_INPUT,
                    () -> restoredClient.append(
                            STREAM,
                            PaymentTraffic.createCharge(refunded)
                                    .withDecision("refund")
                                    .withParameter("amount", 1)));
            InProcessCluster.waitForProblem(restoredClient, "velocity restore accept");

            assertThat(restoredClient.acceptRestore()).contains(backup.backup().cutTime());
            assertThat(restoredClient
                            .decide(STREAM, PaymentTraffic.createRefund(refunded, refunded))
                            .replayed())
                    .isTrue();
            assertThat(restoredClient
                            .decide(STREAM, PaymentTraffic.createRefund(-1, refunded))
                            .approved())
                    .isFalse();
            assertRefused(
                    ErrorCode.IDENTITY_CONFLICT,
                    () -> restoredClient.decide(STREAM, PaymentTraffic.createRefund(refunded, refunded + 1)));
            assertThat(restoredClient
                            .append(STREAM, PaymentTraffic.createCharge(refunded))
                            .isDuplicate())
                    .isTrue();
        }
        assertThat(client.acceptRestore()).isEmpty();
    }

    @Test
    void namesDamagedFilesAndCopiesOnlyWhatTheTargetLacks() throws Exception {
        Path copy = directory.resolve("damaged");
        BackupRun.Result first = takeBackup(copy);
        StoredBackups backups = new StoredBackups(copy);
        assertThat(backups.verifyBackups(null).problems()).isEmpty();
        List<Path> files = listFiles(copy, "window-").subList(0, 3);
        byte[] content = Files.readAllBytes(files.get(0));
        content[content.length / 2] ^= 1;
        Files.write(files.get(0), content);
        Files.write(files.get(1), new byte[1]);
        Files.delete(files.get(2));
        assertThat(backups.verifyBackups(null).problems())
                .hasSize(3)
                .anyMatch((files.get(0) + " fails its checksum")::equals)
                .anyMatch(problem -> problem.startsWith(files.get(1) + " has 1 bytes"))
                .anyMatch((files.get(2) + " is missing")::equals);
        assertThatThrownBy(() -> restoreCluster(copy, "incomplete")).hasMessageContaining(copy + "/files/");

        Files.delete(files.get(0));
        BackupRun.Result second = takeBackup(copy);
        assertThat(second.copiedBytes()).isLessThan(first.copiedBytes());
        assertThat(backups.verifyBackups(null).problems()).isEmpty();
        assertThat(backups.pruneBackups(1).deletedIds())
                .containsExactly(first.backup().id());
        StoredBackups.Verification verification = backups.verifyBackups(null);
        assertThat(verification.problems()).isEmpty();
        assertThat(listFiles(copy.resolve("files"), "")).hasSize((int) verification.fileCount());
    }

    @Test
    void prunesNothingThatIsNewerThanTheLastBackupThatCanBeRestored() throws Exception {
        Path copy = directory.resolve("pruned");
        String oldestId = takeBackup(copy).backup().id();
        String intactId = takeBackup(copy).backup().id();
        List<Path> earlierFiles = listFiles(copy, "");
        client.append(STREAM, PaymentTraffic.createCharge(1));
        String damagedId = takeBackup(copy).backup().id();
        Files.delete(listFiles(copy.resolve("files"), "manifest").stream()
                .filter(file -> !earlierFiles.contains(file))
                .findFirst()
                .orElseThrow());

        StoredBackups.Pruning pruning = new StoredBackups(copy).pruneBackups(1);
        assertThat(pruning.deletedIds()).containsExactly(oldestId);
        assertThat(pruning.problems()).singleElement().asString().contains(damagedId);
        assertThat(new StoredBackups(copy).verifyBackups(intactId).problems()).isEmpty();
    }

    @Test
    void reportsAnOverdueBackupUntilTheNext() throws Exception {
        Path copy = directory.resolve("overdue");
        new BackupRun(client, copy, new BackupRun.Options(null, UNLIMITED_RATE, Duration.ofSeconds(1), _ -> {}))
                .takeBackup();
        BooleanSupplier isOverdue = () ->
                client.getStatus().problems().stream().anyMatch(problem -> problem.contains("the last backup is"));
        InProcessCluster.waitUntil("the backup is overdue", isOverdue);
        BackupSummary unscheduled = new BackupRun(
                        client, copy, new BackupRun.Options(null, UNLIMITED_RATE, Duration.ZERO, _ -> {}))
                .takeBackup()
                .backup();
        InProcessCluster.waitUntil(
                "the unscheduled backup is recorded",
                () -> client.getMetadata().lastBackup().cutTimeMillis()
                        == unscheduled.cutTime().toEpochMilli());
        assertThat(client.getMetadata().lastBackup().maxAgeMillis()).isEqualTo(1000);
        InProcessCluster.waitUntil("the schedule is overdue again", isOverdue);
        takeBackup(copy);
        InProcessCluster.waitUntil("no backup is overdue", () -> !isOverdue.getAsBoolean());
    }

    @Test
    void keepsTheLostIntervalOfARestoreThatWasNeverAccepted() throws Exception {
        Path copy = directory.resolve("unaccepted-backups");
        try (InProcessCluster restored = restoreCluster(target, "unaccepted");
                VelocityClient restoredClient = restored.connectClient()) {
            new BackupRun(restoredClient, copy, new BackupRun.Options(null, UNLIMITED_RATE, _ -> {})).takeBackup();
        }
        NodeRestore restore = new StoredBackups(copy).openBackup(null);
        try (InProcessCluster other = createCluster("restored-twice", restore.createClusterId())) {
            restore.restoreNode(NodeConfig.load(other.getConfigFile(1)), _ -> {});
        }
        assertThat(restore.getLostSince())
                .isEqualTo(backup.backup().cutTime())
                .isBefore(restore.getSummary().cutTime());
    }

    @Test
    void refusesToOverwriteDataOrToReuseAClusterId() throws Exception {
        NodeRestore restore = new StoredBackups(target).openBackup(null);
        assertThatThrownBy(() -> restore.restoreNode(NodeConfig.load(cluster.getConfigFile(1)), _ -> {}))
                .hasMessageContaining("set `cluster_id: ");
        try (InProcessCluster other = createCluster("occupied", restore.createClusterId())) {
            NodeConfig config = NodeConfig.load(other.getConfigFile(1));
            String olderId =
                    new StoredBackups(target).listBackups(_ -> {}).getFirst().id();
            assertThatThrownBy(
                            () -> new StoredBackups(target).openBackup(olderId).restoreNode(config, _ -> {}))
                    .hasMessageContaining("was not made for backup id=" + olderId);
            Files.createDirectories(config.dataDirectory().resolve("state"));
            assertThatThrownBy(() -> restore.restoreNode(config, _ -> {})).hasMessageContaining("is not empty");
        }
    }

    @Test
    void keepsANodeFromStartingUntilAFailedRestoreIsRepeated() throws Exception {
        Path copy = directory.resolve("repaired");
        takeBackup(copy);
        Path file = listFiles(copy, "entries").getFirst();
        byte[] content = Files.readAllBytes(file);
        Files.write(file, new byte[content.length]);
        NodeRestore restore = new StoredBackups(copy).openBackup(null);
        try (InProcessCluster other = createCluster("interrupted", restore.createClusterId())) {
            NodeConfig config = NodeConfig.load(other.getConfigFile(1));
            assertThatThrownBy(() -> restore.restoreNode(config, _ -> {})).hasMessage(file + " fails its checksum");
            assertThatThrownBy(() -> other.startNode(1)).hasMessageContaining("unfinished restore");
            Files.write(file, content);
            restore.restoreNode(config, _ -> {});
            NodeRestore.requireNoPartialRestore(config.dataDirectory());
        }
    }

    @Test
    void keepsEarlierBackupsAndCommitsNoneWhenTheTargetIsFull() throws Exception {
        Path disk = Files.createDirectory(directory.resolve("small"));
        assumeTrue(DiskFailureTest.runProgram("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk.toString()));
        try {
            BackupSummary first = takeBackup(disk).backup();
            Path ballastFile = disk.resolve("ballast");
            assertThatThrownBy(() -> Files.write(ballastFile, new byte[32 << 20]))
                    .hasMessageContaining("No space left");
            assertThatThrownBy(() -> takeBackup(disk)).hasMessageStartingWith(disk + " is full");
            assertThat(new StoredBackups(disk).listBackups(_ -> {})).containsExactly(first);

            Files.delete(ballastFile);
            takeBackup(disk);
            StoredBackups.Verification verification = new StoredBackups(disk).verifyBackups(null);
            assertThat(verification.ids()).hasSize(2);
            assertThat(verification.problems()).isEmpty();
        } finally {
            DiskFailureTest.runProgram("umount", "--lazy", disk.toString());
        }
    }

    @Test
    void completesWhenASourceNodeStopsDuringTheCopy() throws Exception {
        Path copy = directory.resolve("resumed");
        List<String> messages = new ArrayList<>();
        // At this rate the copy is still running at its first progress message.
        var options = new BackupRun.Options(null, backup.backup().byteCount() / 12, message -> {
            if (messages.isEmpty()) {
                cluster.stopNode(2);
            }
            messages.add(message);
        });
        new BackupRun(client, copy, options).takeBackup();
        cluster.startAllNodes();
        assertThat(messages).anyMatch(message -> message.startsWith("retrying: cannot copy"));
        try (InProcessCluster restored = restoreCluster(copy, "after-failure");
                VelocityClient restoredClient = restored.connectClient()) {
            traffic.assertConsistent(restoredClient, traffic.waitForRefunds(0));
        }
    }

    private BackupRun.Result takeBackup(Path targetDirectory) throws IOException, InterruptedException {
        return new BackupRun(client, targetDirectory, new BackupRun.Options(null, UNLIMITED_RATE, _ -> {}))
                .takeBackup();
    }

    private InProcessCluster createCluster(String name, UUID clusterId) throws IOException {
        var created = new InProcessCluster(Files.createDirectory(directory.resolve(name)), "", clusterId);
        Files.copy(
                directory.resolve("source/secret"),
                directory.resolve(name, "secret"),
                StandardCopyOption.REPLACE_EXISTING);
        return created;
    }

    private InProcessCluster restoreCluster(Path source, String name) throws IOException {
        NodeRestore restore = new StoredBackups(source).openBackup(null);
        InProcessCluster restored = createCluster(name, restore.createClusterId());
        for (int nodeId : InProcessCluster.NODE_IDS) {
            restore.restoreNode(NodeConfig.load(restored.getConfigFile(nodeId)), _ -> {});
        }
        restored.startAllNodes();
        return restored;
    }

    private static List<Path> listFiles(Path root, String namePrefix) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> Files.isRegularFile(path)
                            && path.getFileName().toString().startsWith(namePrefix))
                    .sorted()
                    .toList();
        }
    }
}
