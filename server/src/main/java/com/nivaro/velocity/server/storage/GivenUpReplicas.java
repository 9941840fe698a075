package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.client.admin.NodeConditions;
import com.nivaro.velocity.raft.log.LogEntry;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.raft.log.LogStorage;
import com.nivaro.velocity.storage.checkpoint.CheckpointSnapshot;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import com.nivaro.velocity.storage.wal.EntryFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory in which a node saves replicas before a later timeline replaces their data. Only the operator deletes
 * them. Thread-safe.
 */
public final class GivenUpReplicas {
    private static final Logger LOGGER = LoggerFactory.getLogger(GivenUpReplicas.class);
    private static final int BATCH_BYTES = 4 << 20;
    private static final String INCOMPLETE_SUFFIX = ".tmp";

    private final Path root;
    private volatile long savedCount;

    public GivenUpReplicas(Path root) {
        this.root = root;
    }

    /** Blocks. */
    public void updateSavedCount() {
        try {
            savedCount = Directories.listChildren(root).stream()
                    .filter(child -> !child.toString().endsWith(INCOMPLETE_SUFFIX))
                    .count();
        } catch (NoSuchFileException _) {
            savedCount = 0;
        } catch (IOException failure) {
            LOGGER.debug("cannot list {}", root, failure);
        }
    }

    public void addCounters(Map<String, Long> counters) {
        counters.put(NodeConditions.GIVEN_UP_REPLICA_COUNT, savedCount);
    }

    /**
     * Saves the entries from {@code firstIndex} to {@code end}, and then the checkpoint, which is at {@code firstIndex - 1}
     * or later. Blocks, and must not run on {@code shardExecutor}, to which {@code log} is confined.
     */
    void saveReplica(StoredPartition stored, LogStorage log, Executor shardExecutor, long firstIndex, LogPosition end)
            throws IOException {
        Path directory =
                root.resolve("partition-%s-epoch-%s-index-%s".formatted(stored.partition(), end.epoch(), end.index()));
        if (Files.exists(directory)) {
            // An earlier process has saved this log, and stopped before it replaced it.
            return;
        }
        Path incomplete = root.resolve("partition-" + stored.partition() + INCOMPLETE_SUFFIX);
        Directories.deleteRecursively(incomplete);
        PrivateFiles.createDirectories(incomplete);
        EntryFile entries = new EntryFile(incomplete.resolve("entries"));
        for (long index = firstIndex; index <= end.index(); ) {
            List<LogEntry> batch = readEntries(log, shardExecutor, index);
            entries.appendEntries(stored.partition(), batch);
            index += batch.size();
        }
        // The repair of a damaged checkpoint must not wait for links to files that may be missing.
        if (stored.store().getCheckpoint() != null && !stored.store().hasDamage()) {
            CheckpointSnapshot snapshot = stored.store().getSnapshots().linkCheckpoint(0);
            Files.move(snapshot.directory(), incomplete.resolve("checkpoint"));
        }
        for (Path child : Directories.listChildren(incomplete)) {
            Directories.syncPath(child);
        }
        Directories.syncPath(incomplete);
        Directories.syncParent(root);
        Directories.renameDurably(incomplete, directory);
        updateSavedCount();
        LOGGER.warn(
                "partition {} continues in a later timeline, which may lack acknowledged writes of this replica; it is saved in {}",
                stored.partition(),
                directory);
    }

    private static List<LogEntry> readEntries(LogStorage log, Executor shardExecutor, long index) throws IOException {
        CompletableFuture<List<LogEntry>> result = new CompletableFuture<>();
        shardExecutor.execute(() -> log.readEntries(index, BATCH_BYTES, result::complete));
        try {
            List<LogEntry> entries = result.get();
            if (entries.isEmpty()) {
                throw new IOException("the entry at index=%s is unreadable".formatted(index));
            }
            return entries;
        } catch (InterruptedException shutdown) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading index=" + index);
        } catch (ExecutionException failure) {
            throw new IOException(failure);
        }
    }
}
