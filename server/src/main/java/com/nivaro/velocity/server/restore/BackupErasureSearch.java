package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.processor.state.CheckpointMetadata;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupFile;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the erasures in the manifests and entries of a target. A backup is <b>superseded</b> if a later one of its cluster
 * has been read whole and shows no accepted data loss: that one has all its erasures.
 */
final class BackupErasureSearch {
    static final int THREAD_COUNT = 16;

    private final BackupTarget target;
    private final BackupCatalog restored;
    private final UnreadFiles unreadFiles;
    private final Consumer<RecordedErasures> consumer;

    /** Those that can be read, newest first. */
    private final List<BackupCatalog> catalogs = new ArrayList<>();

    private final Set<String> supersededIds = new HashSet<>();
    private final Set<String> completeIds = new HashSet<>();
    private final Set<StoredFile> namedFiles = new HashSet<>();
    private List<String> ids = List.of();

    private record StoredFile(int partition, String storedName) {}

    BackupErasureSearch(
            BackupTarget target, BackupCatalog restored, UnreadFiles unreadFiles, Consumer<RecordedErasures> consumer) {
        this.target = target;
        this.restored = restored;
        this.unreadFiles = unreadFiles;
        this.consumer = consumer;
    }

    /**
     * An archive can have thousands of bases, so its superseded ones are not read. Other backups are, because a rollback
     * of two disks can lose an erasure without a trace.
     */
    void searchBackups(boolean isArchive) throws IOException {
        ids = target.listIds();
        Map<String, BackupCatalog> catalogById = new ConcurrentHashMap<>();
        Map<String, String> problemById = new ConcurrentHashMap<>();
        ParallelTasks.runForEach(ids, THREAD_COUNT, id -> {
            try {
                catalogById.put(id, target.readCatalog(id));
            } catch (IOException failure) {
                problemById.put(id, UnreadFiles.describeFailure(id + ".backup", failure));
            }
        });
        Set<UUID> coveredClusterIds = new HashSet<>();
        for (String id : ids.reversed()) {
            BackupCatalog catalog = catalogById.get(id);
            if (catalog == null) {
                unreadFiles.addProblem(String.valueOf(problemById.get(id)), coveredClusterIds.isEmpty());
                continue;
            }
            addCatalog(catalog);
            if (coveredClusterIds.contains(catalog.clusterId())) {
                supersededIds.add(id);
            }
            if (!(isArchive && isSuperseded(id)) && searchBackup(catalog)) {
                coveredClusterIds.add(catalog.clusterId());
            }
        }
        searchUnnamedFiles();
    }

    List<String> listIds() {
        return ids;
    }

    /** Returns those that can be read, newest first. */
    List<BackupCatalog> listCatalogs() {
        return catalogs;
    }

    boolean isSuperseded(String id) {
        return supersededIds.contains(id);
    }

    /** Returns whether every erasure of the backup {@code id} has been found. */
    boolean isCovered(String id) {
        return completeIds.contains(id) || isSuperseded(id);
    }

    /** Returns the newest catalog of that cluster, or else of the target. */
    BackupCatalog findCatalog(@Nullable UUID clusterId) {
        return catalogs.stream()
                .filter(catalog -> catalog.clusterId().equals(clusterId))
                .findFirst()
                .orElse(catalogs.isEmpty() ? restored : catalogs.getFirst());
    }

    private void addCatalog(BackupCatalog catalog) {
        catalogs.add(catalog);
        for (int partition : listPartitions(catalog)) {
            for (BackupFile file : BackupTarget.listStateFiles(catalog, partition)) {
                namedFiles.add(new StoredFile(partition, file.getStoredName()));
            }
        }
    }

    /** Returns whether it supersedes the earlier backups of its cluster. */
    private boolean searchBackup(BackupCatalog catalog) throws IOException {
        var erasures = new RecordedErasures("backup id=" + catalog.getId(), catalog);
        var hasFailed = new AtomicBoolean();
        var mayHaveLostData = new AtomicBoolean();
        ParallelTasks.runForEach(listPartitions(catalog), THREAD_COUNT, partition -> {
            for (BackupFile file : BackupTarget.listStateFiles(catalog, partition)) {
                try {
                    searchFile(partition, file, erasures, mayHaveLostData);
                } catch (IOException | MalformedDataException failure) {
                    hasFailed.set(true);
                    // The restore itself fails on damage in its own files.
                    if (!(failure instanceof DamagedStoreException && isRestored(partition, file))) {
                        unreadFiles.addProblem(
                                UnreadFiles.describeFailure(target.formatLocation(partition, file), failure),
                                !isSuperseded(catalog.getId()));
                    }
                }
            }
        });
        consumer.accept(erasures);
        if (!hasFailed.get()) {
            completeIds.add(catalog.getId());
        }
        return !hasFailed.get() && !mayHaveLostData.get();
    }

    /** Reads the files of interrupted backups, and of those whose catalog is damaged or deleted. */
    private void searchUnnamedFiles() throws IOException {
        var erasures = new RecordedErasures("a backup without a catalog", findCatalog(null));
        ParallelTasks.runForEach(listPartitions(restored), THREAD_COUNT, partition -> {
            for (BackupFile file : target.listStoredStateFiles(partition)) {
                try {
                    if (!namedFiles.contains(new StoredFile(partition, file.getStoredName()))) {
                        searchFile(partition, file, erasures, new AtomicBoolean());
                    }
                } catch (IOException | MalformedDataException failure) {
                    // Damage in such a file is no reason for `backup verify` to fail, and the next prune deletes it.
                    unreadFiles.addProblem(
                            UnreadFiles.describeFailure(target.formatLocation(partition, file), failure),
                            !(failure instanceof DamagedStoreException));
                }
            }
        });
        consumer.accept(erasures);
    }

    private void searchFile(int partition, BackupFile file, RecordedErasures erasures, AtomicBoolean mayHaveLostData)
            throws IOException {
        BackupEntries.ErasureVisitor visitor = erasures.createVisitor(partition);
        target.readStateFile(
                partition,
                file,
                checkpoint -> {
                    CheckpointMetadata.ErasureSummary summary =
                            CheckpointMetadata.readErasureSummary(checkpoint.metadata());
                    summary.tombstones().listEntries().forEach(entry -> visitor.visitErasure(entry.tombstone()));
                    summary.schemas().forEach(visitor::visitSchema);
                    mayHaveLostData.compareAndSet(false, summary.mayHaveLostData());
                },
                chunk -> BackupEntries.visitErasures(chunk, visitor));
    }

    private boolean isRestored(int partition, BackupFile file) {
        return partition < restored.getPartitionCount()
                && restored.filesByPartition().get(partition).contains(file);
    }

    static List<Integer> listPartitions(BackupCatalog catalog) {
        return IntStream.range(0, catalog.getPartitionCount()).boxed().toList();
    }
}
