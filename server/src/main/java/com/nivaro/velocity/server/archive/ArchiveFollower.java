package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.raft.log.LogPosition;
import com.nivaro.velocity.server.backup.BackupRun;
import com.nivaro.velocity.storage.archive.ArchiveClaims;
import com.nivaro.velocity.storage.archive.ArchiveCut;
import com.nivaro.velocity.storage.archive.ArchiveHeader;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Base;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Entries;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.archive.LogSection;
import com.nivaro.velocity.storage.backup.BackupTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a cluster's logs into an archive until it is interrupted. Its only state is the archive's newest object, so it may
 * be killed at any instant. {@code docs/internals/archive.md} explains the cuts.
 */
public final class ArchiveFollower {
    /** Short cycles keep each page small, and so its copy on a shard short. */
    private static final Duration CYCLE_INTERVAL = Duration.ofMillis(100);

    /** While no decision waits. */
    private static final Duration OBJECT_INTERVAL = Duration.ofSeconds(1);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration MESSAGE_INTERVAL = Duration.ofSeconds(10);
    private static final Set<ErrorCode> FINAL_ERRORS = Set.of(
            ErrorCode.FORBIDDEN,
            ErrorCode.UNAUTHENTICATED,
            ErrorCode.INCOMPATIBLE,
            ErrorCode.IDENTITY_CONFLICT,
            ErrorCode.CLIENT_CLOSED);

    /**
     * The settings of a follower.
     *
     * @param backup for the bases
     * @param retention how far back cuts stay restorable
     * @param maxLag the cluster reports a problem if the newest cut is older
     * @param maxLogBytes the log after which the next base starts
     * @param maxBufferedBytes bounds the size of an object, apart from two pages per partition. The next is read while one is written
     */
    public record Options(
            BackupRun.Options backup, Duration retention, Duration maxLag, long maxLogBytes, long maxBufferedBytes) {
        public Options(BackupRun.Options backup, Duration retention, Duration maxLag, long maxLogBytes) {
            this(backup, retention, maxLag, maxLogBytes, 64L << 20);
        }

        void reportProgress(String message) {
            backup.progressListener().accept(message);
        }
    }

    /** Two consecutive barriers, and the base that was complete before them. */
    private record Cycle(
            @Nullable Base base, long commandTimeMillis, List<LogPage.Replica> first, List<LogPage.Replica> second) {}

    /** A cut whose entries may not have been read yet. {@code replicas} are those of the barrier that ends its writes. */
    private record PendingCut(Base base, ArchiveCut cut, List<LogPage.Replica> replicas) {
        boolean isReachedBy(List<LogPosition> ends) {
            return IntStream.range(0, ends.size())
                    .allMatch(partition -> ends.get(partition).index()
                            >= cut.boundsByPartition().get(partition).bindingIndex());
        }
    }

    /** An object that is being written, and then reported. {@code isCurrent} tells whether it has the newest cut that was read. */
    private record PendingWrite(ArchiveHeader header, long byteCount, boolean isCurrent, Future<?> completion) {}

