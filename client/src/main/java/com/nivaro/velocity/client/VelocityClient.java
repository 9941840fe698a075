package com.nivaro.velocity.client;

import com.nivaro.velocity.client.admin.BackupCalls;
import com.nivaro.velocity.client.admin.MetadataCalls;
import com.nivaro.velocity.client.admin.OperatorCalls;
import com.nivaro.velocity.client.admin.SchemaCalls;
import com.nivaro.velocity.client.internal.call.CallExecutor;
import com.nivaro.velocity.client.internal.call.Submitter;
import com.nivaro.velocity.client.internal.codec.ClusterMetadata;
import com.nivaro.velocity.client.internal.routing.ClientOptions;
import com.nivaro.velocity.client.internal.routing.PositionCheck;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.LossCommand;
import com.nivaro.velocity.protocol.MetadataCommand;
import com.nivaro.velocity.protocol.MetadataState;
import com.nivaro.velocity.protocol.PositionStatus;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.Token;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.BackupStep;
import com.nivaro.velocity.protocol.frame.BackupTicket;
import com.nivaro.velocity.protocol.frame.LogPage;
import com.nivaro.velocity.protocol.frame.LogRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of one cluster; see {@code docs/develop/java-client.md}.
 *
 * <p>Each call is retried until its timeout, and fails with {@link VelocityException}: blocking methods throw it, and
 * asynchronous ones complete their future with it. Futures complete on the client's I/O thread, so callbacks must not
 * block: waiting for this client there throws {@link IllegalStateException}. Blocking methods end on an interrupt.
 */
public final class VelocityClient implements AutoCloseable {
    public static final int DEFAULT_OUTCOME_PAGE_SIZE = 1_000;
    public static final int MAX_OUTCOME_PAGE_SIZE = 10_000;

    private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MAX_TIMEOUT = Duration.ofMillis(Limits.MAX_TIMEOUT_MILLIS);

    private final Submitter submitter;
    private final CallExecutor calls;
    private volatile boolean hasChangedMetadata;

    VelocityClient(ClientOptions options, @Nullable VelocityClient ioThreadUser) {
        submitter = ioThreadUser == null ? new Submitter(options) : ioThreadUser.submitter.createOnSameThread(options);
        calls = new CallExecutor(submitter, options);
    }

    public static VelocityClientBuilder builder() {
        return new VelocityClientBuilder();
    }

    public CompletableFuture<AppendResult> appendAsync(String stream, Event event) {
        return appendAsync(stream, event, AppendOptions.DEFAULTS);
    }

    /** Appends {@code event} at most once, and returns its primary key's aggregates once it is durable in two zones. */
    public CompletableFuture<AppendResult> appendAsync(String stream, Event event, AppendOptions options) {
        return appendAsync(stream, event, options, answer -> true);
    }

    CompletableFuture<AppendResult> appendAsync(
            String stream, Event event, AppendOptions options, Predicate<Object> admission) {
        return calls.startCall(
                "append",
                options.timeout(),
                /* isSingleRequest= */ options.include().isEmpty()
                        && !event.hasRecordedOutcome()
                        && !event.hasMutableValues(),
                call -> EventCalls.append(call, stream, event, options, admission));
    }

    public AppendResult append(String stream, Event event) {
        return append(stream, event, AppendOptions.DEFAULTS);
    }

    public AppendResult append(String stream, Event event, AppendOptions options) {
        return waitForWrite(() -> appendAsync(stream, event, options));
    }

    public CompletableFuture<ReadResult> readAsync(String stream, String keyName, String keyValue) {
        return readAsync(stream, keyName, keyValue, ReadOptions.DEFAULTS);
    }

    /** Reads the aggregates of a primary or secondary key. A key without events has zero counts and sums. */
    public CompletableFuture<ReadResult> readAsync(
            String stream, String keyName, String keyValue, ReadOptions options) {
        return calls.startCall(
                "read",
                options.timeout(),
                /* isSingleRequest= */ true,
                call -> EventCalls.readAggregates(call, call.cluster().getStream(stream), keyName, keyValue, options));
    }

    public ReadResult read(String stream, String keyName, String keyValue) {
        return read(stream, keyName, keyValue, ReadOptions.DEFAULTS);
    }

    public ReadResult read(String stream, String keyName, String keyValue, ReadOptions options) {
        return waitFor(() -> readAsync(stream, keyName, keyValue, options));
    }

