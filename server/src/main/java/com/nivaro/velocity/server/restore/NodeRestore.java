package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.definition.DecisionInput;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.ServiceHistory;
import com.nivaro.velocity.raft.FoundingReplicas;
import com.nivaro.velocity.raft.RestoredReplicas;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.server.backup.BackupSummary;
import com.nivaro.velocity.server.config.ClusterSecret;
import com.nivaro.velocity.server.config.ConfigException;
import com.nivaro.velocity.server.config.DataDirectory;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.config.NodeIdentity;
import com.nivaro.velocity.server.creation.RestoreMarker;
import com.nivaro.velocity.server.creation.RestoredMap;
import com.nivaro.velocity.server.metadata.MetadataSnapshot;
import com.nivaro.velocity.server.storage.MetadataFile;
import com.nivaro.velocity.server.storage.NodeRecovery;
import com.nivaro.velocity.server.storage.StoredPartition;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.LogDownload;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.backup.StagingDirectory;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import com.nivaro.velocity.storage.wal.MarkerFile;
import com.nivaro.velocity.storage.wal.ShardLog;
import com.nivaro.velocity.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fills the data directory of one node of a new cluster from a backup. Every replica gets the same state. */
public final class NodeRestore {
    /** Exists in the data directory for as long as its content is incomplete. */
    static final String MARKER_NAME = "restore-incomplete";

    private static final String LOG_DOWNLOAD_NAME = "restore-log";

    /** Each thread holds the windows of one partition in memory. */
    private static final int THREAD_COUNT = Math.max(4, Runtime.getRuntime().availableProcessors());

    private static final long CLUSTER_ID_SUFFIX_MASK = (1L << 48) - 1;

    private final BackupTarget source;
    private final RestoreRequirements requirements;
    private final LaterErasures erasures;
    private final BackupCatalog catalog;
    private final BackupSettings settings;
    private final Schema schema;

    private final AtomicLong lostSinceMillis = new AtomicLong(Long.MAX_VALUE);

    private RestorePoint point;

    private boolean allowsUnreadErasures;

    /** No earlier restore can have used this id. */
    private @Nullable UUID createdClusterId;

    NodeRestore(BackupTarget source, RestorePoint point) throws IOException {
        erasures = new LaterErasures(source, point);
        this.source = source;
        this.point = point;
        catalog = point.catalog();
        requirements = new RestoreRequirements(catalog);
        settings = requirements.getSettings();
        schema = requirements.getSchema();
    }

    /** Throws {@link ConfigException} if a restore into {@code dataDirectory} has started but not finished. */
    public static void requireNoPartialRestore(Path dataDirectory) {
        if (Directories.checkExistence(dataDirectory.resolve(MARKER_NAME))) {
            throw new ConfigException("data_directory %s holds an unfinished restore; run `velocity restore` again"
                    .formatted(dataDirectory));
        }
    }

    /** Throws {@link ConfigException} if a lost decision can get another decision id when it is repeated. */
    public void requireStableDecisionIds() {
        requirements.requireStableDecisionIds();
    }

    /**
     * Throws if a recorded erasure cannot be read, unless {@code allowsUnread}, which also lets the later steps go on without
     * it. Names each other file that the search could not read.
     */
    public void checkErasures(boolean allowsUnread, Consumer<String> warningListener) throws IOException {
        allowsUnreadErasures = allowsUnread;
        requireErasures(null);
        erasures.listWarnings(allowsUnread)
                .forEach(
                        warning -> warningListener.accept("warning: the search for erasures skips a file: " + warning));
    }

    /** Returns a random id whose last group names the backup, so that one cluster cannot be made of two backups. */
    public UUID createClusterId() {
        UUID random = UUID.randomUUID();
        createdClusterId = new UUID(
                random.getMostSignificantBits(),
                (random.getLeastSignificantBits() & ~CLUSTER_ID_SUFFIX_MASK) | getClusterIdSuffix());
        return createdClusterId;
    }

    /**
     * Returns the start of the lost interval of the partitions restored so far. It precedes the cut if the backup is of a
     * cluster whose own restore was never accepted.
     */
    public Instant getLostSince() {
        return Instant.ofEpochMilli(Math.min(lostSinceMillis.get(), computeCutMillis()));
    }

    private long computeCutMillis() {
        return settings.computeLostSince(catalog.cutTime()).toEpochMilli();
    }

    /** Returns whether the new cluster must continue the archive that it is restored from. */
    public boolean hasFence() {
        return point.fence() != null;
    }

