package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.aggregate.AggregateMemory;
import com.nivaro.velocity.processor.aggregate.AggregateMemoryCache;
import com.nivaro.velocity.processor.aggregate.OfflineOutput;
import com.nivaro.velocity.processor.aggregate.RecentValues;
import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.aggregate.WindowPart;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.BackfillBatch;
import com.nivaro.velocity.processor.apply.EntryApplier;
import com.nivaro.velocity.processor.apply.EventReplay;
import com.nivaro.velocity.processor.apply.HeldAnswers;
import com.nivaro.velocity.processor.apply.OfflineWindows;
import com.nivaro.velocity.processor.apply.SchemaApplier;
import com.nivaro.velocity.processor.apply.StreamAppliers;
import com.nivaro.velocity.processor.command.CommandHandlers;
import com.nivaro.velocity.processor.delta.Inbox;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.feature.FeatureRequestParser;
import com.nivaro.velocity.processor.feature.SecondaryKeyValues;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.packing.PackedChunks;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.request.DecisionAvailability;
import com.nivaro.velocity.processor.request.DeltaEstimator;
import com.nivaro.velocity.processor.request.EmptyWrite;
import com.nivaro.velocity.processor.request.LostPositionReport;
import com.nivaro.velocity.processor.request.PreparedArchiveReport;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.request.ReadRequests;
import com.nivaro.velocity.processor.request.ReadinessTracker;
import com.nivaro.velocity.processor.request.RequestValidator;
import com.nivaro.velocity.processor.request.RestoreAcceptance;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ArchiveProgress;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.processor.state.CheckpointMetadata;
import com.nivaro.velocity.processor.state.EventExpiry;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.processor.state.PurgeBounds;
import com.nivaro.velocity.processor.state.RecordLosses;
import com.nivaro.velocity.processor.state.TimeSteps;
import com.nivaro.velocity.processor.state.TombstoneForwarding;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.Timelines;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.protocol.frame.ArchiveReport;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one replica of a partition. It does no I/O and reads no clock. It is confined to
 * one thread at a time: it may be restored on a background thread and then handed to its shard.
 *
 * <p>An entry is an {@code i64} log time followed by zero or more commands. Only {@link #applyEntry} changes the
 * replicated state; the {@code write...Command} methods and {@link PreparedWrite} only encode commands.
 */
public final class PartitionState implements AutoCloseable {
    private final PartitionComponents components;
    private final CheckpointMetadata metadata;
    private final EntryApplier applier;
    private final HeldAnswers heldAnswers;
    private final PurgeBounds purgeBounds;
    private final ReadinessTracker readiness;
    private final AggregateMemoryCache aggregateMemory;
    private RequestValidator validator;
    private ReadRequests reads;
    private DeltaEstimator deltaEstimator;
    private FeatureRequestParser featureParser;

    /**
     * Creates an empty state, or restores a checkpoint; its events and window chunks must then be replayed before any other call.
     *
     * @param schema any version of the cluster's schema; the checkpoint or the log determines the partition's version
     * @param hashSeed seeds the in-memory hash tables; it may differ between replicas and restarts
     * @throws IllegalStateException if the checkpoint belongs to another partition, partition count or schema
     */
    public PartitionState(
            Schema schema, int partition, int partitionCount, long hashSeed, byte @Nullable [] checkpointMetadata) {
        components = PartitionComponents.createEmpty(schema.getFirstVersion(), partition, partitionCount, hashSeed);
        metadata = new CheckpointMetadata(partition, partitionCount);
        if (checkpointMetadata != null) {
            try {
                metadata.restoreState(checkpointMetadata, components);
            } catch (RuntimeException exception) {
                components.close();
                throw exception;
            }
        }
        validator = new RequestValidator(partition, partitionCount, components);
        reads = new ReadRequests(validator, components);
        deltaEstimator = new DeltaEstimator(getSchema());
        featureParser = new FeatureRequestParser(getSchema());
        StreamAppliers streams = new StreamAppliers(components);
        heldAnswers = new HeldAnswers(components.archivedDecisions());
        readiness =
                new ReadinessTracker(components.windows(), components.progress().getHorizon());
        aggregateMemory = new AggregateMemoryCache(components.windows());
        purgeBounds = new PurgeBounds(components, partitionCount);
        applier =
                new EntryApplier(components, streams, CommandHandlers.createHandlers(components, streams, heldAnswers));
    }

    /** Returns the scans of the checkpoint's events that restore the windows which have no inputs. */
    public List<EventReplay> listEventReplays() {
        return EventReplay.listReplays(components.windows(), getLogTime());
    }

    /** Restores the window inputs of one chunk of the restored checkpoint or of an earlier one. */
    public void replayWindowChunk(byte[] storedChunk) {
        byte[] chunk = PackedChunks.unpackChunk(storedChunk);
        if (!components.windows().tryRestoreChunk(chunk, getLogTime())) {
            applier.replayInputs(WindowInputLog.openChunk(chunk));
        }
    }

    /**
     * Validates the body of a write request and copies what it needs.
     *
     * @throws VelocityException if the request violates the schema or a limit, or belongs to another partition
     * @throws MalformedDataException if it violates the encoding
     */
    public PreparedWrite prepareWrite(FrameType type, ByteReader body) {
        return switch (type) {
            case APPEND -> validator.prepareAppend(body);
            case APPEND_WITH_OUTCOME -> validator.prepareAppendWithOutcome(body);
            case BIND -> validator.prepareBinding(body);
            case DECIDE -> validator.prepareDecision(0, body);
            case CHECKED_DECIDE -> validator.prepareDecision(body.readVarLong(), body);
            case FENCE_DECISIONS -> new EmptyWrite(CommandType.FENCE_DECISIONS);
            case ACCEPT_RESTORE ->
                new RestoreAcceptance(components.restoreGuard().getUnrecordedLostSinceMillis());
            case REPORT_LOST_POSITION ->
                new LostPositionReport(Timelines.limitReportedOffset(getOffset(), body.readCounter()));
            case REPORT_ARCHIVE -> new PreparedArchiveReport(ArchiveReport.read(body));
            case ERASE -> validator.prepareErasure(body);
            case ADD_TOMBSTONE -> validator.prepareTombstone(body);
            case MARK_HISTORY -> new EmptyWrite(CommandType.MARK_HISTORY);
            default -> throw new MalformedDataException("frame type %s is not a write".formatted(type));
        };
    }

    /** Like {@link #prepareWrite} for an {@code APPEND} of an offline run, which may give the first values of mutable fields. */
    public PreparedWrite prepareOfflineAppend(ByteReader body) {
        return validator.prepareAppend(body, true);
    }

    public long getFenceCount() {
        return components.progress().getFences().getCount();
    }

    /** Returns an upper bound of the size of the deltas that {@code write} produces for secondary keys. */
    public long estimateDeltaBytes(PreparedWrite write) {
        return deltaEstimator.estimateBytes(write);
    }

    /** Like {@link #prepareWrite}, for the part of a read request that follows its minimum positions. */
    public PreparedRead prepareRead(FrameType type, ByteReader restOfBody) {
        return reads.prepareRead(type, restOfBody);
    }

    /** Returns the parser for the current version of the schema. */
    public FeatureRequestParser getFeatureParser() {
        return featureParser;
    }

    public RecentValues getRecentValues() {
        return components.windows().getRecentValues();
    }

    public SecondaryKeyValues getSecondaryKeyValues() {
        return new SecondaryKeyValues(components.windows());
    }

    /** Returns the value of a record that was put after the last completed checkpoint began, or null. */
    public byte @Nullable [] findRecentRecord(byte[] key) {
        return components.records().findRecord(key);
    }

    /** Returns a keyed hash, of which {@link #findRecentRecords} needs only the upper half. */
    public long hashRecordKey(byte[] key) {
        return components.records().hashKey(key);
    }

    /** Like {@link #findRecentRecord} for each key, with overlapping cache misses. */
    public void findRecentRecords(List<byte[]> keys, long[] hashes, byte[] @Nullable [] values) {
        components.records().findRecords(keys, hashes, values);
    }

    /** Applies the committed entry that fills {@code payload} from {@code offset}. */
    public void applyEntry(long epoch, byte[] payload, int offset, @Nullable AnswerSink sink) {
        Schema previous = getSchema();
        components.digest().extendTrail();
        applier.applyEntry(epoch, payload, offset, sink);
        if (getSchema().getRevision() != previous.getRevision()) {
            validator = new RequestValidator(metadata.partition(), metadata.partitionCount(), components);
            reads = new ReadRequests(validator, components);
            deltaEstimator = new DeltaEstimator(getSchema());
            featureParser = new FeatureRequestParser(getSchema());
        }
    }

    /** Returns whether the partition has applied a {@link CommandType#ACTIVATE_RULES}. */
    public boolean hasActiveRules() {
        return components.windows().getRules().isActive();
    }

    /** Returns whether a window table is near its largest number of keys, beyond which applying an event would fail. */
    public boolean hasFullWindowTable() {
        return components.windows().hasFullTable();
    }

    public Schema getSchema() {
        return components.getSchema();
    }

    /**
     * Writes a command that moves the partition from an earlier revision to {@code schema}. A write that was prepared
     * before the command is applied must not follow it in the log.
     */
    public void writeSchemaCommand(Schema schema, ByteWriter entry) {
        SchemaApplier.writeSchemaCommand(schema, entry);
    }

    /**
     * Returns the next step of a running backfill, or null. It must scan a checkpoint that includes the last schema
     * command, and be logged before the next one.
     */
    public @Nullable BackfillBatch findBackfillBatch() {
        return BackfillBatch.findFirstBatch(components.windows(), components.progress());
    }

    public SchemaReadiness getSchemaReadiness() {
        return readiness.getReadiness(getLogTime());
    }

    /** Returns whether a decision is refused at {@code timeMillis}, for any cause. */
    public boolean hasUnavailableDecision(long timeMillis) {
        return new DecisionAvailability(components).hasUnavailableDecision(timeMillis);
    }

    /** Returns whether a decision is refused at {@code timeMillis}, because it reads an incomplete aggregate. */
    public boolean refusesAnyDecision(long timeMillis) {
        return new DecisionAvailability(components).refusesAnyDecision(timeMillis);
    }

    /** Returns the start of the lost interval of the last restore, or 0 if there was none. */
    public long getLostSinceMillis() {
        return components.restoreGuard().getLostSinceMillis();
    }

    /** Gives an owner the same value from the metadata, which survives the loss of all of a partition's replicas. */
    public void setClusterLostSinceMillis(long millis) {
        components.restoreGuard().setClusterLostSinceMillis(millis);
    }

    /** Returns the epoch of the last applied command. */
    public long getEpoch() {
        return components.progress().getEpoch();
    }

    /** Returns the number of applied commands, plus the offsets skipped after elections and accepted data loss. */
    public long getOffset() {
        return components.progress().getOffset();
    }

    /**
     * Writes a command that sets log time back to {@code time}, or that makes it jump ahead without expiring events.
     * Every earlier entry must have been applied, and no write may be logged until this one is.
     */
    public void writeTimeStepCommand(long time, ByteWriter entry) {
        new TimeSteps(components).writeCommand(time, entry);
    }

    public TimeSteps getTimeSteps() {
        return new TimeSteps(components);
    }

    /** Returns the time from which no aggregate lacks events because log time was set back. */
    public long getRewindCompletionTime() {
        return new TimeSteps(components).getCompletionTime();
    }

    /** Returns the highest log time of an applied entry, since the last {@link #writeTimeStepCommand}. */
    public long getLogTime() {
        return components.progress().getLogTime();
    }

    /** Returns a message while a restore from backup waits for an operator's acceptance, and null otherwise. */
    public @Nullable String findRestoreProblem() {
        String problem = components.restoreGuard().findProblem();
        return problem != null && components.archivedDecisions().hasResumedDecisions()
                ? problem + "; the archived decisions that have lost no input have resumed"
                : problem;
    }

    /** Returns whether events expire, so that log time and checkpoints must advance without traffic too. */
    public boolean hasRetention() {
        return getSchema().hasRetention();
    }

    /** Returns the sequence number of the last delta for {@code destination}. */
    public long getLastDeltaSequence(int destination) {
        return components.outbox().getLastSequence(destination);
    }

    public long getTrimmedSequence(int destination) {
        return components.outbox().getTrimmedSequence(destination);
    }

    public Tombstones getTombstones() {
        return components.erasures().getTombstones();
    }

    public TombstoneForwarding getTombstoneForwarding() {
        return components.erasures().getForwarding();
    }

    /** Returns whether a key is erased here that another partition may still have in a secondary key. Below feature level 4 that is not known. */
    public boolean hasUnfinishedErasure() {
        TombstoneForwarding forwarding = getTombstoneForwarding();
        return forwarding.hasUnconfirmedDeltas(components.outbox())
                || forwarding.findPendingStream(getSchema(), getTombstones()) != TombstoneForwarding.NO_STREAM;
    }

    public RecordLosses getRecordLosses() {
        return components.restoreGuard().getRecordLosses();
    }

    public ArchiveProgress getArchive() {
        return components.archive();
    }

    /** Returns whether an outcome or a change of the schema waits for the archive's next cut. */
    public boolean needsArchiveCut() {
        return components.archivedDecisions().needsCut();
    }

    public HeldAnswers getHeldAnswers() {
        return heldAnswers;
    }

    public Outbox getOutbox() {
        return components.outbox();
    }

    public Inbox getInbox() {
        return components.inbox();
    }

    /** Returns the encoded size of the deltas that have not been trimmed. */
    public long getOutboxBytes() {
        return components.outbox().getSizeBytes();
    }

    /**
     * Writes a batch, possibly empty, of the deltas in memory that follow {@code afterSequence}, and returns its last
     * sequence number. A batch never splits a run, and exceeds {@code maxBytes} only for that reason.
     */
    public long writeDeltaBatch(int destination, long afterSequence, int maxBytes, ByteWriter out) {
        return components.outbox().writeBatch(destination, afterSequence, maxBytes, out);
    }

    /**
     * Consumes one batch, including its header. When the command is applied, it skips the deltas that were delivered
     * before, and ignores the batch if an earlier delta is missing.
     *
     * @throws MalformedDataException if the batch is invalid; {@code entry} is then unchanged
     */
    public void writeDeliverCommand(ByteReader batch, ByteWriter entry) {
        components.inbox().writeDeliverCommand(batch, entry);
    }

    /** Writes a command that gives up the missing deltas through {@code sequence}, which {@code source} has trimmed. */
    public void writeSkipCommand(int source, long sequence, ByteWriter entry) {
        Inbox.writeSkipCommand(source, sequence, entry);
    }

    public long getDeliveredSequence(int source) {
        return components.inbox().getDeliveredSequence(source);
    }

    /** Returns the offset in {@code source} of the command that produced the last applied delta. */
    public long getDeliveredOffset(int source) {
        return components.inbox().getDeliveredOffset(source);
    }

    /** Writes a command that discards the deltas up to the sequence number that each destination has committed. */
    public void writeTrimCommand(long[] sequenceByDestination, ByteWriter entry) {
        components.outbox().writeTrimCommand(sequenceByDestination, entry);
    }

    public StateDigest getDigest() {
        return components.digest();
    }

    /** Writes a command that carries this replica's digest as of the last applied digest command. */
    public void writeDigestCommand(ByteWriter entry) {
        components.digest().writeCommand(entry);
    }

    /** Writes a {@link CommandType#STEP_DOWN} with the outcomes that have been applied. */
    public void writeStepDownCommand(ByteWriter entry) {
        PartitionLineage.writeStepDownCommand(components.feed(), entry);
    }

    /** Returns whether the last applied command is a {@link CommandType#STEP_DOWN}. */
    public boolean endsWithStepDown() {
        return components.lineage().hasStepDownAt(getOffset());
    }

    public PartitionLineage getLineage() {
        return components.lineage();
    }

    /** See {@link PartitionLineage#hasUnprovenOutcomes}. */
    public boolean hasUnprovenOutcomes() {
        return components.lineage().hasUnprovenOutcomes(components.feed());
    }

    public LostOffsets getLostOffsets() {
        return components.lineage().getLostOffsets(getOffset());
    }

    /** Returns whether {@link #getLostOffsets} contains {@code offset}. */
    public boolean hasLostOffset(long offset) {
        return components.lineage().hasLostOffset(offset, getOffset());
    }

    /** Freezes the changes since the previous checkpoint, which must have completed. */
    public CheckpointCut beginCheckpoint() {
        RecordGeneration records = components.records().freezeGeneration();
        components.windows().getRecentValues().sealBlock();
        // The log has shown that feature level 3 is active.
        boolean hasThirdLevel = getLineage().getEpochs().isRecording();
        if (hasThirdLevel) {
            components.inputLog().separateSecondaryKeys();
        }
        return new CheckpointCut(
                records,
                components.inputLog().freezeParts().stream()
                        .map(part -> hasThirdLevel
                                ? new WindowPart(new PackedChunks(part.chunks()), part.expiryTime())
                                : part)
                        .toList(),
                components.windows().beginCheckpoint(getLogTime()),
                metadata.captureState(components),
                EventExpiry.create(components, purgeBounds.createPurge()),
                components.digest().takeTrail());
    }

    /** Frees the frozen records and window inputs, once the storage has them. */
    public void completeCheckpoint() {
        components.records().releaseFrozenGeneration();
        components.inputLog().releaseFrozenChunks();
    }

    /** Returns the number of {@link #completeCheckpoint} calls, each of which moves records out of memory. */
    public long getCompletedCheckpointCount() {
        return components.records().getReleasedGenerationCount();
    }

    /** Returns the size of the records and window inputs since the last {@link #beginCheckpoint}. */
    public long getUncheckpointedBytes() {
        return components.records().getActiveBytes() + components.inputLog().getInputBytes();
    }

    /** Frees or snapshots a bounded amount of window state, and returns whether more is due. It changes no answer. */
    public boolean sweep() {
        return components.windows().sweep(getLogTime());
    }

    /**
     * Declares that this empty state is never restored or compared, keeps its schema and admits every write. It then takes no
     * snapshots, frees memory later, and never {@link #hasFullWindowTable}.
     */
    public OfflineWindows makeOffline(OfflineOutput output) {
        components.windows().makeOffline(output);
        applier.renewAppliers();
        return new OfflineWindows(components);
    }

    /** Makes {@link #sweep} free all that has expired of the records, and return the gaps between them. */
    public void requestWindowCompaction() {
        components.windows().requestCompaction();
    }

    /** Lets checkpoints have the samples of event times, which release 0.4.0 cannot read. */
    public void enableStoredTimeSamples() {
        components.windows().enableStoredTimeSamples();
    }

    /** Makes {@link #sweep} complete a snapshot of the windows without waiting for inputs, which shortens the next start. */
    public void requestWindowSnapshot() {
        components.windows().getSnapshots().requestPass();
    }

    /** See {@code WindowSnapshots#requirePassFrom}. */
    public void requireWindowSnapshotFrom(long logTime) {
        components.windows().getSnapshots().requirePassFrom(logTime);
    }

    /** Returns whether {@link #requestWindowSnapshot} needs further sweeps, and checkpoints between them. */
    public boolean isWindowSnapshotRunning() {
        return components.windows().getSnapshots().isRequestedPassRunning();
    }

    /** Announces the time at which reads are answered, so that {@link #sweep} prepares them. It changes no answer. */
    public void setReadTime(long time) {
        components.windows().setReadTime(time);
    }

    /**
     * Like {@link #setReadTime}, and does all of that preparation now, however long it takes. Otherwise the first request
     * after a restore would subtract every event that has left its window since the checkpoint.
     */
    public void prepareReads(long time) {
        components.windows().prepareReads(getLogTime(), time);
    }

    public List<AggregateMemory> listAggregateMemory() {
        return aggregateMemory.listAggregates();
    }

    /** Returns the memory of the values for the retries of feature calls. */
    public long getRetryValueBytes() {
        return components.windows().getRecentValues().getAllocatedBytes();
    }

    /** Returns the number of primary and secondary keys that have window state. */
    public long getKeyCount() {
        return components.windows().getKeyCount();
    }

    @Override
    public void close() {
        components.close();
    }
}