    /** Reads the event {@code id} of the primary key value {@code key}. */
    public CompletableFuture<EventResult> readEventAsync(String stream, String key, String id, ReadOptions options) {
        return calls.startCall(
                "read_event", options.timeout(), call -> EventCalls.readEvent(call, stream, null, key, id, options));
    }

    /** Reads an event, and fails with {@code UNKNOWN_KEY_NAME} unless {@code keyName} is the primary key's name. */
    public CompletableFuture<EventResult> readEventAsync(
            String stream, String keyName, String key, String id, ReadOptions options) {
        return calls.startCall(
                "read_event", options.timeout(), call -> EventCalls.readEvent(call, stream, keyName, key, id, options));
    }

    public EventResult readEvent(String stream, String key, String id, ReadOptions options) {
        return waitFor(() -> readEventAsync(stream, key, id, options));
    }

    /** Returns a page of a primary key's events, last appended first. It needs the role {@code list}. */
    public CompletableFuture<EventPage> listEventsAsync(String stream, ListRequest request, ReadOptions options) {
        return calls.startCall(
                "list_events", options.timeout(), call -> ListCall.listEvents(call, stream, request, options));
    }

    public EventPage listEvents(String stream, ListRequest request) {
        return listEvents(stream, request, ReadOptions.DEFAULTS);
    }

    public EventPage listEvents(String stream, ListRequest request, ReadOptions options) {
        return waitFor(() -> listEventsAsync(stream, request, options));
    }

    /**
     * Erases a primary key with its events, decisions, state and local keys. This is final: every later request for the key
     * fails with {@code ERASED}. It needs the role {@code erase}, and is safe to repeat.
     *
     * @param timeout null for that of the client
     * @return a token with which a bounded-stale read reflects the erasure
     */
    public CompletableFuture<Token> eraseAsync(String stream, String key, @Nullable Duration timeout) {
        return calls.startCall("erase", timeout, call -> EraseCall.eraseKey(call, stream, key));
    }

    public Token erase(String stream, String key) {
        return waitForWrite(() -> eraseAsync(stream, key, null));
    }

    /** Like {@link #eraseAsync}, and then finds out whether the key had data, which a mistaken key has not. */
    public CompletableFuture<ErasureResult> eraseAndDescribeAsync(
            String stream, String key, @Nullable Duration timeout) {
        return calls.startCall("erase", timeout, call -> EraseCall.eraseAndDescribeKey(call, stream, key));
    }

    public ErasureResult eraseAndDescribe(String stream, String key) {
        return waitForWrite(() -> eraseAndDescribeAsync(stream, key, null));
    }

    /** Reads the state fields of a primary or local key. One that no decision has set has its default. */
    public CompletableFuture<StateResult> readStateAsync(
            String stream, String keyName, String keyValue, ReadOptions options) {
        return calls.startCall(
                "read_state",
                options.timeout(),
                call -> DecisionCalls.readState(call, stream, keyName, keyValue, options));
    }

    public StateResult readState(String stream, String keyName, String keyValue, ReadOptions options) {
        return waitFor(() -> readStateAsync(stream, keyName, keyValue, options));
    }

    /** Executes a decision, or replays the stored outcome of its idempotency key. */
    public CompletableFuture<DecisionResult> decideAsync(String stream, DecisionRequest request) {
        return calls.startCall("decide", request.getTimeout(), call -> DecisionCalls.decide(call, stream, request));
    }

    public DecisionResult decide(String stream, DecisionRequest request) {
        return waitForWrite(() -> decideAsync(stream, request));
    }

    public CompletableFuture<Optional<DecisionResult>> findOutcomeAsync(
            String stream, String decision, String idempotencyKey) {
        return findOutcomeAsync(stream, decision, idempotencyKey, ReadOptions.DEFAULTS);
    }

    /** Returns a stored outcome without executing anything. The answer is never stale, whatever {@code options} allow. */
    public CompletableFuture<Optional<DecisionResult>> findOutcomeAsync(
            String stream, String decision, String idempotencyKey, ReadOptions options) {
        return calls.startCall(
                "find_outcome",
                options.timeout(),
                call -> DecisionCalls.findOutcome(call, stream, decision, idempotencyKey, options));
    }

