package com.nivaro.velocity.server.backup;

import com.nivaro.velocity.client.ClientTls;
import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.LastBackup;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.upgrade.Feature;
import com.nivaro.velocity.server.metadata.FirstLevelMetadata;
import com.nivaro.velocity.storage.archive.ArchiveLog;
import com.nivaro.velocity.storage.backup.BackupCatalog;
import com.nivaro.velocity.storage.backup.BackupReceiver;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.IoErrorKind;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes one backup of a running cluster. After a node's failure it starts over, and keeps the files copied so far. */
public final class BackupRun {
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMinutes(1);

    /** Doubles after each timeout, so that a hung source is left soon, and a slow cluster still completes. */
    private static final Duration FIRST_STEP_TIMEOUT = Duration.ofSeconds(15);

    /** Doubles after each conflict with another backup, to 55 minutes, so that a long download can complete meanwhile. */
    private static final long CONFLICT_BACKOFF_MILLIS = 200;

    private static final int MAX_BACKOFF_EXPONENT = 14;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final VelocityClient client;
    private final BackupTarget target;
    private final Options options;
    private final BackupSources sources = new BackupSources();
    private Duration stepTimeout = FIRST_STEP_TIMEOUT;
    private long copiedBytes;

    /**
     * The settings of a run.
     *
     * @param bytesPerSecond the limit for each node
     * @param maxAge the cluster reports a problem if no further backup follows within this time; zero keeps the
     *     previous limit, if any
     * @param progressListener receives messages for an operator
     */
    public record Options(
            @Nullable ClientTls tls, long bytesPerSecond, Duration maxAge, Consumer<String> progressListener) {
        /** A daily backup may be two hours late. */
        public static final Duration DEFAULT_MAX_AGE = Duration.ofHours(26);

        public Options(@Nullable ClientTls tls, long bytesPerSecond, Consumer<String> progressListener) {
            this(tls, bytesPerSecond, DEFAULT_MAX_AGE, progressListener);
        }
    }

    /** A complete backup, and the bytes that were copied for it. */
    public record Result(BackupSummary backup, long copiedBytes) {}

    public BackupRun(VelocityClient client, Path targetDirectory, Options options) {
        this(client, new BackupTarget(targetDirectory), options);
    }

    public BackupRun(VelocityClient client, BackupTarget target, Options options) {
        this.client = client;
        this.target = target;
        this.options = options;
    }

    public Result takeBackup() throws IOException, InterruptedException {
        new ArchiveLog(target.getStore()).requireEmpty();
        try (var _ = target.lockTarget()) {
            requireSameCluster();
            // A single backup with the default limit is more likely a copy than the start of a schedule.
            boolean startsSchedule = !options.maxAge().equals(Options.DEFAULT_MAX_AGE)
                    || !target.listIds().isEmpty();
            Result result = takeBase();
            reportBackup(result.backup().cutTime(), startsSchedule);
            return result;
        }
    }

