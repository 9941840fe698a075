package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.engine.host.BackupStorage;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.server.network.ChannelStreams;
import com.nivaro.velocity.server.threads.NodeThreads;
import com.nivaro.velocity.storage.backup.BackupSnapshot;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Retains a node's files for the backups in progress, and serves their download. Thread-safe. */
public final class BackupServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupServer.class);

    /** Retained files keep the disk space that compactions would free, so abandoned ones must not stay long. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    /** A HELLO for this partition downloads nothing, and restarts the {@link #IDLE_TIMEOUT} of its ticket. */
    static final int KEEP_ALIVE_PARTITION = Limits.MAX_PARTITION_COUNT;

    /** A HELLO for this partition deletes the files of its ticket. A node of release 0.3.0 refuses it. */
    static final int RELEASE_PARTITION = KEEP_ALIVE_PARTITION + 1;

    /** Counts the cuts whose download has not begun or has failed. Only these are evicted. */
    private static final int MAX_BACKUP_COUNT = 2;

    /** A further download is refused, so that the running ones complete and the retained files stay bounded. */
    private static final int MAX_DOWNLOAD_COUNT = 4;

    private static final int MAX_EVICTED_TICKET_COUNT = 1024;
    private static final int QUEUE_CAPACITY = 2 * Limits.MAX_PARTITION_COUNT;

    /** The files of one attempt at a backup. */
    private final class RetainedFiles {
        final Map<Integer, BackupSnapshot> snapshotByPartition = new HashMap<>();
        long lastUseNanos = nanoClock.getAsLong();

        /** Also true between the connections of two partitions. */
        boolean isDownloading;
    }

    private interface StorageTask {
        long runTask() throws IOException;
    }

    private final Supplier<BackupSettings> settings;
    private final LongSupplier nanoClock;
    private final ExecutorService storagePool =
            NodeThreads.createPool(NodeThreads.createLowPriorityFactory("backup-files"), 1, QUEUE_CAPACITY);
    private final ExecutorService sendPool = NodeThreads.createPool(
            NodeThreads.createLowPriorityFactory("backup-send"), MAX_DOWNLOAD_COUNT, MAX_DOWNLOAD_COUNT);

    private final ScheduledExecutorService expiryThread =
            Executors.newSingleThreadScheduledExecutor(NodeThreads.createLowPriorityFactory("backup-expiry"));

    /** Oldest first. Guarded by this object's monitor. */
    private final SequencedMap<BackupTicket, RetainedFiles> filesByTicket = new LinkedHashMap<>();

    /** The tickets whose files later backups have evicted, oldest first. Guarded by this object's monitor. */
    private final SequencedSet<BackupTicket> evictedTickets = new LinkedHashSet<>();

    public BackupServer(Supplier<BackupSettings> settings) {
        this(settings, MonotonicClock::nanoTime);
    }

    BackupServer(Supplier<BackupSettings> settings, LongSupplier nanoClock) {
        this.settings = settings;
        this.nanoClock = nanoClock;
        var _ = expiryThread.scheduleWithFixedDelay(
                () -> deleteSnapshots(removeExpiredSnapshots()), 1, 1, TimeUnit.MINUTES);
    }

    /** Returns the access of one replica, whose callbacks run on {@code shardExecutor}. */
    public BackupStorage createStorage(int partition, PartitionStore store, Executor shardExecutor) {
        return new BackupStorage() {
            @Override
            public void retainCheckpoint(BackupTicket ticket, long minimumIndex, LongConsumer callback) {
                submitTask(callback, () -> {
                    deleteSnapshots(addSnapshot(ticket, partition, new BackupSnapshot(store, minimumIndex)));
                    return 0;
                });
            }

            @Override
            public void storeEntries(BackupTicket ticket, List<byte[]> chunks, LongConsumer callback) {
                submitTask(callback, () -> {
                    BackupSnapshot snapshot = findSnapshot(ticket, partition);
                    if (snapshot == null) {
                        // The refusal of the download tells an evicted backup the cause.
                        return isEvicted(ticket) ? 0 : FAILED;
                    }
                    return snapshot.addEntries(chunks);
                });
            }

            private void submitTask(LongConsumer callback, StorageTask task) {
                LongConsumer completion = result -> shardExecutor.execute(() -> callback.accept(result));
                try {
                    storagePool.execute(() -> completion.accept(runTask(partition, task)));
                } catch (RejectedExecutionException exception) {
                    completion.accept(FAILED);
                }
            }
        };
    }

    /**
     * Reads the partition that follows {@code ticket} in HELLO, and returns the handler of the connection's streams.
     *
     * @throws VelocityException unless the node retains those files and can serve their download
     */
    public Consumer<ChannelStreams> acceptDownload(BackupTicket ticket, ByteReader hello) {
        int partition = hello.readVarInt();
        if (partition == KEEP_ALIVE_PARTITION) {
            return streams -> {
                recordUse(ticket);
                streams.close();
            };
        }
        if (partition == RELEASE_PARTITION) {
            List<BackupSnapshot> released = removeSnapshots(ticket);
            return streams -> {
                streams.close();
                expiryThread.execute(() -> deleteSnapshots(released));
            };
        }
        beginDownload(ticket, partition);
        return streams -> {
            try {
                sendPool.execute(() -> {
                    try (streams) {
                        runTask(partition, () -> sendSnapshot(ticket, partition, streams));
                    }
                });
            } catch (RejectedExecutionException exception) {
                finishSend(ticket, false);
                streams.close();
            }
        };
    }

    /** Leaves the retained files to the next start, which deletes them. */
    @Override
    public void close() {
        List<ExecutorService> pools = List.of(storagePool, sendPool, expiryThread);
        pools.forEach(ExecutorService::shutdownNow);
        pools.forEach(ExecutorService::close);
    }

    private long sendSnapshot(BackupTicket ticket, int partition, ChannelStreams streams) throws IOException {
        BackupSnapshot snapshot = removeSnapshot(ticket, partition);
        if (snapshot == null) {
            return BackupStorage.FAILED;
        }
        // A long download keeps the files of the backup's other partitions from expiring.
        OutputStream output = new FilterOutputStream(streams.getOutput()) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                recordUse(ticket);
                out.write(bytes, offset, length);
            }
        };
        boolean canContinue = false;
        try {
            snapshot.sendFiles(streams.getInput(), output, settings.get().encode());
            canContinue = true;
            return 0;
        } catch (SocketTimeoutException timeout) {
            // The command is silent while it verifies a partition. If it has ended, IDLE_TIMEOUT frees the files.
            canContinue = true;
            throw timeout;
        } finally {
            finishSend(ticket, canContinue);
            snapshot.deleteFiles();
        }
    }

    private static long runTask(int partition, StorageTask task) {
        try {
            return task.runTask();
        } catch (IOException | RuntimeException failure) {
            // A backup changes no replicated state. The store records damage, which leads to a rebuild.
            LOGGER.warn("the backup of partition {} failed: {}", partition, failure.toString());
            return BackupStorage.FAILED;
        }
    }

    /** Returns the snapshots that the new one displaces. */
    private synchronized List<BackupSnapshot> addSnapshot(BackupTicket ticket, int partition, BackupSnapshot snapshot) {
        List<BackupSnapshot> displaced = new ArrayList<>();
        BackupSnapshot previous = filesByTicket
                .computeIfAbsent(ticket, _ -> new RetainedFiles())
                .snapshotByPartition
                .put(partition, snapshot);
        if (previous != null) {
            displaced.add(previous);
        }
        List<BackupTicket> idleTickets = listTickets(false);
        for (BackupTicket oldest : idleTickets.subList(0, Math.max(0, idleTickets.size() - MAX_BACKUP_COUNT))) {
            displaced.addAll(Objects.requireNonNull(filesByTicket.remove(oldest))
                    .snapshotByPartition
                    .values());
            evictedTickets.add(oldest);
            if (evictedTickets.size() > MAX_EVICTED_TICKET_COUNT) {
                evictedTickets.removeFirst();
            }
        }
        return displaced;
    }

    private synchronized List<BackupTicket> listTickets(boolean isDownloading) {
        return filesByTicket.entrySet().stream()
                .filter(entry -> entry.getValue().isDownloading == isDownloading)
                .map(Map.Entry::getKey)
                .toList();
    }

    private synchronized void beginDownload(BackupTicket ticket, int partition) {
        RetainedFiles files = filesByTicket.get(ticket);
        if (files == null || !files.snapshotByPartition.containsKey(partition)) {
            throw new VelocityException(
                    ErrorCode.NOT_FOUND,
                    "the node retains no files of partition=%s for this backup%s"
                            .formatted(partition, isEvicted(ticket) ? ": " + BackupStep.CONFLICT_REASON : ""));
        }
        if (!files.isDownloading && listTickets(true).size() >= MAX_DOWNLOAD_COUNT) {
            throw new VelocityException(
                    ErrorCode.OVERLOADED,
                    "the node serves its limit of %s downloads: %s"
                            .formatted(MAX_DOWNLOAD_COUNT, BackupStep.CONFLICT_REASON));
        }
        files.isDownloading = true;
    }

    /** A ticket counts as a download until its last partition is sent, because that occupies a thread. */
    private synchronized void finishSend(BackupTicket ticket, boolean canContinue) {
        RetainedFiles files = filesByTicket.get(ticket);
        if (files != null) {
            files.isDownloading &= canContinue;
            if (files.snapshotByPartition.isEmpty()) {
                filesByTicket.remove(ticket);
            }
        }
    }

    private synchronized boolean isEvicted(BackupTicket ticket) {
        return evictedTickets.contains(ticket);
    }

    private synchronized @Nullable BackupSnapshot findSnapshot(BackupTicket ticket, int partition) {
        RetainedFiles files = filesByTicket.get(ticket);
        return files == null ? null : files.snapshotByPartition.get(partition);
    }

    private synchronized @Nullable BackupSnapshot removeSnapshot(BackupTicket ticket, int partition) {
        RetainedFiles files = filesByTicket.get(ticket);
        return files == null ? null : files.snapshotByPartition.remove(partition);
    }

    private synchronized List<BackupSnapshot> removeSnapshots(BackupTicket ticket) {
        RetainedFiles files = filesByTicket.remove(ticket);
        return files == null ? List.of() : List.copyOf(files.snapshotByPartition.values());
    }

    private synchronized void recordUse(BackupTicket ticket) {
        RetainedFiles files = filesByTicket.get(ticket);
        if (files != null) {
            files.lastUseNanos = nanoClock.getAsLong();
        }
    }

    synchronized List<BackupSnapshot> removeExpiredSnapshots() {
        List<BackupSnapshot> expired = new ArrayList<>();
        for (Iterator<RetainedFiles> iterator = filesByTicket.values().iterator(); iterator.hasNext(); ) {
            RetainedFiles files = iterator.next();
            if (nanoClock.getAsLong() - files.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
                expired.addAll(files.snapshotByPartition.values());
                iterator.remove();
            }
        }
        return expired;
    }

    private static void deleteSnapshots(List<BackupSnapshot> snapshots) {
        for (BackupSnapshot snapshot : snapshots) {
            try {
                snapshot.deleteFiles();
            } catch (IOException | RuntimeException failure) {
                LOGGER.warn("cannot delete the retained files of a backup: {}", failure.toString());
            }
        }
    }
}