    public Optional<DecisionResult> findOutcome(String stream, String decision, String idempotencyKey) {
        return findOutcome(stream, decision, idempotencyKey, ReadOptions.DEFAULTS);
    }

    public Optional<DecisionResult> findOutcome(
            String stream, String decision, String idempotencyKey, ReadOptions options) {
        return waitFor(() -> findOutcomeAsync(stream, decision, idempotencyKey, options));
    }

    public CompletableFuture<OutcomePage> readOutcomesAsync(String stream, @Nullable String cursor) {
        return readOutcomesAsync(stream, cursor, DEFAULT_OUTCOME_PAGE_SIZE, ReadOptions.DEFAULTS);
    }

    /**
     * Returns up to {@code limit} outcomes after {@code cursor}, or from the start if it is null. Never stale. If the page
     * would take a cursor past expired outcomes, the call fails with {@code OUTCOMES_EXPIRED} unless {@code options} have
     * {@link ReadOptions#withExpiredSkipped}. With that option, a {@code limit} of 0 passes only the expired outcomes.
     */
    public CompletableFuture<OutcomePage> readOutcomesAsync(
            String stream, @Nullable String cursor, int limit, ReadOptions options) {
        return calls.startCall(
                "read_outcomes",
                options.timeout(),
                call -> FeedCall.readOutcomes(call, stream, cursor, limit, options));
    }

    public OutcomePage readOutcomes(String stream, @Nullable String cursor) {
        return waitFor(() -> readOutcomesAsync(stream, cursor));
    }

    public OutcomePage readOutcomes(String stream, @Nullable String cursor, int limit, ReadOptions options) {
        return waitFor(() -> readOutcomesAsync(stream, cursor, limit, options));
    }

    public CompletableFuture<ClusterStatus> getStatusAsync() {
        return getStatusAsync(null);
    }

    /** Asks every shard of every node. A node that does not answer within {@code timeout} is reported as unreachable. */
    public CompletableFuture<ClusterStatus> getStatusAsync(@Nullable Duration timeout) {
        return calls.startCall("get_status", timeout, StatusMerger::requestStatus);
    }

    public ClusterStatus getStatus() {
        return waitFor(this::getStatusAsync);
    }

    /** Checkpoints every replica, waiting up to 10 minutes. Fails, after the others are done, if a node is unreachable. */
    public CompletableFuture<Void> checkpointAsync() {
        return calls.startCall("checkpoint", MAX_TIMEOUT, OperatorCalls::writeCheckpoints);
    }

    public void checkpoint() {
        waitFor(this::checkpointAsync);
    }

    /** States that the disk of {@code nodeId} was not restored from a snapshot, when the status asks for that. It lasts until the node stops. */
    public CompletableFuture<Void> confirmDisksAsync(int nodeId) {
        return calls.startCall("confirm_disks", null, call -> OperatorCalls.confirmDisks(call, nodeId));
    }

    public void confirmDisks(int nodeId) {
        waitForWrite(() -> confirmDisksAsync(nodeId));
    }

    /**
     * Lets the waiting replicas of {@code nodeId} continue from the best remaining log. Acknowledged writes can be lost. They
     * still wait for every other holder of their partition, except for {@code givenUpNodeIds}. Reads the status first, with a
     * timeout of its own, and fails with {@code NO_QUORUM} if one of those nodes is running.
     */
    public CompletableFuture<Void> acceptDataLossAsync(int nodeId, Set<Integer> givenUpNodeIds) {
        LossCommand command = new LossCommand(nodeId, Set.copyOf(givenUpNodeIds));
        return calls.startCall(
                "accept_data_loss",
                null,
                call -> SurvivorCheck.checkSurvivors(calls, command)
                        .thenCompose(ignored -> OperatorCalls.acceptDataLoss(calls.createStep(), command)));
    }

    public void acceptDataLoss(int nodeId, Set<Integer> givenUpNodeIds) {
        waitForWrite(() -> acceptDataLossAsync(nodeId, givenUpNodeIds));
    }

    /** As {@link #acceptDataLossAsync(int, Set)}, and gives up no node. */
    public CompletableFuture<Void> acceptDataLossAsync(int nodeId) {
        return acceptDataLossAsync(nodeId, Set.of());
    }

    public void acceptDataLoss(int nodeId) {
        acceptDataLoss(nodeId, Set.of());
    }