    /**
     * Like {@link #takeBackup}, for an archive, whose follower holds the lock and has checked the cluster. A base is no
     * scheduled backup, so the cluster does not record it.
     */
    public Result takeBase() throws IOException, InterruptedException {
        int failureCount = 0;
        int conflictCount = 0;
        while (true) {
            try {
                return new Result(BackupSummary.fromCatalog(attemptBackup()), copiedBytes);
            } catch (IOException | VelocityException failure) {
                if (failure instanceof IOException && IoErrorKind.classifyFailure(failure) == IoErrorKind.NO_SPACE) {
                    throw new IOException(
                            "%s is full; free space, for example with `velocity backup prune`, and repeat the command"
                                    .formatted(describeFullLocation()),
                            failure);
                }
                if (!isRetryable(failure)) {
                    throw failure;
                }
                // A node sends its clients the new map when it drops a replica.
                Thread.sleep(FIRST_RETRY_DELAY);
                boolean hasSourceMoved = sources.forgetMovedSources(client.getLayout());
                if (BackupSources.isConflict(failure)) {
                    waitAfterConflict(failure, ++conflictCount);
                    continue;
                }
                if (!hasSourceMoved && ++failureCount == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
                options.progressListener().accept("retrying: " + failure.getMessage());
                if (!hasSourceMoved) {
                    Thread.sleep(FIRST_RETRY_DELAY.multipliedBy((1L << (failureCount - 1)) - 1));
                }
            }
        }
    }

    private String describeFullLocation() {
        return target.getStore().findLocalPath("") != null
                ? target.toString()
                : "%s or the temporary directory %s".formatted(target, System.getProperty("java.io.tmpdir"));
    }

    /** The delay is random, because backups that have aborted each other would otherwise start together again. */
    private void waitAfterConflict(Exception failure, int conflictCount) throws InterruptedException {
        long delayMillis = RANDOM.nextLong(CONFLICT_BACKOFF_MILLIS << Math.min(conflictCount, MAX_BACKOFF_EXPONENT));
        options.progressListener().accept("retrying in %s ms: %s".formatted(delayMillis, failure.getMessage()));
        Thread.sleep(delayMillis);
    }

    /** A node that has lost its replica of a partition refuses it as invalid. */
    private static boolean isRetryable(Exception failure) {
        return !(failure instanceof VelocityException refusal)
                || refusal.getCode().isRetryable()
                || refusal.getCode() == ErrorCode.INVALID_INPUT;
    }

    /** Pruning keeps the newest backups, so it could delete all those of one cluster in a shared directory. */
    private void requireSameCluster() throws IOException {
        UUID clusterId = client.getLayout().getClusterId();
        for (String id : target.listIds().reversed()) {
            try {
                UUID storedClusterId = target.readCatalog(id).clusterId();
                if (!storedClusterId.equals(clusterId)) {
                    throw new IOException("%s holds backups of cluster_id=%s; use another directory for cluster_id=%s"
                            .formatted(target, storedClusterId, clusterId));
                }
                return;
            } catch (DamagedStoreException damage) {
                options.progressListener().accept("warning: " + damage.getMessage());
            }
        }
    }

    private BackupCatalog attemptBackup() throws IOException, InterruptedException {
        long layoutVersion = client.getLayout().getVersion();
        ClusterStatus status = getResult(client.getStatusAsync(STATUS_TIMEOUT));
        ClusterLayout layout = client.getLayout();
        List<Integer> nodeIds =
                sources.chooseNodes(status.partitions().subList(0, layout.getPartitionCount()), target.readSources());
        sources.beginAttempt(layoutVersion, nodeIds);
        BackupTicket ticket = new BackupTicket(RANDOM.nextLong(), RANDOM.nextLong());
        runStep(ticket, BackupStep.PREPARE, nodeIds);
        runStep(ticket, BackupStep.BEGIN, nodeIds);
        runStep(ticket, BackupStep.END_DELIVERIES, nodeIds);
        MetadataState metadata = getResult(client.getMetadataAsync());
        if (FirstLevelMetadata.needsConversion(metadata)) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "the cluster is at feature level 1; back it up with the `velocity` command of its own release");
        }
        Instant cutTime = getResult(client.readClusterTimeAsync(stepTimeout));
        long commandTimeMillis = System.currentTimeMillis();
        runStep(ticket, BackupStep.END_WRITES, nodeIds);
        long totalBytes = runStep(ticket, BackupStep.END_BINDINGS, nodeIds);
        requireNoLaterRevision(metadata.schemas(), nodeIds);

