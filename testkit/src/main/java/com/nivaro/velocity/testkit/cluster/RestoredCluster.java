package com.nivaro.velocity.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup fixes about the local cluster that is restored from it.
 *
 * @param secretFile the secret of the sensitive fields, or null if the schema has none
 */
public record RestoredCluster(
        UUID clusterId,
        int partitionCount,
        String schemaText,
        @Nullable Path secretFile) {
    /** Throws, and changes nothing, unless {@code settings} are valid for the backup, and {@code directory} is absent or empty. */
    public static void requireRestorable(Path directory, ClusterSettings settings, int partitionCount) {
        if (settings.partitionCount() != null && settings.partitionCount() != partitionCount) {
            throw new IllegalArgumentException(
                    "partitions=%s differs from the backup's %s".formatted(settings.partitionCount(), partitionCount));
        }
        var _ = ClusterPlan.createPlan(settings);
        if (settings.schemaFile() != null) {
            throw new IllegalArgumentException("--schema cannot be given: a restored cluster has the backup's schema");
        }
        try (Stream<Path> children = Files.exists(directory) ? Files.list(directory) : Stream.empty()) {
            if (children.findAny().isPresent()) {
                throw new IllegalArgumentException(
                        "%s is not empty; a restore never overwrites data".formatted(directory));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    ClusterPlan createPlan(ClusterSettings settings) {
        ClusterPlan plan = ClusterPlan.createPlan(settings);
        return new ClusterPlan(
                clusterId,
                plan.nodeCount(),
                plan.basePort(),
                plan.cpusPerNode(),
                plan.shardCount(),
                partitionCount,
                null,
                plan.usesTls(),
                plan.usesAuthentication());
    }

    /** Writes the schema and the secret into a directory that is absent or empty. */
    void installFiles(ClusterFiles files) {
        try {
            Files.createDirectories(files.directory());
            if (secretFile != null) {
                files.getSecrets().copySecret(secretFile);
            }
            files.getSecrets().createSecretIfAbsent();
            Files.writeString(files.directory().resolve(ClusterFiles.SCHEMA_FILE_NAME), schemaText);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