    /**
     * Allows decisions on a cluster that was restored from a backup, although one made after the backup can be approved
     * again. Returns the instant from which writes may be lost, or nothing if the cluster was never restored.
     * Kafka connectors wait until {@link #acceptRestoreAsync(SchemaDescriptor)}.
     */
    public CompletableFuture<Optional<Instant>> acceptRestoreAsync() {
        return calls.startCall("accept_restore", null, BackupCalls::acceptRestore);
    }

    public Optional<Instant> acceptRestore() {
        return waitForWrite(this::acceptRestoreAsync);
    }

    /**
     * Like {@link #acceptRestoreAsync()}, and also releases Kafka connectors. The caller states that {@code latestSchema}, a
     * result of {@link #refreshSchema}, has every field that records have, because a connector drops the others.
     */
    public CompletableFuture<Optional<Instant>> acceptRestoreAsync(SchemaDescriptor latestSchema) {
        return calls.startCall("accept_restore", null, call -> BackupCalls.acceptRestore(call, latestSchema));
    }

    public Optional<Instant> acceptRestore(SchemaDescriptor latestSchema) {
        return waitForWrite(() -> acceptRestoreAsync(latestSchema));
    }

    /**
     * Logs a mark in every partition, after all writes that have been acknowledged. The result tells which earlier marks
     * have survived a restore or an accepted data loss.
     */
    public CompletableFuture<Lineage> markHistoryAsync() {
        return calls.startCall("mark_history", null, Lineage::markHistory);
    }

    public Lineage markHistory() {
        return waitFor(this::markHistoryAsync);
    }

    /**
     * Stores {@code value} for a connector's source {@code name} unless that has one, and returns the stored one. Fails
     * with {@code NOT_FOUND} if the source has none and the cluster has no space for it, or may have lost an earlier one
     * and {@code isForced} is false.
     */
    public CompletableFuture<String> registerSourceAsync(String stream, String name, String value, boolean isForced) {
        return calls.startCall(
                "register_source",
                null,
                call -> MetadataCalls.registerSource(call, stream, name, value, isForced, false));
    }

    /** As a forced {@link #registerSourceAsync}, but also replaces a stored value if the cluster has space. */
    public CompletableFuture<String> replaceSourceAsync(String stream, String name, String value) {
        return calls.startCall(
                "register_source", null, call -> MetadataCalls.registerSource(call, stream, name, value, true, true));
    }

    /** Returns the time of the cluster. This machine's clock limits it only if the node asked reports no cluster time. */
    public CompletableFuture<Instant> readClusterTimeAsync(Duration timeout) {
        return calls.startCall("read_cluster_time", timeout, BackupCalls::readClusterTime);
    }

    /** Runs one step of {@code velocity backup} on one replica of each partition, and returns their retained bytes. */
    public CompletableFuture<Long> runBackupStepAsync(
            BackupTicket ticket, BackupStep step, List<Integer> nodeIdByPartition, Duration timeout) {
        return calls.startCall(
                "run_backup_step", timeout, call -> BackupCalls.runStep(call, ticket, step, nodeIdByPartition));
    }

    /** Reads a page of the log of the replica on {@code nodeId}, for {@code velocity backup --follow}. */
    public CompletableFuture<LogPage> readLogAsync(int partition, int nodeId, LogRequest request, Duration timeout) {
        return calls.startCall("read_log", timeout, call -> BackupCalls.readLog(call, partition, nodeId, request));
    }

    /** Returns whether {@code partition} has kept {@code offset}, and with {@code reportsLoss} stops its decisions if that is lost, for {@code velocity backup --follow}. */
    public CompletableFuture<PositionStatus> checkArchivedOffsetAsync(
            int partition, long offset, boolean reportsLoss, Duration timeout) {
        return calls.startCall(
                "check_archived_offset",
                timeout,
                call -> PositionCheck.checkOffset(
                                submitter::submit, partition, offset, reportsLoss, call.deadlineNanos())
                        .thenApply(PositionCheck::status));
    }

    /** Logs the progress of the archive in {@code partition}, for {@code velocity backup --follow}. */
    public CompletableFuture<Boolean> reportArchiveAsync(int partition, ArchiveReport report, Duration timeout) {
        return calls.startCall("report_archive", timeout, call -> BackupCalls.reportArchive(call, partition, report));
    }