        target.writeSources(nodeIds);
        var download =
                new BackupDownload(ticket, nodeIds.stream().map(layout::getNode).toList(), target, options, sources);
        List<BackupReceiver.Result> results;
        try {
            results = download.downloadFiles(
                    KEEP_ALIVE_INTERVAL,
                    () -> options.progressListener()
                            .accept("%s of %s MiB, of which %s MiB were already in the target"
                                    .formatted(
                                            (download.getCopiedBytes() + download.getReusedBytes()) >> 20,
                                            totalBytes >> 20,
                                            download.getReusedBytes() >> 20)));
        } finally {
            copiedBytes += download.getCopiedBytes();
        }
        long secretFingerprint =
                BackupSettings.decode(results.getFirst().settings()).secretFingerprint();
        BackupSettings settings =
                BackupSettings.fromMetadata(secretFingerprint, metadata).withCommandTime(commandTimeMillis);
        var catalog = new BackupCatalog(
                layout.getClusterId(),
                target.findNextSequence(),
                cutTime,
                settings.encode(),
                results.stream().map(BackupReceiver.Result::files).toList());
        target.commitBackup(catalog);
        return catalog;
    }

    /** The backup is complete even if the metadata group cannot record it. */
    private void reportBackup(Instant cutTime, boolean startsSchedule) {
        try {
            var backup = new LastBackup(cutTime.toEpochMilli(), options.maxAge().toMillis());
            client.submitMetadataCommand(
                    client.getMetadata().featureLevels().isActive(Feature.BACKUP_SCHEDULES)
                            ? new MetadataCommand.RecordBackup(backup, formatScheduleName(), startsSchedule)
                            : new MetadataCommand.RecordBackup(backup),
                    false);
        } catch (VelocityException failure) {
            options.progressListener()
                    .accept("warning: the cluster may go on reporting the age of the previous backup: "
                            + failure.getMessage());
        }
    }

    /** Every spelling of a directory's path gives the same name. */
    private String formatScheduleName() {
        String location = target.toString();
        return location.contains("://")
                ? location
                : Path.of(location).toAbsolutePath().normalize().toString();
    }

    /**
     * The {@code schemas} were committed before the cut. A later revision that a source has applied may be among the
     * backup's entries, and could delete at the restore what was acknowledged before the cut.
     */
    private void requireNoLaterRevision(List<SchemaSource> schemas, List<Integer> nodeIds)
            throws IOException, InterruptedException {
        long revision = Schema.parseHistory(schemas).getRevision();
        List<CompletableFuture<Long>> sourceRevisions = IntStream.range(0, nodeIds.size())
                .mapToObj(partition -> client.readSchemaRevisionAsync(partition, nodeIds.get(partition), stepTimeout))
                .toList();
        for (CompletableFuture<Long> sourceRevision : sourceRevisions) {
            if (getResult(sourceRevision) > revision) {
                throw new IOException("the schema changed from revision=%s during the cut".formatted(revision));
            }
        }
    }

    private long runStep(BackupTicket ticket, BackupStep step, List<Integer> nodeIds)
            throws IOException, InterruptedException {
        Duration timeout = stepTimeout;
        // One call for each node, so that a failure can be attributed to it.
        Map<Integer, CompletableFuture<Long>> answerByNodeId = new TreeMap<>();
        for (int nodeId : Set.copyOf(nodeIds)) {
            List<Integer> selectedIds = nodeIds.stream()
                    .map(id -> id == nodeId ? id : NodeAddress.NO_NODE)
                    .toList();
            answerByNodeId.put(nodeId, client.runBackupStepAsync(ticket, step, selectedIds, timeout.multipliedBy(2)));
        }
        try {
            return sources.waitForStep(answerByNodeId, timeout);
        } catch (ExecutionException failure) {
            throw translateFailure(failure);
        } catch (TimeoutException failure) {
            stepTimeout = timeout.multipliedBy(2);
            throw new IOException("step=%s: %s".formatted(step, failure.getMessage()), failure);
        }
    }

    private static <T> T getResult(Future<T> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException exception) {
            throw translateFailure(exception);
        }
    }

    /** Throws the cause of {@code failure} if that is a refusal by the cluster. */
    private static IOException translateFailure(ExecutionException failure) {
        if (failure.getCause() instanceof VelocityException refusal) {
            throw refusal;
        }
        return new IOException(failure);
    }
}
