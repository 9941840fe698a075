package com.nivaro.velocity.server.backup;

import static com.nivaro.velocity.server.InProcessCluster.waitUntil;
import static com.nivaro.velocity.server.backup.PaymentTraffic.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.client.Event;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.state.CheckpointMetadata;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.archive.ArchiveFollower;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.ErasureWatermark;
import com.nivaro.velocity.storage.backup.BackupFile;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore applies every erasure that its target has recorded, or fails. */
@Tag("extended")
final class RestoredErasuresTest {
    private static final String OPTION = "--allow-unread-erasures";
    private static final List<String> CARDS =
            IntStream.range(0, 30).mapToObj(number -> "card-" + number).toList();

    @TempDir
    Path directory;

    @Test
    void needsAnAcceptanceBesideAFileThatCannotBeReadAndAppliesAllOthers() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            List<String> undamagedCards = CARDS.stream()
                    .filter(card -> appendEvent(fixture.client, STREAM, card) != 0)
                    .toList();
            String firstId = fixture.takeBackup();
            CARDS.forEach(card -> fixture.client.erase(STREAM, card));
            String secondId = fixture.takeBackup();
            fixture.cluster.stopAllNodes();
            var target = new BackupTarget(fixture.target);
            var unreachable = new StoredBackups(ObservedStore.createStore(fixture.target, name -> {
                if (name.startsWith(secondId)) {
                    throw new ObjectStoreException("status=503", null);
                }
            }));
            assertRefused(unreachable.openBackup(firstId), "status=503");

            BackupFile manifest = BackupTarget.listStateFiles(target.readCatalog(secondId), 0).stream()
                    .filter(file -> file.name().equals("manifest"))
                    .findFirst()
                    .orElseThrow();
            Files.write(Path.of(target.formatLocation(0, manifest)), new byte[(int) manifest.byteCount()]);
            NodeRestore restore = new StoredBackups(fixture.target).openBackup(firstId);
            assertRefused(restore, target.formatLocation(0, manifest));