    /** Returns the schema revision that the replica on {@code nodeId} has applied, for {@code velocity backup}. */
    public CompletableFuture<Long> readSchemaRevisionAsync(int partition, int nodeId, Duration timeout) {
        return calls.startCall(
                "read_schema_revision", timeout, call -> SchemaCalls.readRevision(call, partition, nodeId));
    }

    /** Returns a recent version of the cluster's metadata, also while the metadata group has no leader. */
    public CompletableFuture<MetadataState> getMetadataAsync() {
        return calls.startCall("get_metadata", null, MetadataCalls::readMetadata);
    }

    public MetadataState getMetadata() {
        return waitFor(this::getMetadataAsync);
    }

    /** Returns the metadata after {@code command}, once that is committed; a dry run changes nothing. */
    public CompletableFuture<MetadataState> submitMetadataCommandAsync(MetadataCommand command, boolean isDryRun) {
        return calls.startCall(
                "submit_metadata_command",
                null,
                call -> MetadataCalls.submitCommand(call, command, isDryRun).thenApply(state -> {
                    if (!isDryRun) {
                        hasChangedMetadata = true;
                    }
                    return state;
                }));
    }

    /** Returns whether a metadata command of this client has been committed. */
    public boolean hasChangedMetadata() {
        return hasChangedMetadata;
    }

    public MetadataState submitMetadataCommand(MetadataCommand command, boolean isDryRun) {
        return waitForWrite(() -> submitMetadataCommandAsync(command, isDryRun));
    }

    /** Returns each partition's schema version, backfill and incomplete aggregates, by partition. Never stale. */
    public CompletableFuture<List<SchemaProgress>> getSchemaProgressAsync() {
        return calls.startCall("get_schema_progress", null, SchemaCalls::readProgress);
    }

    public List<SchemaProgress> getSchemaProgress() {
        return waitFor(this::getSchemaProgressAsync);
    }

    /** Returns whether a node has answered, after which {@link #getLayout} and {@link #getSchema} never block. */
    public boolean isClusterKnown() {
        return submitter.getMetadata() != null;
    }

    /** Returns the newest cluster map that a node has announced. */
    public ClusterLayout getLayout() {
        return waitForCluster(null).getLayout();
    }

    /** Returns how many connections this client maintains: one to each shard of each node. */
    public int getConnectionCount() {
        return getLayout().getNodes().stream()
                .mapToInt(node -> submitter.getShardCount(node.id()))
                .sum();
    }

    /** Returns the schema once a majority of the metadata group has confirmed that it is current. */
    public CompletableFuture<SchemaDescriptor> refreshSchemaAsync(Duration timeout) {
        return calls.startCall("refresh_schema", timeout, SchemaCalls::refreshSchema);
    }

    public SchemaDescriptor refreshSchema(Duration timeout) {
        return waitFor(() -> refreshSchemaAsync(timeout));
    }

    /** Returns the newest schema that a node has announced. */
    public SchemaDescriptor getSchema() {
        return waitForCluster(null).getSchema();
    }

    /** Refuses new calls, waits up to 5 s for the unfinished ones, and stops the I/O thread. */
    @Override
    public void close() {
        close(DEFAULT_DRAIN_TIMEOUT);
    }

    /**
     * Refuses new calls, and fails those that are unfinished after {@code drainTimeout} or when this thread is
     * interrupted. In a callback it returns at once, and the client closes in the background.
     */
    public void close(Duration drainTimeout) {
        submitter.close(drainTimeout);
    }

    CallExecutor getCalls() {
        return calls;
    }

    Submitter getSubmitter() {
        return submitter;
    }

    ClusterMetadata waitForCluster(@Nullable Duration timeout) {
        ClusterMetadata cluster = submitter.getMetadata();
        return cluster != null
                ? cluster
                : waitFor(() ->
                        calls.startCall("connect", timeout, call -> CompletableFuture.completedFuture(call.cluster())));
    }

    private <T extends @Nullable Object> T waitFor(Supplier<CompletableFuture<T>> call) {
        return calls.waitForCall(call, ErrorCode.INTERRUPTED);
    }

    private <T extends @Nullable Object> T waitForWrite(Supplier<CompletableFuture<T>> call) {
        return calls.waitForCall(call, ErrorCode.OUTCOME_UNKNOWN);
    }
}
