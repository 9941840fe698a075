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
     */
    public record Options(BackupRun.Options backup, Duration retention, Duration maxLag, long maxLogBytes) {
        void reportProgress(String message) {
            backup.progressListener().accept(message);
        }
    }

    /** Two consecutive barriers, and the base that was complete before them. */
    private record Cycle(
            @Nullable Base base, long commandTimeMillis, List<LogPage.Replica> first, List<LogPage.Replica> second) {}

    private final VelocityClient client;
    private final BackupTarget target;
    private final ArchiveLog log;
    private final Options options;
    private final ClusterReader reader;
    private final BaseBackups bases;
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
        reader = new ClusterReader(client);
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
            bases.restartAt(null, 0);
            return newest;
        } catch (VelocityException failure) {
            waitAfterFailure(failure);
            // The available partitions must not run out of log meanwhile.
            return reader.isFull() && !hasGap
                    ? writeObject(newest, previous == null ? bases.findBase() : previous.base, null, null)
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
        return previous == null
                ? writeObject(newest, cycle.base, null, null)
                : writeObject(newest, previous.base, findCut(previous, cycle), cycle);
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

    /** Returns null if there is no base, or if a partition has not been read through the last barrier. */
    private @Nullable ArchiveCut findCut(Cycle previous, Cycle cycle) {
        List<LogPosition> ends = reader.listEnds();
        List<BackupEntries.Bounds> bounds = IntStream.range(0, ends.size())
                .mapToObj(partition -> new BackupEntries.Bounds(
                        previous.first.get(partition).appliedIndex(),
                        previous.second.get(partition).appliedIndex(),
                        cycle.first.get(partition).appliedIndex(),
                        cycle.second.get(partition).appliedIndex()))
                .toList();
        if (previous.base == null
                || IntStream.range(0, ends.size())
                        .anyMatch(partition -> ends.get(partition).index()
                                < bounds.get(partition).bindingIndex())) {
            return null;
        }
        return new ArchiveCut(
                cycle.first.stream()
                        .mapToLong(LogPage.Replica::timeMillis)
                        .min()
                        .orElseThrow(),
                cycle.commandTimeMillis,
                bounds,
                schemaRevision > previous.base.schemaRevision() ? schemas : List.of());
    }

    private ArchiveHeader writeObject(
            ArchiveHeader newest, @Nullable Base base, @Nullable ArchiveCut cut, @Nullable Cycle cycle)
            throws InterruptedException {
        Entries last = (Entries) newest.body();
        List<LogPosition> ends = reader.listEnds();
        ArchiveHeader header =
                newest.createNext(new Entries(last.clusterId(), last.resumesDecisions(), ends, base, cut));
        List<LogSection> sections = reader.takeSections();
        boolean reportsToAll = isReportDue();
        lastReportNanos = reportsToAll ? MonotonicClock.nanoTime() : lastReportNanos;
        appendObject(header, sections);
        for (int partition = 0; partition < ends.size(); partition++) {
            LogPage.Replica replica = cut == null || cycle == null ? null : cycle.first.get(partition);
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
        if (cut != null && isFailing) {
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