    private final BackupTarget target;
    private final ArchiveLog log;
    private final Options options;
    private final ClusterReader reader;
    private final BaseBackups bases;
    private final CutSchemas schemas;
    private final ArchiveWriter writer;
    private final ExecutorService writerThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("archive-writer").factory());

    /** Oldest first. Each object adds at most one and reduces the backlog, which the nodes' logs bound. */
    private final ArrayDeque<PendingCut> pendingCuts = new ArrayDeque<>();

    private @Nullable PendingWrite pendingWrite;
    private @Nullable Cycle previousCycle;
    private CutClock cutClock = new CutClock(0);
    private boolean hasGap;
    private boolean needsClaimReports = true;
    private boolean isExpectedByAll;
    private long lastReportNanos = MonotonicClock.nanoTime();
    private long nextMessageNanos = MonotonicClock.nanoTime();
    private boolean wasStoreFailing;
    private volatile boolean isFailing = true;

    public ArchiveFollower(VelocityClient client, BackupTarget target, Options options) {
        this.target = target;
        this.options = options;
        log = new ArchiveLog(target.getStore());
        reader = new ClusterReader(client, options.maxBufferedBytes);
        bases = new BaseBackups(client, target, options);
        schemas = new CutSchemas(client, target);
        writer = new ArchiveWriter(log, this::waitAfterFailure, options::reportProgress);
    }

    /** Repeats {@code connector} until a node serves, because a service can start before its cluster. */
    public static VelocityClient waitForCluster(Supplier<VelocityClient> connector, Consumer<String> progressListener)
            throws InterruptedException {
        while (true) {
            try {
                return connector.get();
            } catch (VelocityException failure) {
                if (!failure.isRetryable()) {
                    throw failure;
                }
                progressListener.accept("retrying: " + failure.getMessage());
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /**
     * Outlasts every failure of the cluster or the store that follows its first claim.
     *
     * @throws IllegalStateException if a restore or another follower has taken the archive over
     */
    public void followCluster() throws IOException, InterruptedException {
        try (bases) {
            ArchiveHeader newest = claimArchive();
            while (true) {
                long startNanos = MonotonicClock.nanoTime();
                newest = runCycle(newest);
                Thread.sleep(CYCLE_INTERVAL.minusNanos(MonotonicClock.nanoTime() - startNanos));
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
            }
        } finally {
            writerThread.shutdownNow();
            writerThread.close();
        }
    }

    private ArchiveHeader claimArchive() throws IOException, InterruptedException {
        ClusterReader.Start start = readStart();
        // The requests overlap, because a takeover must be quick at a bucket's latency.
        Future<Boolean> copyCheck = writerThread.submit(log::isCopy);
        ArchiveHeader seen = log.findNewest();
        if (seen == null) {
            ArchiveClaims.createFollowerClaim(null, false, start.cluster(), start.positions());
            // The lock also creates the directory, and tests the conditional writes of a bucket.
            try (var _ = target.lockTarget()) {
                if (!target.listIds().isEmpty()) {
                    throw new IOException(target + " holds backups, which an archive would prune; follow a new target");
                }
            }
        }
        boolean isCopy;
        try {
            isCopy = copyCheck.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
        }
        ArchiveHeader claim = log.claimLog(
                seen, newest -> ArchiveClaims.createFollowerClaim(newest, isCopy, start.cluster(), start.positions()));
        reader.adoptWitnessedOffsets(writer.continueAfter(claim));
        isExpectedByAll = start.cluster().isExpectedByAll();
        Entries entries = (Entries) claim.body();
        Base base = entries.base();
        reader.restartAt(entries.ends());
        bases.restartAt(base, base == null ? 0 : log.estimateBytes(base.firstSequence(), claim.sequence()));
        bases.startChecks(claim.sequence());
        cutClock = new CutClock(claim.latestCut().timeMillis());
        return claim;
    }

    private ClusterReader.Start readStart() throws InterruptedException {
        while (true) {
            try {
                return reader.readStart();
            } catch (VelocityException failure) {
                waitAfterFailure(failure);
            }
        }
    }

    /** Returns the header of the newest object, which may still be being written. */
    private ArchiveHeader runCycle(ArchiveHeader newest) throws InterruptedException {
        if (!isWriting()) {
            finishWrite();
        }
        Cycle previous = previousCycle;
        Cycle cycle;
        try {
            prepareCycle(newest);
            cycle = new Cycle(bases.findBase(), System.currentTimeMillis(), reader.readBarrier(), reader.readBarrier());
            schemas.refreshSchemas(cycle.first.stream()
                    .mapToLong(LogPage.Replica::schemaRevision)
                    .max()
                    .orElseThrow());
        } catch (PartitionReader.GapException gap) {
            finishWrite();
            options.reportProgress(gap.getMessage() + "; no later cut can be restored until a new base is complete");
            hasGap = true;
            previousCycle = null;
            pendingCuts.clear();
            schemas.invalidateSchemas();
            bases.restartAt(null, 0);
            return newest;
        } catch (VelocityException failure) {
            waitAfterFailure(failure);
            // The available partitions must not run out of log meanwhile.
            return reader.isFull() && !hasGap
                    ? writeObject(newest, previous == null ? bases.findBase() : previous.base)
                    : newest;
        }
        if (cycle.second.stream().anyMatch(replica -> replica.archiveId() != newest.archiveId())) {
            throw new IllegalStateException("the cluster has ended the archive " + target);
        }
        previousCycle = cycle;
        boolean isAwaited = cycle.first.stream().anyMatch(LogPage.Replica::hasWaitingDecisions);
        boolean isDue = isReportDue() || (isAwaited && cycle.base != null);
        if (!reader.isFull() && (!isDue || isWriting())) {
            return newest;
        }
        if (previous != null && previous.base != null) {
            pendingCuts.add(new PendingCut(previous.base, createCut(previous.base, previous, cycle), cycle.first));
        }
        return writeObject(newest, previous == null ? cycle.base : previous.base);
    }

    private void prepareCycle(ArchiveHeader newest) {
        if (hasGap) {
            reader.restartAt(reader.readStart().positions());
            hasGap = false;
            needsClaimReports = true;
        }
        if (needsClaimReports) {
            List<LogPosition> ends = reader.listEnds();
            try {
                reader.sendReports(
                        partition -> createReport(ArchiveReport.Action.CLAIM, newest, ends.get(partition), 0, 0));
                isExpectedByAll = true;
            } catch (VelocityException failure) {
                // Nodes that have exhausted their reserve log nothing, but still serve their logs.
                if (failure.getCode() != ErrorCode.OVERLOADED || !isExpectedByAll) {
                    throw failure;
                }
            }
            needsClaimReports = false;
        }
    }

    private ArchiveCut createCut(Base base, Cycle previous, Cycle cycle) {
        List<BackupEntries.Bounds> bounds = IntStream.range(0, cycle.first.size())
                .mapToObj(partition -> new BackupEntries.Bounds(
                        previous.first.get(partition).appliedIndex(),
                        previous.second.get(partition).appliedIndex(),
                        cycle.first.get(partition).appliedIndex(),
                        cycle.second.get(partition).appliedIndex()))
                .toList();
        long clusterMillis = cycle.first.stream()
                .mapToLong(LogPage.Replica::timeMillis)
                .min()
                .orElseThrow();
        // The lost interval of a restore starts at the second time, and so trusts no single clock.
        return new ArchiveCut(
                cutClock.computeCutMillis(clusterMillis, cycle.commandTimeMillis, MonotonicClock.nanoTime()),
                Math.min(clusterMillis, cycle.commandTimeMillis),
                bounds,
                schemas.listForCut(base));
    }

    /** The object has the newest pending cut whose entries have been read, or else only {@code currentBase}. */
    private ArchiveHeader writeObject(ArchiveHeader newest, @Nullable Base currentBase) throws InterruptedException {
        finishWrite();
        if (bases.takeLoss()) {
            previousCycle = null;
            pendingCuts.clear();
            isFailing = true;
            return writeObject(newest, bases.findBase());
        }
        Entries last = (Entries) newest.body();
        List<LogPosition> ends = reader.listEnds();
        PendingCut reached = null;
        while (!pendingCuts.isEmpty() && pendingCuts.getFirst().isReachedBy(ends)) {
            reached = pendingCuts.remove();
        }
        ArchiveCut cut = reached == null ? null : reached.cut;
        Base base = reached == null ? currentBase : reached.base;
        ArchiveHeader header =
                newest.createNext(new Entries(last.clusterId(), last.resumesDecisions(), ends, base, cut));
        List<LogSection> sections = reader.takeSections();
        String witnessedOffsets = reader.formatWitnessedOffsets();
        boolean reportsToAll = isReportDue();
        lastReportNanos = reportsToAll ? MonotonicClock.nanoTime() : lastReportNanos;
        List<LogPage.Replica> replicas = reached == null ? null : reached.replicas;
        pendingWrite = new PendingWrite(
                header,
                sections.stream().mapToLong(section -> section.entries().length).sum(),
                cut != null && pendingCuts.isEmpty(),
                writerThread.submit(() -> {
                    writer.appendObject(header, sections, witnessedOffsets);
                    reportObject(header, replicas, reportsToAll);
                    return header;
                }));
        return header;
    }

    /** {@code replicas} are those of the object's cut, if it has one. */
    private void reportObject(ArchiveHeader header, @Nullable List<LogPage.Replica> replicas, boolean reportsToAll) {
        List<LogPosition> ends = ((Entries) header.body()).ends();
        for (int partition = 0; partition < ends.size(); partition++) {
            LogPage.Replica replica = replicas == null ? null : replicas.get(partition);
            if (reportsToAll || (replica != null && replica.hasWaitingDecisions())) {
                // The next report repairs the loss of this one.
                reader.sendReportAsync(
                        partition,
                        createReport(
                                ArchiveReport.Action.ADVANCE,
                                header,
                                ends.get(partition),
                                replica == null ? 0 : replica.appliedOffset(),
                                replica == null ? 0 : header.latestCut().timeMillis()));
            }
        }
    }

    private boolean isWriting() {
        return pendingWrite != null && !pendingWrite.completion.isDone();
    }

    /** Waits for the pending write, if there is one, and throws its failure. */
    private void finishWrite() throws InterruptedException {
        PendingWrite write = pendingWrite;
        if (write == null) {
            return;
        }
        pendingWrite = null;
        try {
            write.completion.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
        }
        if (write.isCurrent && isFailing) {
            isFailing = false;
            options.reportProgress("following: %s is restorable up to now".formatted(target));
        }
        bases.recordObject(write.header, write.byteCount, schemas.getRevision());
    }

    private ArchiveReport createReport(
            ArchiveReport.Action action, ArchiveHeader header, LogPosition end, long cutOffset, long cutTimeMillis) {
        return new ArchiveReport(
                action,
                header.archiveId(),
                end.index(),
                cutOffset,
                cutTimeMillis,
                options.maxLag.toMillis(),
                ((Entries) header.body()).resumesDecisions());
    }

    private boolean isReportDue() {
        return MonotonicClock.nanoTime() - lastReportNanos >= OBJECT_INTERVAL.toNanos();
    }

    /** The writer's thread calls it too. */
    private void waitAfterFailure(Exception failure) throws InterruptedException {
        if (failure instanceof VelocityException refusal && FINAL_ERRORS.contains(refusal.getCode())) {
            throw refusal;
        }
        reportFailure(failure);
        Thread.sleep(RETRY_DELAY);
    }

    private synchronized void reportFailure(Exception failure) {
        if (MonotonicClock.nanoTime() >= nextMessageNanos || wasStoreFailing != failure instanceof IOException) {
            wasStoreFailing = failure instanceof IOException;
            nextMessageNanos = MonotonicClock.nanoTime() + MESSAGE_INTERVAL.toNanos();
            isFailing = true;
            options.reportProgress("retrying: " + failure.getMessage());
        }
    }
}