            restore.checkErasures(true, _ -> {});
            try (InProcessCluster restored = restoreCluster(restore, true);
                    VelocityClient client = restored.connectClient()) {
                assertThat(CARDS.stream().filter(card -> isErased(client, STREAM, card)))
                        .isEqualTo(undamagedCards);
            }
        }
    }

    @Test
    void appliesThoseOfABackupWhoseCatalogIsDeletedAndIgnoresDamageInASupersededOne() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            appendEvent(fixture.client, STREAM, "card-1");
            Path oldestCatalog = fixture.target.resolve(fixture.takeBackup() + ".backup");
            fixture.takeBackup();
            fixture.client.erase(STREAM, "card-1");
            Files.delete(fixture.target.resolve(fixture.takeBackup() + ".backup"));
            Files.write(oldestCatalog, new byte[10]);
            fixture.cluster.stopAllNodes();

            NodeRestore restore = new StoredBackups(fixture.target).openBackup(null);
            List<String> warnings = new ArrayList<>();
            restore.checkErasures(false, warnings::add);
            assertThat(warnings).singleElement().asString().contains(oldestCatalog.toString());
            try (InProcessCluster restored = restoreCluster(restore, true);
                    VelocityClient client = restored.connectClient()) {
                assertThat(isErased(client, STREAM, "card-1")).isTrue();
            }
        }
    }

    @Test
    void keepsThoseOfLaterStreamsByNameThroughARestartAndAnotherOrder() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            String firstId = fixture.takeBackup();
            addStream(fixture.client, "transfers", "string");
            addStream(fixture.client, "loans", "string");
            fixture.client.erase("transfers", "card-1");
            fixture.client.erase("loans", "card-2");
            fixture.takeBackup();
            fixture.cluster.stopAllNodes();

            try (InProcessCluster restored =
                    restoreCluster(new StoredBackups(fixture.target).openBackup(firstId), true)) {
                for (List<String> addedStreams : List.of(List.of("loans"), List.of("transfers"), List.<String>of())) {
                    try (VelocityClient client = restored.connectClient()) {
                        addedStreams.forEach(stream -> addStream(client, stream, "string"));
                        assertThat(isErased(client, "loans", "card-1")).isFalse();
                        assertThat(isErased(client, "loans", "card-2")).isTrue();
                        if (!addedStreams.contains("loans")) {
                            assertThat(isErased(client, "transfers", "card-1")).isTrue();
                            assertThat(isErased(client, "transfers", "card-2")).isFalse();
                        }
                        client.checkpoint();
                    }
                    restored.stopAllNodes();
                    restored.startAllNodes();
                }
            }
        }
    }

    @Test
    void givesEveryPartitionTheArchivedErasureOfAStreamWithACompositeKey() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            addStream(fixture.client, "transfers", "string");
            Instant until;
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                until = Instant.ofEpochMilli(follower.waitForCut());
                fixture.client.erase("transfers", "card-1");
                follower.waitForCut();
            }
            fixture.cluster.stopAllNodes();

            try (var storage = new CheckpointStorage(directory.resolve("state"), CheckpointOptions.createUnpaced(6))) {
                assertThat(fixture.openArchive(until, Fencing.NONE)
                                .restoreStores(storage, _ -> {})
                                .values())
                        .hasSize(6)
                        .allSatisfy(stored -> assertThat(CheckpointMetadata.readErasureSummary(
                                                stored.store().getCheckpoint().metadata())
                                        .tombstones()
                                        .listEntries())
                                .hasSize(1));
            }
        }
    }

    @Test
    void needsTheSecretOfALaterStreamWithASensitiveKey() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            String firstId = fixture.takeBackup();
            addStream(fixture.client, "transfers", "{type: string, sensitive: true}");
            fixture.client.erase("transfers", "card-1");
            fixture.takeBackup();
            fixture.cluster.stopAllNodes();

            NodeRestore restore = new StoredBackups(fixture.target).openBackup(firstId);
            assertThatThrownBy(() -> restoreCluster(restore, false)).hasMessageContainingAll("secret", OPTION);
            try (InProcessCluster restored = restoreCluster(restore, true);
                    VelocityClient client = restored.connectClient()) {
                addStream(client, "transfers", "{type: string, sensitive: true}");
                assertThat(isErased(client, "transfers", "card-1")).isTrue();
            }
        }
    }

    @Test
    void appliesThoseOfAClusterThatWasRestoredWithAnotherSecret() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            appendEvent(fixture.client, STREAM, "card-1");
            Instant cutTime;
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                cutTime = Instant.ofEpochMilli(follower.waitForCut());
            }
            fixture.cluster.stopAllNodes();
            try (InProcessCluster restored = restoreCluster(fixture.openArchive(null, Fencing.ALWAYS), false);
                    VelocityClient client = restored.connectClient()) {
                client.erase(STREAM, "card-1");
                try (var follower = new RunningFollower(restored, fixture.target)) {
                    follower.waitForCut();
                }
            }

            try (InProcessCluster restored = fixture.restoreCluster(cutTime, Fencing.NONE);
                    VelocityClient client = restored.connectClient()) {
                assertThat(isErased(client, STREAM, "card-1")).isTrue();
            }
        }
    }

    @Test
    void appliesOneThatWasArchivedBeforeTheRestoredCut() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            int hotPartition = appendEvent(fixture.client, STREAM, "hot");
            String card = CARDS.stream()
                    .filter(candidate -> appendEvent(fixture.client, STREAM, candidate) != hotPartition)
                    .findFirst()
                    .orElseThrow();
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                follower.waitForCut();
            }
            // A barrier reads one page, so the cuts wait for this backlog, and the other partitions are read ahead of
            // them.
            for (int batch = 0; batch < 12; batch++) {
                appendLargeEvents(fixture.client);
            }
            Instant until;
            try (var follower = new RunningFollower(
                    fixture.cluster,
                    fixture.target,
                    backup -> new ArchiveFollower.Options(
                            backup, Duration.ofHours(1), Duration.ofHours(1), Long.MAX_VALUE, 1024))) {
                List<Instant> times = new CopyOnWriteArrayList<>();
                follower.setObjectListener(() -> {
                    times.add(Instant.now());
                    if (times.size() == 6) {
                        fixture.client.erase(STREAM, card);
                    }
                });
                waitUntil("the key is erased", () -> times.size() > 6);
                until = times.get(4);
                follower.waitForCut();
                follower.waitForCut();
            }
            fixture.cluster.stopAllNodes();
            try (InProcessCluster restored = fixture.restoreCluster(until, Fencing.NONE);
                    VelocityClient client = restored.connectClient()) {
                assertThat(isErased(client, STREAM, card)).isTrue();
            }
        }
    }

    @Test
    void needsAnAcceptanceOnlyForALostObjectThatCanHoldAnErasure() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            Instant until;
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                until = Instant.ofEpochMilli(follower.waitForCut());
                follower.waitForCut();
                fixture.client.erase(STREAM, "card-1");
                for (int count = 0; count < 4; count++) {
                    follower.waitForCut();
                }
            }
            fixture.cluster.stopAllNodes();
            var log = new ArchiveLog(new DirectoryStore(fixture.target));
            ErasureWatermark watermark = ErasureWatermark.readWatermark(log.store());
            for (long sequence : log.listObjects()
                    .tailMap(watermark.erasureSequence(), false)
                    .keySet()) {
                if (sequence > watermark.lastSequence()) {
                    Files.delete(Path.of(log.formatLocation(sequence)));
                } else {
                    Files.write(Path.of(log.formatLocation(sequence)), new byte[10]);
                }
            }
            try (InProcessCluster restored = fixture.restoreCluster(until, Fencing.NONE);
                    VelocityClient client = restored.connectClient()) {
                assertThat(isErased(client, STREAM, "card-1")).isTrue();
            }

            String location = log.formatLocation(watermark.erasureSequence());
            Files.write(Path.of(location), new byte[10]);
            assertRefused(fixture.openArchive(until, Fencing.NONE), location + " fails its checksum");
            for (long sequence :
                    log.listObjects().tailMap(watermark.erasureSequence()).keySet()) {
                Files.delete(Path.of(log.formatLocation(sequence)));
            }
            // A fence takes the number of the lost object.
            for (Fencing fencing : List.of(Fencing.NONE, Fencing.ALWAYS)) {
                assertRefused(fixture.openArchive(until, fencing), location + " is missing");
                assertThat(new StoredBackups(fixture.target).verifyBackups(null).problems())
                        .containsExactly(location + " is missing");
            }
        }
    }

    @Test
    void keepsTheObjectsAfterTheLastCutUntilABaseHasTheirErasures() throws Exception {
        try (var fixture = new ArchiveFixture(directory)) {
            try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                follower.waitForCut();
            }
            appendEvent(fixture.client, STREAM, "card-1");
            // A replica that has restarted serves no entry of its checkpoint.
            fixture.client.checkpoint();
            fixture.cluster.stopAllNodes();
            fixture.cluster.startAllNodes();
            // No base can read the list of sources.
            Files.delete(fixture.target.resolve("sources"));
            Files.createDirectories(fixture.target.resolve("sources/child"));
            var log = new ArchiveLog(new DirectoryStore(fixture.target));
            for (int start = 0; start < 2; start++) {
                try (var follower = new RunningFollower(fixture.cluster, fixture.target)) {
                    waitUntil(
                            "the base has failed",
                            () -> follower.messages.stream().anyMatch(message -> message.contains("Is a directory")));
                    if (start == 0) {
                        fixture.client.erase(STREAM, "card-0");
                    }
                    long sequence = log.listObjects().lastKey();
                    waitUntil(
                            "the follower has written further objects",
                            () -> Files.exists(Path.of(log.formatLocation(sequence + 3))));
                }
            }
            fixture.cluster.stopAllNodes();

            try (InProcessCluster restored = fixture.restoreCluster(null, Fencing.NONE);
                    VelocityClient client = restored.connectClient()) {
                assertThat(isErased(client, STREAM, "card-0")).isTrue();
            }
        }
    }

    /** Returns the partition. */
    private static int appendEvent(VelocityClient client, String stream, String card) {
        return client.append(stream, createEvent(card, "merchant")).position().partition();
    }

    private static void appendLargeEvents(VelocityClient client) {
        IntStream.range(0, 2_000)
                .mapToObj(_ -> client.appendAsync(
                                STREAM,
                                createEvent("hot", UUID.randomUUID().toString().repeat(6)))
                        .exceptionally(_ -> null))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static Event createEvent(String card, String merchant) {
        return Event.withId(UUID.randomUUID().toString())
                .with("card", card)
                .with("merchant", merchant)
                .with("amount", 1);
    }

    private static boolean isErased(VelocityClient client, String stream, String card) {
        try {
            appendEvent(client, stream, card);
            return false;
        } catch (VelocityException refusal) {
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.ERASED);
            return true;
        }
    }

    private static void addStream(VelocityClient client, String name, String cardType) {
        List<SchemaSource> schemas = client.getMetadata().schemas();
        String text = schemas.getLast().text() + """
                  %s:
                    fields: {card: %s, merchant: string, amount: int}
                    primary_key: card
                    composite_keys: {pair: [card, merchant]}
                    aggregates: {pair: {count_5m: {function: count, window: 5m}}}
                """.formatted(name, cardType);
        client.submitMetadataCommand(
                new MetadataCommand.ApplySchema(schemas.size(), "schema", new SchemaSource(text, false), Set.of()),
                false);
        for (int nodeId : InProcessCluster.NODE_IDS) {
            for (int partition : IntStream.range(0, 6).toArray()) {
                waitUntil(
                        "the replica has the stream",
                        () -> client.readSchemaRevisionAsync(partition, nodeId, Duration.ofMinutes(1))
                                        .join()
                                > schemas.size());
            }
        }
        waitUntil(
                "the client has the stream",
                () -> client.refreshSchema(Duration.ofMinutes(1)).streams().size() > schemas.size());
    }

    private void assertRefused(NodeRestore restore, String expectedProblem) {
        assertThatThrownBy(() -> restoreCluster(restore, true)).hasMessageContainingAll(expectedProblem, OPTION);
    }

    private InProcessCluster restoreCluster(NodeRestore restore, boolean keepsSecret) throws IOException {
        UUID clusterId = restore.createClusterId();
        Path restoredDirectory = Files.createDirectory(directory.resolve(clusterId.toString()));
        var restored = new InProcessCluster(restoredDirectory, "", clusterId);
        try {
            if (keepsSecret) {
                Files.copy(
                        directory.resolve("source/secret"),
                        restoredDirectory.resolve("secret"),
                        StandardCopyOption.REPLACE_EXISTING);
            }
            for (int nodeId : InProcessCluster.NODE_IDS) {
                restore.restoreNode(restored.loadConfig(nodeId), _ -> {});
            }
            restored.startAllNodes();
            return restored;
        } catch (IOException | RuntimeException failure) {
            restored.close();
            throw failure;
        }
    }
}
