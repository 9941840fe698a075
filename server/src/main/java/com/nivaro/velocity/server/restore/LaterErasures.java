package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.state.CheckpointMetadata;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.LogSection;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.checkpoint.StoredCheckpoint;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The erasures that a backup target has recorded after the checkpoints of a {@link RestorePoint}. A restore repeats them, so that an
 * earlier backup brings no erased key back. A damaged file is skipped, since it may be the reason to restore an earlier backup.
 */
final class LaterErasures {
    private static final Logger LOGGER = LoggerFactory.getLogger(LaterErasures.class);
    private static final int THREAD_COUNT = 8;

    private final BackupTarget target;
    private final List<Set<Tombstone>> tombstonesByPartition;

    /** Reads the manifests and entries of the newest backup, and the archived log after that backup and after {@code point}. */
    LaterErasures(BackupTarget target, RestorePoint point) throws IOException {
        this.target = target;
        tombstonesByPartition = Stream.<Set<Tombstone>>generate(ConcurrentHashMap::newKeySet)
                .limit(point.catalog().getPartitionCount())
                .toList();
        Instant backupTime = Instant.EPOCH;
        for (String id : target.listIds().reversed()) {
            try {
                BackupCatalog catalog = target.readCatalog(id);
                if (isOfSameCluster(catalog, point.catalog())) {
                    runForEachPartition(partition -> addBackup(catalog, partition));
                    backupTime = catalog.cutTime();
                    break;
                }
            } catch (DamagedStoreException damage) {
                logDamage(damage);
            }
        }
        addArchive(Math.max(backupTime.toEpochMilli(), point.catalog().cutTime().toEpochMilli()));
        runForEachPartition(partition -> {
            Set<Tombstone> tombstones = tombstonesByPartition.get(partition);
            if (!tombstones.isEmpty()) {
                listTombstones(point.catalog(), partition).forEach(tombstones::remove);
            }
        });
    }

    /** Returns them in the same order on every node. */
    List<Tombstone> listTombstones(int partition) {
        return tombstonesByPartition.get(partition).stream()
                .sorted(Comparator.comparing(Tombstone::digest, Arrays::compare))
                .toList();
    }

    /** Returns a hash of all of them, which is 0 if there are none. */
    long computeHash() {
        return tombstonesByPartition.stream()
                .flatMap(Set::stream)
                .mapToLong(tombstone -> LittleEndian.getLong(tombstone.digest(), 0))
                .sum();
    }

    private void addBackup(BackupCatalog catalog, int partition) throws IOException {
        Set<Tombstone> tombstones = tombstonesByPartition.get(partition);
        tombstones.addAll(listTombstones(catalog, partition));
        target.readEntries(catalog, partition, chunk -> BackupEntries.visitErasures(chunk, tombstones::add));
    }

    /** Begins with the object of the last cut before {@code timeMillis}. */
    private void addArchive(long timeMillis) throws IOException {
        var log = new ArchiveLog(target.getStore());
        long firstSequence = 0;
        try {
            firstSequence = log.findCutUntil(timeMillis - 1).sequence();
        } catch (DamagedStoreException damage) {
            logDamage(damage);
        }
        ParallelTasks.runForEach(log.listObjects().tailMap(firstSequence).keySet(), THREAD_COUNT, sequence -> {
            try {
                for (LogSection section : log.readContent(sequence).sections()) {
                    BackupEntries.visitArchivedErasures(
                            section.entries(), tombstonesByPartition.get(section.partition())::add);
                }
            } catch (DamagedStoreException damage) {
                logDamage(damage);
            }
        });
    }

    private List<Tombstone> listTombstones(BackupCatalog catalog, int partition) throws IOException {
        StoredCheckpoint checkpoint = target.readCheckpoint(catalog, partition);
        return checkpoint == null
                ? List.of()
                : CheckpointMetadata.readTombstones(checkpoint.metadata()).listEntries().stream()
                        .map(Tombstones.Entry::tombstone)
                        .toList();
    }

    private void runForEachPartition(ParallelTasks.Task<Integer> task) throws IOException {
        ParallelTasks.runForEach(
                IntStream.range(0, tombstonesByPartition.size()).boxed().toList(), THREAD_COUNT, task);
    }

    /** A restored cluster has a new id, but keeps the secret. */
    private static boolean isOfSameCluster(BackupCatalog first, BackupCatalog second) {
        return first.getPartitionCount() == second.getPartitionCount()
                && BackupSettings.decode(first.settings()).secretFingerprint()
                        == BackupSettings.decode(second.settings()).secretFingerprint();
    }

    private static void logDamage(DamagedStoreException damage) {
        LOGGER.warn("the restore can lack later erasures, which must then be repeated: {}", damage.getMessage());
    }
}
