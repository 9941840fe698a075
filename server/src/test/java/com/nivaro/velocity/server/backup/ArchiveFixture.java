package com.nivaro.velocity.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.server.InProcessCluster;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.RestoreSelection;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A running cluster, and the directory of its archive. */
final class ArchiveFixture implements AutoCloseable {
    final Path target;
    final InProcessCluster cluster;
    final VelocityClient client;

    private final Path directory;

    ArchiveFixture(Path directory) throws IOException {
        this.directory = directory;
        target = directory.resolve("archive");
        cluster = new InProcessCluster(Files.createDirectory(directory.resolve("source")), "");
        cluster.startAllNodes();
        client = cluster.connectClient();
    }

    /** Gives every decision {@code durability: archive}, and returns once all partitions have that schema. */
    void archiveAllDecisions() {
        String text = client.getMetadata()
                .schemas()
                .getLast()
                .text()
                .replaceAll("( +)target: event.*", "$1target: event\n$1durability: archive");
        client.submitMetadataCommand(
                new MetadataCommand.ApplySchema(1, "schema", new SchemaSource(text, false), Set.of()), false);
        for (int partition = 0; partition < client.getLayout().getPartitionCount(); partition++) {
            int changedPartition = partition;
            InProcessCluster.waitUntil(
                    "the partition has the schema",
                    () -> client.readSchemaRevisionAsync(changedPartition, 1, Duration.ofMinutes(1))
                                    .join()
                            > 1);
        }
    }

    /** Backs the cluster up to {@link #target}, which then is no archive. Returns the id. */
    String takeBackup() throws IOException, InterruptedException {
        return new BackupRun(client, target, new BackupRun.Options(null, 1L << 40, _ -> {}))
                .takeBackup()
                .backup()
                .id();
    }

    NodeRestore openArchive(@Nullable Instant until, RestoreSelection.Fencing fencing) throws IOException {
        return new StoredBackups(target).openSelection(new RestoreSelection(null, until, fencing));
    }

    /** Replaces every file of {@link #target} by that of {@code source}. */
    void replaceTarget(Path source) throws IOException {
        Directories.deleteRecursively(target);
        copyTarget(source, target);
    }

    static Path copyTarget(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        return destination;
    }

    /** Selects the cut twice, as separate machines do. */
    InProcessCluster restoreCluster(@Nullable Instant until, RestoreSelection.Fencing fencing) throws IOException {
        NodeRestore restore = openArchive(until, fencing);
        UUID clusterId = restore.createClusterId();
        assertThat(openArchive(until, fencing).createClusterId().toString())
                .endsWith(clusterId.toString().substring(24));
        Path restoredDirectory = Files.createDirectory(directory.resolve(clusterId.toString()));
        var restored = new InProcessCluster(restoredDirectory, "", clusterId);
        Files.copy(
                directory.resolve("source/secret"),
                restoredDirectory.resolve("secret"),
                StandardCopyOption.REPLACE_EXISTING);
        for (int nodeId : InProcessCluster.NODE_IDS) {
            restore.restoreNode(restored.loadConfig(nodeId), _ -> {});
        }
        restored.startAllNodes();
        return restored;
    }

    @Override
    public void close() throws IOException {
        client.close();
        cluster.close();
    }
}