    /** Returns whether decisions with {@code durability: archive} can resume without an acceptance, once the archive is continued. */
    public boolean resumesDecisions() {
        return point.fence() != null
                && point.fence().body() instanceof ArchiveHeader.Fence fence
                && fence.resumesDecisions()
                && hasProtectedDecisions();
    }

    public boolean hasProtectedDecisions() {
        return !DecisionInput.listProtected(schema.getStreams()).isEmpty();
    }

    public BackupSummary getSummary() {
        return BackupSummary.fromCatalog(catalog);
    }

    /** If accepted data loss has taken the latest text, returns an earlier one, which suffices for a node's configuration. */
    public String getSchemaText() {
        int version = settings.schemas().size();
        while (version > 1 && settings.schemas().get(version - 1).text().isEmpty()) {
            version--;
        }
        String text = settings.schemas().get(version - 1).text();
        return version == schema.getVersion()
                ? text
                : "# This is schema version %s. The backup has version %s, but not its text.\n%s"
                        .formatted(version, schema.getVersion(), text);
    }

    /** Refuses a directory with content, except for that of an unfinished restore. A planned fence follows all checks. */
    public void restoreNode(NodeConfig config, Consumer<String> progressListener) throws IOException {
        requireErasures(config.security().getSecretFingerprint());
        requireMatchingConfig(config);
        for (int partition : config.getPartitions()) {
            source.requireFiles(catalog, partition);
        }
        RestoreRequirements.requireEmptyDirectory(config.dataDirectory());
        Path marker = PrivateFiles.createDirectories(config.dataDirectory()).resolve(MARKER_NAME);
        if (!Directories.checkExistence(marker)) {
            Files.createFile(marker);
            Directories.syncPath(config.dataDirectory());
        }
        try (DataDirectory directory = DataDirectory.open(config.dataDirectory(), NodeIdentity.fromConfig(config))) {
            point = RestoreSelection.writePlannedFence(source, point);
            Directories.deleteRecursively(directory.getStateDirectory());
            Directories.deleteRecursively(directory.getLogDirectory());
            try (var storage = new CheckpointStorage(
                    directory.getStateDirectory(), CheckpointOptions.createUnpaced(catalog.getPartitionCount()))) {
                initializeLog(
                        config,
                        directory,
                        restorePartitions(
                                config.getPartitions(),
                                storage,
                                config.dataDirectory().resolve(LOG_DOWNLOAD_NAME),
                                partition -> progressListener.accept(
                                        "node %s: restored partition %s".formatted(config.nodeId(), partition))));
            }
            Files.delete(marker);
            Directories.syncPath(config.dataDirectory());
        }
    }

    public Schema getSchema() {
        return schema;
    }

    public int getPartitionCount() {
        return catalog.getPartitionCount();
    }

    /** Returns whether {@code secret} is that of the backup's cluster. */
    public boolean hasSecret(ClusterSecret secret) {
        return secret.deriveFingerprint() == settings.secretFingerprint();
    }

    /** Fills {@code storage} with every partition, for a reader that starts no node. */
    public Map<Integer, StoredPartition> restoreStores(CheckpointStorage storage, IntConsumer completionListener)
            throws IOException {
        requireErasures(null);
        try (var staging = new StagingDirectory()) {
            return restorePartitions(
                    IntStream.range(0, getPartitionCount()).boxed().toList(),
                    storage,
                    staging.getPath().resolve(LOG_DOWNLOAD_NAME),
                    completionListener);
        }
    }

    private void requireErasures(@Nullable Long secretFingerprint) throws IOException {
        if (!allowsUnreadErasures) {
            erasures.requireAll(secretFingerprint);
        }
    }

    /** The fence and the later erasures are part of the restored state, so all nodes need the same. */
    private long getClusterIdSuffix() {
        long fenceSequence = point.fence() == null ? 0 : point.fence().sequence();
        return (catalog.cutTime().toEpochMilli() ^ Long.reverse(fenceSequence) >>> 16 ^ erasures.computeHash())
                & CLUSTER_ID_SUFFIX_MASK;
    }

