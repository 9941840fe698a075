package com.nivaro.velocity.server;

import com.nivaro.velocity.protocol.ShardStatus;
import com.nivaro.velocity.storage.file.Directories;
import com.nivaro.velocity.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Purges the log after replicas have left the node, whose keys can be erased elsewhere, and reports it until then. A marker
 * file keeps that across a restart. One thread calls all methods but {@link #addCounters}.
 */
final class DeletedReplicaPurge {
    /** The deletions of one rebalance share a purge. */
    static final long DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Path markerFile;
    private final Supplier<BooleanSupplier> purgeStarter;
    private volatile boolean isPending;
    private long dueNanos;
    private @Nullable BooleanSupplier isPurgeComplete;

    DeletedReplicaPurge(Path markerFile, Supplier<BooleanSupplier> purgeStarter, long nowNanos) {
        this.markerFile = markerFile;
        this.purgeStarter = purgeStarter;
        isPending = Directories.checkExistence(markerFile);
        dueNanos = nowNanos + DELAY_NANOS;
    }

    /** The replica must write no further entry. */
    void recordDeletion(long nowNanos) throws IOException {
        isPending = true;
        isPurgeComplete = null;
        dueNanos = nowNanos + DELAY_NANOS;
        PrivateFiles.createFileIfAbsent(markerFile);
        Directories.syncPath(markerFile.resolveSibling(""));
    }

    void advancePurge(long nowNanos) throws IOException {
        if (!isPending || nowNanos - dueNanos < 0) {
            return;
        }
        if (isPurgeComplete == null) {
            isPurgeComplete = purgeStarter.get();
        }
        if (isPurgeComplete.getAsBoolean()) {
            Files.deleteIfExists(markerFile);
            isPending = false;
        }
    }

    void addCounters(Map<String, Long> counters) {
        if (isPending) {
            counters.put(ShardStatus.HAS_UNPURGED_LOG, 1L);
        }
    }
}
