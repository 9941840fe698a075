package com.nivaro.velocity.server.archive;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.BackupEntries;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.SchemaSource;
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
import java.util.concurrent.CompletionException;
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
     * @param maxBufferedBytes bounds the memory and the size of an object, apart from two pages per partition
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

    private final VelocityClient client;
    private final BackupTarget target;
    private final ArchiveLog log;
    private final Options options;
    private final ClusterReader reader;
    private final BaseBackups bases;

    /** Oldest first. Each object adds at most one and reduces the backlog, which the nodes' logs bound. */
    private final ArrayDeque<PendingCut> pendingCuts = new ArrayDeque<>();

    private List<SchemaSource> schemas = List.of();
    private long schemaRevision;
    private @Nullable Cycle previousCycle;
    private boolean hasGap;
    private boolean needsClaimReports = true;
    private long lastReportNanos = MonotonicClock.nanoTime();
    private long nextMessageNanos = MonotonicClock.nanoTime();
    private boolean wasStoreFailing;
    private boolean isFailing = true;

    public ArchiveFollower(VelocityClient client, BackupTarget target, Options options) {
        this.client = client;
        this.target = target;
        this.options = options;
        log = new ArchiveLog(target.getStore());
        reader = new ClusterReader(client, options.maxBufferedBytes);
        bases = new BaseBackups(client, target, options);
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
        }
    }

    private ArchiveHeader claimArchive() throws IOException, InterruptedException {
        ClusterReader.Start start = readStart();
        if (log.listObjects().isEmpty()) {
            ArchiveClaims.createFollowerClaim(null, start.cluster(), start.positions());
            // The lock also creates the directory, and tests the conditional writes of a bucket.
            try (var _ = target.lockTarget()) {
                if (!target.listIds().isEmpty()) {
                    throw new IOException(target + " holds backups, which an archive would prune; follow a new target");
                }
            }
        }
        ArchiveHeader claim =
                log.claimLog(newest -> ArchiveClaims.createFollowerClaim(newest, start.cluster(), start.positions()));
        Entries entries = (Entries) claim.body();
        Base base = entries.base();
        reader.restartAt(entries.ends());
        bases.restartAt(
                base,
                base == null
                        ? 0
                        : log.listObjects().tailMap(base.firstSequence()).values().stream()
                                .mapToLong(Long::longValue)
                                .sum());
        bases.startChecks();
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

    /** Returns the header of the newest object. */
    private ArchiveHeader runCycle(ArchiveHeader newest) throws InterruptedException {
        Cycle previous = previousCycle;
        Cycle cycle;
        try {
            prepareCycle(newest);
            cycle = new Cycle(bases.findBase(), System.currentTimeMillis(), reader.readBarrier(), reader.readBarrier());
            refreshSchemas(cycle.first);
        } catch (PartitionReader.GapException gap) {
            options.reportProgress(gap.getMessage() + "; no later cut can be restored until a new base is complete");
            hasGap = true;
            previousCycle = null;
            pendingCuts.clear();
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
        if (!reader.isFull() && !isReportDue() && !(isAwaited && cycle.base != null)) {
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
            reader.sendReports(
                    partition -> createReport(ArchiveReport.Action.CLAIM, newest, ends.get(partition), 0, 0));
            needsClaimReports = false;
        }
    }

    /** A cut needs schemas that include every revision which a partition has applied in it. */
    private void refreshSchemas(List<LogPage.Replica> replicas) {
        long requiredRevision = replicas.stream()
                .mapToLong(LogPage.Replica::schemaRevision)
                .max()
                .orElseThrow();
        if (schemaRevision < requiredRevision) {
            try {
                schemas = client.getMetadataAsync().join().schemas();
            } catch (CompletionException failure) {
                throw failure.getCause() instanceof VelocityException refusal ? refusal : failure;
            }
            schemaRevision = Schema.parseHistory(schemas).getRevision();
        }
        if (schemaRevision < requiredRevision) {
            throw new VelocityException(
                    ErrorCode.POSITION_NOT_REACHED, "the metadata lacks schema revision=" + requiredRevision);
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
        return new ArchiveCut(
                cycle.first.stream()
                        .mapToLong(LogPage.Replica::timeMillis)
                        .min()
                        .orElseThrow(),
                cycle.commandTimeMillis,
                bounds,
                schemaRevision > base.schemaRevision() ? schemas : List.of());
    }

    /** The object has the newest pending cut whose entries have been read, or else only {@code currentBase}. */
    private ArchiveHeader writeObject(ArchiveHeader newest, @Nullable Base currentBase) throws InterruptedException {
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
        boolean reportsToAll = isReportDue();
        lastReportNanos = reportsToAll ? MonotonicClock.nanoTime() : lastReportNanos;
        appendObject(header, sections);
        for (int partition = 0; partition < ends.size(); partition++) {
            LogPage.Replica replica = reached == null ? null : reached.replicas.get(partition);
            if (reportsToAll || (replica != null && replica.hasWaitingDecisions())) {
                // The next report repairs the loss of this one.
                reader.sendReportAsync(
                        partition,
                        createReport(
                                ArchiveReport.Action.ADVANCE,
                                header,
                                ends.get(partition),
                                replica == null ? 0 : replica.appliedOffset(),
                                cut == null ? 0 : cut.timeMillis()));
            }
        }
        if (cut != null && pendingCuts.isEmpty() && isFailing) {
            isFailing = false;
            options.reportProgress("following: %s is restorable up to now".formatted(target));
        }
        bases.recordObject(
                header,
                sections.stream().mapToLong(section -> section.entries().length).sum(),
                schemaRevision);
        return header;
    }

    private void appendObject(ArchiveHeader header, List<LogSection> sections) throws InterruptedException {
        while (true) {
            try {
                if (log.tryAppend(header, sections)) {
                    return;
                }
                throw new IllegalStateException(
                        switch (log.readHeader(header.sequence()).body()) {
                            case ArchiveHeader.Fence _ -> "a restore has fenced the archive " + target;
                            case ArchiveHeader.End _ -> "`velocity backup unfollow` has ended the archive " + target;
                            case Entries _ -> "another `velocity backup --follow` has taken over the archive " + target;
                        });
            } catch (IOException failure) {
                waitAfterFailure(failure);
            }
        }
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

    private void waitAfterFailure(Exception failure) throws InterruptedException {
        if (failure instanceof VelocityException refusal && FINAL_ERRORS.contains(refusal.getCode())) {
            throw refusal;
        }
        if (MonotonicClock.nanoTime() >= nextMessageNanos || wasStoreFailing != failure instanceof IOException) {
            wasStoreFailing = failure instanceof IOException;
            nextMessageNanos = MonotonicClock.nanoTime() + MESSAGE_INTERVAL.toNanos();
            isFailing = true;
            options.reportProgress("retrying: " + failure.getMessage());
        }
        Thread.sleep(RETRY_DELAY);
    }
}
