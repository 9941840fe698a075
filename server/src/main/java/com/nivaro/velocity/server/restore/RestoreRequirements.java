package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.server.config.ClusterSecret;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What a backup or a cut requires of a restore's configuration. The checks need only its catalog, and throw {@link ConfigException}. */
public final class RestoreRequirements {
    private final BackupCatalog catalog;
    private final BackupSettings settings;
    private final Schema schema;

    /** Whether that cluster may still use the data directory, which is then emptied after the fence. */
    private final boolean replacesRunningCluster;

    RestoreRequirements(BackupCatalog catalog) {
        this(catalog, false);
    }

    RestoreRequirements(BackupCatalog catalog, boolean replacesRunningCluster) {
        this.replacesRunningCluster = replacesRunningCluster;
        this.catalog = catalog;
        BackupSettings stored = BackupSettings.decode(catalog.settings());
        settings = isOfFirstRelease()
                ? stored.withSchemas(SchemaSource.markFirstReleaseSuccessor(stored.schemas()))
                : stored;
        schema = Schema.parseHistory(settings.schemas());
    }

    public int getPartitionCount() {
        return catalog.getPartitionCount();
    }

    /** Throws if a lost decision can get another decision id when it is repeated. */
    public void requireStableDecisionIds() {
        if (settings.origin().hasNumberedDecisionIds() && SchemaSource.isFirstReleaseSuccessor(settings.schemas())) {
            throw new ConfigException(
                    ("backup id=%s is of a cluster that derived decision ids from the spelling of idempotency keys, as release 0.1.0 did."
                                    + " A lost decision gets another decision_id, and can be paid twice, if it is repeated with other quotes or was made after"
                                    + " `velocity upgrade finalize` of level 3. Restore a backup from after that command, or give --allow-new-decision-ids")
                            .formatted(catalog.getId()));
        }
    }

    /** Null stands for a new secret. */
    public void requireSecret(@Nullable ClusterSecret secret) {
        settings.requireMatch((secret == null ? ClusterSecret.generateSecret() : secret).deriveFingerprint(), schema);
    }

    /** Checks everything but {@code cluster_id}, which depends on the fence. */
    public void requireNode(NodeConfig config) throws IOException {
        requireMatchingSettings(config);
        requireWritable(config.dataDirectory());
        if (!replacesRunningCluster) {
            requireEmptyDirectory(config.dataDirectory());
        }
    }

    void requireMatchingSettings(NodeConfig config) {
        if (config.layout().getPartitionCount() != catalog.getPartitionCount()) {
            throw new ConfigException("the backup has partition_count=%s, but the configuration has %s"
                    .formatted(catalog.getPartitionCount(), config.layout().getPartitionCount()));
        }
        settings.requireMatch(config.security().getSecretFingerprint(), schema);
    }

    /** The directory may also be absent, or hold an unfinished restore. */
    static void requireEmptyDirectory(Path directory) throws IOException {
        if (Files.exists(directory)
                && !Directories.checkExistence(directory.resolve(NodeRestore.MARKER_NAME))
                && Directories.listChildren(directory).stream().anyMatch(child -> !child.endsWith("lost+found"))) {
            throw new ConfigException(
                    "data_directory %s is not empty; a restore never overwrites data".formatted(directory));
        }
    }

    /** Throws unless {@code directory} is writable, or can be created. */
    public static void requireWritable(Path directory) {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing) && existing.getParent() != null) {
            existing = existing.getParent();
        }
        if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
            throw new ConfigException(
                    "cannot restore into %s, because %s is no writable directory".formatted(directory, existing));
        }
    }

    BackupSettings getSettings() {
        return settings;
    }

    Schema getSchema() {
        return schema;
    }

    boolean isOfFirstRelease() {
        return catalog.sequence() == 0;
    }
}