    private void requireMatchingConfig(NodeConfig config) {
        requirements.requireMatchingSettings(config);
        UUID clusterId = config.layout().getClusterId();
        if (clusterId.equals(catalog.clusterId())
                || (clusterId.getLeastSignificantBits() & CLUSTER_ID_SUFFIX_MASK) != getClusterIdSuffix()) {
            throw new ConfigException(
                    ("cluster_id=%s was not made for backup id=%s. If no node has been restored yet, set"
                                    + " `cluster_id: %s` on every node; otherwise give --id of the backup that the others used."
                                    + " If the target has recorded an erasure since then, restore every node again")
                            .formatted(clusterId, catalog.getId(), createClusterId()));
        }
    }

    /** Fills {@code storage} with {@code partitions}. An archive's entries pass through {@code workDirectory}, which is then deleted. */
    private Map<Integer, StoredPartition> restorePartitions(
            List<Integer> partitions, CheckpointStorage storage, Path workDirectory, IntConsumer completionListener)
            throws IOException {
        Map<Integer, StoredPartition> restored = new ConcurrentHashMap<>();
        try (var download = new LogDownload(workDirectory)) {
            RestorePoint.LogRange log = point.log();
            if (log != null) {
                download.downloadObjects(
                        new ArchiveLog(source.getStore()),
                        log.firstSequence(),
                        log.lastSequence(),
                        Set.copyOf(partitions));
            }
            ParallelTasks.runForEach(partitions, THREAD_COUNT, partition -> {
                var stored = new StoredPartition(
                        partition, catalog.getPartitionCount(), schema, storage.openPartition(partition));
                lostSinceMillis.accumulateAndGet(
                        new PartitionRestore(source, point, stored, erasures.listTombstones(partition))
                                .restorePartition(download, computeCutMillis()),
                        Math::min);
                restored.put(partition, stored);
                completionListener.accept(partition);
            });
        }
        return restored;
    }

    /** A configured id may have been used before, so the cluster then gets a random one when its nodes start. */
    private MetadataSnapshot writeMetadata(NodeConfig config, DataDirectory directory) throws IOException {
        ClusterLayout configured = config.layout();
        boolean isIdNew = configured.getClusterId().equals(createdClusterId);
        UUID incarnation = isIdNew ? configured.getClusterId() : UUID.randomUUID();
        var layout = new ClusterLayout(incarnation, configured.getPartitionCount(), configured.getNodes());
        var metadata = new MetadataSnapshot(
                RecoveryPoint.EMPTY,
                MetadataState.createInitial(layout, config.schemaText())
                        .withSchemas(settings.schemas())
                        .withServiceHistory(ServiceHistory.createRestored(
                                layout.getPartitionCount(),
                                settings.createOrigin(
                                        config.security().getSecretFingerprint(),
                                        requirements.isOfFirstRelease(),
                                        getLostSince().toEpochMilli())))
                        .withInitialMembersChecksum(incarnation.hashCode()));
        if (isIdNew) {
            new MetadataFile(directory.getMetadataFile()).writeSnapshot(metadata);
        } else {
            new RestoredMap(config).writeProposal(metadata);
        }
        return metadata;
    }

    private void initializeLog(NodeConfig config, DataDirectory directory, Map<Integer, StoredPartition> partitions)
            throws IOException {
        var checkpoints = new NodeRecovery.Checkpoints(partitions, Map.of());
        MetadataSnapshot metadata = writeMetadata(config, directory);
        Path marker = MarkerFile.getPath(config.layout().getClusterId(), config.nodeId());
        // The node's marker shows that it has run, so a restore must not create it, even if it is interrupted.
        Path temporaryMarker = Path.of(marker + ".restoring");
        Files.deleteIfExists(temporaryMarker);
        try (WriteAheadLog log =
                NodeRecovery.openLog(config, directory.getLogDirectory(), temporaryMarker, checkpoints, metadata)) {
            ShardLog shard = log.openShard(Runnable::run, () -> {});
            partitions.forEach((partition, stored) -> RestoredReplicas.initializeLog(
                    shard.openPartition(partition),
                    Objects.requireNonNull(stored.store().getCheckpoint()).point()));
            if (config.layout().hasReplica(ClusterLayout.METADATA_PARTITION, config.nodeId())) {
                shard.openPartition(ClusterLayout.METADATA_PARTITION).saveHardState(FoundingReplicas.encodeHardState());
            }
            shard.submitBatch();
        } finally {
            Files.deleteIfExists(temporaryMarker);
        }
        // The node compares its disk with those of its peers, which may still run the incarnation that it was in.
        if (Directories.checkExistence(marker)) {
            MarkerFile.clearContent(marker);
        } else if (new RestoredMap(config).hasProposal()) {
            new RestoreMarker(config).createFile();
        }
    }
}
