package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.server.backup.BackupRun;
import com.nivaro.velocity.server.backup.BackupSettings;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Base;
import com.nivaro.velocity.storage.archive.ArchivePruning;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the backups that an archive's log continues, and prunes the archive after each, on a thread of its own. Another
 * thread checks that the target still has the current one. Thread-safe.
 */
final class BaseBackups implements AutoCloseable {
    /** Bounds the number of objects that a restore reads, and the delay of pruning. */
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(15);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final VelocityClient client;
    private final BackupTarget target;
    private final ArchiveFollower.Options options;
    private @Nullable Thread thread;
    private @Nullable Thread checkThread;
    private @Nullable Base base;
    private boolean isBaseLost;

    /** Counts the gaps, because a backup that has started before one is no base. */
    private int gapCount;

    /** That of the newest object that is known to be stored. */
    private volatile long lastSequence;

    private long logBytes;
    private long baseLogBytes;
    private long nextAttemptNanos = MonotonicClock.nanoTime();

    BaseBackups(VelocityClient client, BackupTarget target, ArchiveFollower.Options options) {
        this.client = client;
        this.target = target;
        this.options = options;
    }

    /** Returns the newest complete base since the last gap. */
    synchronized @Nullable Base findBase() {
        return base;
    }

    /** Continues from {@code newBase}, which {@code newLogBytes} of log follow. Null stands for a gap. */
    synchronized void restartAt(@Nullable Base newBase, long newLogBytes) {
        base = newBase;
        baseLogBytes = logBytes - newLogBytes;
        gapCount++;
    }

    /** Checks all files of the base before it returns, and then some in each {@link #CHECK_INTERVAL}. */
    void startChecks(long claimSequence) {
        lastSequence = claimSequence;
        var check = new BaseCheck(target, claimSequence);
        checkBase(check, true);
        Thread started = Thread.ofPlatform().name("archive-base-check").start(() -> {
            try {
                while (true) {
                    Thread.sleep(CHECK_INTERVAL);
                    checkBase(check, false);
                }
            } catch (InterruptedException _) {
                // The follower is ending.
            }
        });
        synchronized (this) {
            checkThread = started;
        }
    }

    /** Returns true once for each base that has lost a file. No further cut may use it. */
    synchronized boolean takeLoss() {
        boolean wasLost = isBaseLost;
        isBaseLost = false;
        return wasLost;
    }

    /** Counts the object that has just been written, and starts a backup if one is due. */
    synchronized void recordObject(ArchiveHeader header, long byteCount, long schemaRevision) {
        lastSequence = header.sequence();
        logBytes += byteCount;
        boolean isDue = base == null
                || logBytes - baseLogBytes >= options.maxLogBytes()
                || header.latestCut().timeMillis() - base.timeMillis() >= MAX_INTERVAL.toMillis()
                // Each cut holds the schemas until a base has them.
                || schemaRevision > base.schemaRevision();
        if (isDue && (thread == null || !thread.isAlive()) && MonotonicClock.nanoTime() >= nextAttemptNanos) {
            int startGapCount = gapCount;
            long startLogBytes = logBytes;
            thread = Thread.ofPlatform()
                    .name("archive-base")
                    .start(() -> takeBase(header, startGapCount, startLogBytes));
        }
    }

    @Override
    public void close() {
        List<Thread> threads;
        synchronized (this) {
            threads = Stream.of(thread, checkThread).filter(Objects::nonNull).toList();
        }
        threads.forEach(Thread::interrupt);
        try {
            for (Thread running : threads) {
                running.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void checkBase(BaseCheck check, boolean checksAll) {
        Base checked = findBase();
        String problem = checked == null ? null : check.findProblem(checked, lastSequence, checksAll);
        synchronized (this) {
            // A base is pruned only after it has been replaced.
            if (problem == null || !Objects.equals(checked, base)) {
                return;
            }
            base = null;
            isBaseLost = true;
        }
        options.reportProgress(problem + "; no later cut can be restored until a new base is complete");
    }

    /** The backup's own entries reach past those of {@code last}, so the next object continues them. */
    private void takeBase(ArchiveHeader last, int startGapCount, long startLogBytes) {
        try (var _ = target.lockTarget()) {
            BackupRun.Result result = new BackupRun(client, target, options.backup()).takeBase();
            BackupCatalog catalog = target.readCatalog(result.backup().id());
            long revision = Schema.parseHistory(
                            BackupSettings.decode(catalog.settings()).schemas())
                    .getRevision();
            // Disputed cluster time can be hours back, and the next base would then be due at once.
            long timeMillis =
                    Math.max(catalog.cutTime().toEpochMilli(), last.latestCut().timeMillis());
            synchronized (this) {
                if (gapCount == startGapCount) {
                    base = new Base(catalog.getId(), last.sequence() + 1, revision, timeMillis);
                    baseLogBytes = startLogBytes;
                }
            }
            options.reportProgress("base id=%s is complete: copied %s of %s MiB"
                    .formatted(catalog.getId(), result.copiedBytes() >> 20, catalog.getByteCount() >> 20));
            // One clock that is ahead must not shorten the retention.
            ArchivePruning.pruneArchive(
                    target,
                    Math.min(timeMillis, System.currentTimeMillis())
                            - options.retention().toMillis());
            String warning = target.getStore().takeDeletionWarning();
            if (warning != null) {
                options.reportProgress("warning: " + warning);
            }
        } catch (IOException | RuntimeException failure) {
            options.reportProgress("retrying the base or the pruning: " + failure.getMessage());
            synchronized (this) {
                nextAttemptNanos = MonotonicClock.nanoTime() + RETRY_DELAY.toNanos();
            }
        } catch (InterruptedException _) {
            // The follower is ending.
        }
    }
}
