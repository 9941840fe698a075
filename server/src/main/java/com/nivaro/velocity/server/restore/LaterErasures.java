package com.nivaro.velocity.server.restore;

import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointMetadata;
import com.nivaro.velocity.processor.state.Erasures;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.Tombstone;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.ErasureWatermark;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupFile;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The erasures that a backup target has recorded, and that the checkpoints of a {@link RestorePoint} lack. A restore repeats
 * them, so that an earlier backup brings no erased key back.
 */
final class LaterErasures {
    private static final int MAX_MESSAGE_COUNT = 10;

    private final BackupTarget target;
    private final BackupCatalog catalog;
    private final List<String> streamNames;
    private final List<Set<Tombstone>> tombstonesByPartition;
    private final UnreadFiles unreadFiles = new UnreadFiles();

    /** The tombstone of a sensitive key matches only in a cluster with the same secret. */
    private final Map<Long, String> streamNameBySecretFingerprint = new TreeMap<>();

    LaterErasures(BackupTarget target, RestorePoint point) throws IOException {
        this.target = target;
        catalog = point.catalog();
        Schema schema =
                Schema.parseHistory(BackupSettings.decode(catalog.settings()).schemas());
        streamNames = Erasures.listStreamNames(schema);
        tombstonesByPartition = Stream.<Set<Tombstone>>generate(HashSet::new)
                .limit(catalog.getPartitionCount())
                .toList();
        var log = new ArchiveLog(target.getStore());
        // It is read first, because a follower can still be running.
        ErasureWatermark watermark = ErasureWatermark.readWatermark(target.getStore());
        NavigableSet<Long> sequences = log.listObjects().navigableKeySet();
        var backups = new BackupErasureSearch(target, catalog, unreadFiles, this::addErasures);
        backups.searchBackups(!sequences.isEmpty());
        if (watermark.erasureSequence() >= watermark.findFirstLostSequence(log, sequences)) {
            unreadFiles.addProblem(log.formatLocation(watermark.erasureSequence()) + " is missing", true);
        }
        if (!sequences.isEmpty()) {
            new LogErasureSearch(log, sequences, backups, unreadFiles)
                    .searchLog(point.log(), watermark)
                    .forEach(this::addErasures);
        }
        schema.getStreams().stream()
                .filter(StreamDefinition::exposesPrimaryKeyElsewhere)
                .forEach(this::addToAllPartitions);
        ParallelTasks.runForEach(
                BackupErasureSearch.listPartitions(catalog),
                BackupErasureSearch.THREAD_COUNT,
                this::removeRestoredTombstones);
    }

    /** Returns them in the same order on every node. */
    List<Tombstone> listTombstones(int partition) {
        return tombstonesByPartition.get(partition).stream()
                .sorted(Comparator.comparing(Tombstone::digest, Arrays::compare)
                        .thenComparing(tombstone -> String.valueOf(tombstone.origin())))
                .toList();
    }

    /** Returns a hash of all of them, which is 0 if there are none. */
    long computeHash() {
        return tombstonesByPartition.stream()
                .flatMap(Set::stream)
                .mapToLong(tombstone -> LittleEndian.getLong(tombstone.digest(), 0))
                .sum();
    }

    /** Throws if a cluster with {@code secretFingerprint} can lack a recorded erasure. Null stands for a reader that adds no stream. */
    void requireAll(@Nullable Long secretFingerprint) throws IOException {
        List<String> problems = new ArrayList<>(unreadFiles.listProblems());
        streamNameBySecretFingerprint.forEach((fingerprint, streamName) -> {
            if (secretFingerprint != null && !secretFingerprint.equals(fingerprint)) {
                problems.add(
                        "the erasures of stream %s, whose primary key is sensitive, need the secret of their cluster"
                                .formatted(streamName));
            }
        });
        if (!problems.isEmpty()) {
            throw new IOException(
                    "erased keys could return: %s. Correct that, or give --allow-unread-erasures and repeat the erasures yourself"
                            .formatted(String.join("; ", limitMessages(problems))));
        }
    }

    /** Names the unread files that no recorded erasure depends on, and with {@code includesProblems} the others too. */
    List<String> listWarnings(boolean includesProblems) {
        List<String> warnings = new ArrayList<>(includesProblems ? unreadFiles.listProblems() : List.of());
        warnings.addAll(unreadFiles.listWarnings());
        return limitMessages(warnings);
    }

    private static List<String> limitMessages(List<String> messages) {
        return messages.size() <= MAX_MESSAGE_COUNT
                ? messages
                : Stream.concat(
                                messages.stream().limit(MAX_MESSAGE_COUNT),
                                Stream.of("%s further files cannot be read"
                                        .formatted(messages.size() - MAX_MESSAGE_COUNT)))
                        .toList();
    }

    /** Ids of streams differ between clusters, and after the loss of a schema version, so streams are matched by name. */
    private void addErasures(RecordedErasures recorded) {
        if (recorded.getEntries().isEmpty()) {
            return;
        }
        if (recorded.getPartitionCount() != catalog.getPartitionCount()) {
            unreadFiles.addProblem(recorded.getDescription() + " has erasures, but another partition_count", true);
            return;
        }
        List<StreamDefinition> streams = recorded.listStreams();
        for (RecordedErasures.Entry entry : recorded.getEntries()) {
            Tombstone tombstone = entry.tombstone();
            Tombstone.Origin origin = tombstone.origin();
            if (tombstone.streamId() < streams.size()) {
                StreamDefinition stream = streams.get(tombstone.streamId());
                origin = Objects.requireNonNullElse(origin, new Tombstone.Origin(stream.name(), stream.id()));
                if (stream.getPrimaryKey().field().sensitive()) {
                    streamNameBySecretFingerprint.put(recorded.getSecretFingerprint(), stream.name());
                }
            }
            if (origin == null) {
                unreadFiles.addProblem(
                        recorded.getDescription() + " has erasures of a stream that no schema names", true);
                continue;
            }
            Tombstone resolved = new Tombstone(tombstone.streamId(), tombstone.keyHash(), tombstone.digest(), origin)
                    .resolveStream(streamNames);
            tombstonesByPartition.get(entry.partition()).add(resolved);
            // The files of the key's own partition may be among those that cannot be read.
            tombstonesByPartition
                    .get(resolved.findPartition(catalog.getPartitionCount()))
                    .add(resolved);
        }
    }

    /**
     * The composite keys of {@code stream} must be hidden from the first read on. It exceeds the limit only with keys that were
     * erased before it had one, and the restored partitions then forward the newest.
     */
    private void addToAllPartitions(StreamDefinition stream) {
        Set<Tombstone> tombstones = tombstonesByPartition.stream()
                .flatMap(Set::stream)
                .filter(tombstone -> tombstone.streamId() == stream.id())
                .collect(Collectors.toSet());
        if (tombstones.size() <= Limits.MAX_FORWARDED_TOMBSTONE_COUNT) {
            tombstonesByPartition.forEach(partitionTombstones -> partitionTombstones.addAll(tombstones));
        }
    }

    private void removeRestoredTombstones(int partition) throws IOException {
        Set<Tombstone> tombstones = tombstonesByPartition.get(partition);
        if (tombstones.isEmpty()) {
            return;
        }
        try {
            for (BackupFile file : BackupTarget.listStateFiles(catalog, partition)) {
                target.readStateFile(
                        partition,
                        file,
                        checkpoint -> CheckpointMetadata.readErasureSummary(checkpoint.metadata())
                                .tombstones()
                                .listEntries()
                                .forEach(entry -> tombstones.remove(entry.tombstone())),
                        _ -> {});
            }
        } catch (DamagedStoreException _) {
            // The restore of this partition fails with the same message.
        }
    }
}
