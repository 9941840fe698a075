package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.checkpoint.Checkpointer;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.RecordBudget;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.host.EngineOptions;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.request.QueueAdmission;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.history.HistoryQuery;
import com.nivaro.velocity.processor.request.HistoryRead;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import com.nivaro.velocity.protocol.frame.Responses;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds a replica's reads until its state is provably current enough for them, and answers them. Default reads wait in
 * the order of their rounds, so only the first is checked. The reads that are due in one poll are prefetched together.
 */
public final class ReadQueue {
    /** Scans are further apart when more reads wait, so that a cut-off replica spends a bounded share of time on them. */
    private static final long SCAN_INTERVAL_NANOS_PER_READ = 500;

    /** Checking a read takes about as long as that, so this applies while it delays no timeout. */
    private static final long RELAXED_SCAN_INTERVAL_NANOS_PER_READ = 5_000;

    private static final long TIMEOUT_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MAX_READS_WITHOUT_BACKOFF = 256;
    /** A read with any bound renews a proof of this age, which for a secondary key would otherwise reach 100 ms. */
    private static final long MAX_RENEWAL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final int POSITIONS_PER_WEIGHT = 64;
    private static final int PREFETCH_COUNT = 32;

    /** A poll ends at this size of answers, so that the host sends them, or closes a client that does not read. */
    private static final int MAX_ANSWER_BYTES_PER_POLL = 256 << 10;

    /**
     * Further lookups wait here, where they can be refused. In the storage's queue they would run after their timeouts, so
     * that no read is answered in time, and the lookups of writes would wait behind them.
     */
    private static final int MAX_RUNNING_LOOKUPS = 32;

    private static final byte[][] NO_RECORDS = {};

    private final ShardContext context;
    private final PartitionState state;
    private final PartitionStorage storage;
    private final Checkpointer checkpointer;
    private final PrimaryFreshness primaryFreshness;
    private final SecondaryFreshness secondaryFreshness;
    private final Staleness staleness;
    private final SchemaBarrier schemaBarrier;
    private final SecondaryKeyReader secondaryKeyReader;
    private final LogTimeRequester logTimeRequester;
    private final QueueAdmission admission;
    private final RecordBudget.Account budget;

    /** The reads that the next poll tries to answer. */
    private final List<PendingRead> dueReads = new ArrayList<>();

    // The default reads whose round is not proven yet.
    private final ArrayDeque<PendingRead> primaryReads = new ArrayDeque<>();
    private final ArrayDeque<PendingRead> secondaryReads = new ArrayDeque<>();

    /** The reads that wait for anything else: a position, a delta of their key, cluster or log time, or a partial answer. */
    private final ArrayDeque<PendingRead> blockedReads = new ArrayDeque<>();

    /** The reads that wait for one of the {@link #MAX_RUNNING_LOOKUPS}, during the first half of their timeout. */
    private final ArrayDeque<PendingRead> queuedLookups = new ArrayDeque<>();

    private int runningLookupCount;
    private int runningQueryCount;
    private long finishedQueryCount;

    /** Of the reads that wait here or for a lookup; see {@code EngineOptions#maxPendingRequests}. */
    private int pendingWeight;

    private long polledAnswerBytes;
    private long scannedProgress;
    private long nextScanNanos;
    private long nextTimeoutScanNanos;
    private @Nullable VelocityException refusal;

    public ReadQueue(
            ShardContext context,
            PrimaryFreshness primaryFreshness,
            SecondaryFreshness secondaryFreshness,
            PartitionStorage storage,
            Checkpointer checkpointer,
            long nowNanos) {
        this.context = context;
        this.primaryFreshness = primaryFreshness;
        this.secondaryFreshness = secondaryFreshness;
        this.storage = storage;
        this.checkpointer = checkpointer;
        staleness = new Staleness(context, primaryFreshness, secondaryFreshness);
        admission = new QueueAdmission(context.config().options().maxPendingRequests());
        budget = context.readBudget().openAccount();
        state = primaryFreshness.state();
        schemaBarrier = new SchemaBarrier(context.schemas(), state);
        secondaryKeyReader = new SecondaryKeyReader(staleness, schemaBarrier);
        logTimeRequester =
                new LogTimeRequester(context, primaryFreshness.ownPartition(), primaryFreshness.raft(), nowNanos);
        nextScanNanos = nowNanos;
        nextTimeoutScanNanos = nowNanos;
    }

    /** {@code arrivalNanos} may precede the arrival: the staleness is measured in a poll, by a later reading. */
    public void receiveRead(FrameType type, Request request, ByteReader body, long arrivalNanos) {
        if (refusal != null) {
            request.refuse(refusal);
            return;
        }
        if (!admission.hasRoom(request.session(), pendingWeight)) {
            request.refuse(ErrorCode.OVERLOADED, "the replica has too many waiting reads");
            return;
        }
        ReadBounds bounds = ReadBounds.read(body, context.getLayout().getPartitionCount());
        PreparedRead prepared = state.prepareRead(type, body);
        // A shortage can stop the deltas, and its remedy is a change of the schema, which needs this report.
        // A backup reads the report with a staleness bound, and uses only its revision.
        boolean skipsDeltas = type == FrameType.READ_SCHEMA_PROGRESS
                && (bounds.maxStalenessNanos() > 0 || context.host().getResourceShortage() != null);
        boolean isSecondary = prepared.isSecondaryKey() && !skipsDeltas;
        Freshness freshness = isSecondary ? secondaryFreshness : primaryFreshness;
        int weight = Math.max(1, prepared.getRecordKeys().length) + bounds.partitions().length / POSITIONS_PER_WEIGHT;
        Request admitted = admission.admitRequest(request, weight, pendingWeight);
        PendingRead read = new PendingRead(admitted, bounds, prepared, freshness, weight, arrivalNanos);
        pendingWeight += weight;
        // Renewing the proof at half the bound keeps a stream of bounded-stale reads from ever waiting.
        if (!staleness.isWithin(
                        freshness, Math.min(bounds.maxStalenessNanos() / 2, MAX_RENEWAL_AGE_NANOS), arrivalNanos)
                || !freshness.reflectsMinPositions(bounds)) {
            read.requiredRound = freshness.requestRound();
        }
        if (isSecondary && bounds.maxStalenessNanos() > 0) {
            secondaryFreshness.proofs().recordBoundedStaleRead(arrivalNanos);
        }
        if (bounds.maxStalenessNanos() > 0 || prepared.allowsPartialAnswer()) {
            dueReads.add(read);
        } else {
            (isSecondary ? secondaryReads : primaryReads).add(read);
        }
    }

    /** Answers the reads that are ready or have timed out, and returns the next deadline. */
    public long poll(long nowNanos) {
        if (pendingWeight == 0) {
            return Instants.NO_DEADLINE;
        }
        for (int count = runningLookupCount; count < MAX_RUNNING_LOOKUPS && !queuedLookups.isEmpty(); count++) {
            dueReads.add(queuedLookups.remove());
        }
        takeProvenReads(primaryReads, primaryFreshness);
        takeProvenReads(secondaryReads, secondaryFreshness);
        // Each term only rises, so the sum changes whenever a blocked read can have become ready.
        long progress = state.getOffset()
                + finishedQueryCount
                + primaryFreshness.getProvenRound()
                + secondaryFreshness.proofs().getChangeCount();
        boolean scansTimeouts = nowNanos >= nextTimeoutScanNanos;
        if (nowNanos >= nextScanNanos && (scansTimeouts || progress != scannedProgress)) {
            scannedProgress = progress;
            long relaxedNanos =
                    Math.min(blockedReads.size() * RELAXED_SCAN_INTERVAL_NANOS_PER_READ, TIMEOUT_SCAN_INTERVAL_NANOS);
            nextScanNanos = nowNanos + Math.max(relaxedNanos, blockedReads.size() * SCAN_INTERVAL_NANOS_PER_READ);
            takeBlockedReads(nowNanos);
        }
        if (scansTimeouts) {
            nextTimeoutScanNanos = nowNanos + TIMEOUT_SCAN_INTERVAL_NANOS;
            takeEndedReads(primaryReads, nowNanos);
            takeEndedReads(secondaryReads, nowNanos);
            queuedLookups.removeIf(read -> nowNanos >= read.partialAnswerNanos && dueReads.add(read));
        }
        if (advanceDueReads(nowNanos)) {
            // Reads remain due, or replication was polled before a read requested a round.
            return nowNanos;
        }
        if (!blockedReads.isEmpty() && progress != scannedProgress) {
            return nextScanNanos;
        }
        return pendingWeight == 0 ? Instants.NO_DEADLINE : nextTimeoutScanNanos;
    }

    /** Returns whether a read waits for the proofs, the clock or a connection of the shard. */
    public boolean waitsForShard() {
        return pendingWeight > 0 && !(secondaryReads.isEmpty() && blockedReads.isEmpty());
    }

    /** Refuses all reads from now on, because the state is about to be replaced or removed. */
    public void close(VelocityException reason) {
        refusal = reason;
        for (Collection<PendingRead> reads :
                List.of(dueReads, primaryReads, secondaryReads, blockedReads, queuedLookups)) {
            reads.forEach(read -> read.request.refuse(reason));
            reads.clear();
        }
        pendingWeight = 0;
        budget.close();
    }

    /** Returns whether every kind of key has been proven current within {@code maxStalenessNanos}. */
    public boolean isCurrent(long maxStalenessNanos, long nowNanos) {
        return refusal == null
                && staleness.isWithin(primaryFreshness, maxStalenessNanos, nowNanos)
                && staleness.isWithin(secondaryFreshness, maxStalenessNanos, nowNanos);
    }

    /** Returns null once this queue is closed. */
    public @Nullable SecondaryKeyReader findSecondaryKeyReader() {
        return refusal == null ? secondaryKeyReader : null;
    }

    public long getSecondaryFreshInstantNanos() {
        return secondaryFreshness.getFreshInstantNanos();
    }

    private void takeProvenReads(ArrayDeque<PendingRead> reads, Freshness freshness) {
        while (!reads.isEmpty() && reads.getFirst().requiredRound <= freshness.getProvenRound()) {
            dueReads.add(reads.remove());
        }
    }

    /** Among many, a read is checked again after half of its wait so far, so that its checks do not grow with the wait. */
    private void takeBlockedReads(long nowNanos) {
        boolean backsOff = blockedReads.size() > MAX_READS_WITHOUT_BACKOFF;
        for (int count = blockedReads.size(); count > 0; count--) {
            PendingRead read = blockedReads.remove();
            if (backsOff && nowNanos < read.nextCheckNanos) {
                blockedReads.add(read);
            } else {
                long dueNanos =
                        nowNanos < read.partialAnswerNanos ? read.partialAnswerNanos : read.request.deadlineNanos();
                read.nextCheckNanos = Math.min(dueNanos, nowNanos + (nowNanos - read.request.startNanos()) / 2);
                dueReads.add(read);
            }
        }
    }

    private void takeEndedReads(ArrayDeque<PendingRead> reads, long nowNanos) {
        reads.removeIf(read -> (nowNanos >= read.request.deadlineNanos()
                        || read.request.session().isClosed())
                && dueReads.add(read));
    }

    /** Returns whether one of the reads has requested a round only now, or is left for the next poll. */
    private boolean advanceDueReads(long nowNanos) {
        boolean hasRequestedRound = false;
        polledAnswerBytes = 0;
        for (int start = 0; start < dueReads.size(); start += PREFETCH_COUNT) {
            int end = Math.min(start + PREFETCH_COUNT, dueReads.size());
            for (int index = start; index < end; index++) {
                dueReads.get(index).prepared.prefetchAnswer();
            }
            for (int index = start; index < end; index++) {
                if (polledAnswerBytes >= MAX_ANSWER_BYTES_PER_POLL) {
                    dueReads.subList(0, index).clear();
                    return true;
                }
                PendingRead read = dueReads.get(index);
                boolean isWithinBound = staleness.isWithin(read.freshness, read.bounds.maxStalenessNanos(), nowNanos);
                if (!isWithinBound && read.requiredRound == PendingRead.NO_ROUND) {
                    read.requiredRound = read.freshness.requestRound();
                    hasRequestedRound = true;
                }
                pendingWeight -= read.weight;
                setBudgetBytes(read, 0);
                advanceRead(read, isWithinBound, nowNanos);
            }
        }
        dueReads.clear();
        return hasRequestedRound;
    }

    private void advanceRead(PendingRead read, boolean isWithinBound, long nowNanos) {
        if (read.request.session().isClosed()) {
            read.request.session().abandonRequest();
            return;
        }
        if (read.request.session().isBacklogged()) {
            if (nowNanos < read.request.deadlineNanos()) {
                blockRead(read, blockedReads);
            } else {
                read.request.refuse(ErrorCode.OVERLOADED, "the connection has too many unsent answers");
            }
            return;
        }
        boolean isCurrent = isWithinBound
                || (read.freshness.isConfirmed(read.requiredRound, read.keyFingerprint)
                        && (context.clock().isKnown() || !read.prepared.hasAggregates()));
        List<Integer> missingSources = isCurrent ? List.of() : staleness.findMissingSources(read, nowNanos);
        if (schemaBarrier.blocksReads(primaryFreshness.raft().getEpoch())) {
            missingSources = null;
        }
        VelocityException lostPosition = read.freshness.findLostPosition(read.bounds);
        if (lostPosition != null) {
            read.request.refuse(lostPosition);
        } else if (missingSources != null && read.freshness.reflectsMinPositions(read.bounds)) {
            byte[] @Nullable [] stored = findRecords(read);
            if (read.prepared instanceof HistoryRead historyRead) {
                queryHistory(read, historyRead, isWithinBound, nowNanos);
            } else if (stored == null) {
                lookUpRecords(read, nowNanos);
            } else {
                answerRead(read, stored, isWithinBound || !missingSources.isEmpty(), missingSources, nowNanos);
            }
        } else if (nowNanos < read.request.deadlineNanos()) {
            blockRead(read, blockedReads);
        } else if (missingSources != null) {
            read.request.refuse(ErrorCode.POSITION_NOT_REACHED, "the replica did not reach min_position in time");
        } else {
            read.request.refuse(ErrorCode.NO_QUORUM, "the replica could not confirm in time that it is current");
        }
    }

    /** Returns the current value of each record key, or null if that needs a lookup on another thread. */
    private byte @Nullable [] @Nullable [] findRecords(PendingRead read) {
        byte[][] keys = read.prepared.getRecordKeys();
        if (keys.length == 0) {
            return NO_RECORDS;
        }
        boolean hasLookup = read.checkpointIndex == checkpointer.getCheckpointIndex();
        byte[] @Nullable [] stored = new byte[keys.length][];
        List<byte[]> missingKeys = new ArrayList<>();
        for (int index = 0; index < keys.length; index++) {
            stored[index] = state.findRecentRecord(keys[index]);
            if (stored[index] == null && hasLookup) {
                stored[index] = read.checkpointedRecords.get(index);
            } else if (stored[index] == null) {
                missingKeys.add(keys[index]);
            }
        }
        if (!missingKeys.isEmpty()) {
            for (boolean mayBeStored : storage.queryRecordFilter(missingKeys)) {
                if (mayBeStored) {
                    return null;
                }
            }
        }
        return stored;
    }

    /** A blocked read is outside the budget, so it keeps no records. */
    private void blockRead(PendingRead read, ArrayDeque<PendingRead> queue) {
        read.checkpointedRecords = List.of();
        read.checkpointIndex = -1;
        pendingWeight += read.weight;
        queue.add(read);
    }

    private void setBudgetBytes(PendingRead read, long byteCount) {
        budget.addBytes(byteCount - read.budgetBytes);
        read.budgetBytes = byteCount;
    }

    private void lookUpRecords(PendingRead read, long nowNanos) {
        long estimatedBytes = (long) read.prepared.getRecordKeys().length * RecordBudget.ESTIMATED_RECORD_BYTES;
        boolean isAtLookupLimit = runningLookupCount == MAX_RUNNING_LOOKUPS;
        if (isAtLookupLimit || !budget.hasRoom(estimatedBytes)) {
            if (nowNanos < (isAtLookupLimit ? read.partialAnswerNanos : read.request.deadlineNanos())) {
                blockRead(read, isAtLookupLimit ? queuedLookups : blockedReads);
            } else {
                read.request.refuse(ErrorCode.OVERLOADED, "the replica is reading too many stored records");
            }
            return;
        }
        setBudgetBytes(read, estimatedBytes);
        long checkpointIndex = checkpointer.getCheckpointIndex();
        pendingWeight += read.weight;
        runningLookupCount++;
        storage.readRecords(List.of(read.prepared.getRecordKeys()), records -> {
            runningLookupCount--;
            if (refusal != null) {
                read.request.refuse(refusal);
            } else if (records == null) {
                setBudgetBytes(read, 0);
                pendingWeight -= read.weight;
                read.request.refuse(ErrorCode.NO_QUORUM, "the replica cannot read its stored records");
            } else {
                read.checkpointedRecords = records;
                read.checkpointIndex = checkpointIndex;
                dueReads.add(read);
            }
        });
    }

    /** The answer has the position and the freshness of this instant. */
    private void queryHistory(PendingRead read, HistoryRead historyRead, boolean isStale, long nowNanos) {
        long clusterTime = Math.max(state.getLogTime(), context.clock().getTimeMillis());
        long asOf = read.minLogTime > 0 ? state.getLogTime() : clusterTime;
        long stalenessMillis = isStale ? staleness.computeMillis(read.freshness, clusterTime, nowNanos) : 0;
        if (asOf < read.minLogTime) {
            stalenessMillis = staleness.extendToLogTime(stalenessMillis, clusterTime - asOf, nowNanos);
            if (!isStale || !canAnswerAtLogTime(read, stalenessMillis, nowNanos)) {
                awaitLogTime(read, nowNanos);
                return;
            }
        }
        if (nowNanos >= read.request.deadlineNanos()) {
            read.request.refuse(ErrorCode.OVERLOADED, "the replica could not read its history in time");
            return;
        }
        if (historyRead.getMinOffset() > state.getOffset()) {
            read.request.refuse(ErrorCode.POSITION_NOT_REACHED, "the replica has not reached the cursor");
            return;
        }
        VelocityException readRefusal = historyRead.findRefusal(NO_RECORDS, state.getLogTime());
        if (readRefusal != null) {
            read.request.refuse(readRefusal);
            return;
        }
        if (runningQueryCount == EngineOptions.MAX_HISTORY_QUERY_COUNT || budget.isExhausted()) {
            blockRead(read, blockedReads);
            return;
        }
        var header = new ByteWriter();
        writeHeader(asOf, isStale, stalenessMillis, header);
        HistoryQuery query = historyRead.beginQuery();
        setBudgetBytes(read, HistoryQuery.MAX_ANSWER_BYTES);
        pendingWeight += read.weight;
        runningQueryCount++;
        storage.queryHistory(query, isComplete -> {
            query.close();
            runningQueryCount--;
            finishedQueryCount++;
            ByteWriter answer = query.findAnswer();
            if (refusal != null) {
                read.request.refuse(refusal);
            } else if (isComplete && answer == null) {
                dueReads.add(read);
            } else if (isComplete && read.minLogTime == 0 && query.hasExpiredEvent(asOf)) {
                read.minLogTime = asOf;
                dueReads.add(read);
            } else {
                setBudgetBytes(read, 0);
                pendingWeight -= read.weight;
                if (isComplete && answer != null) {
                    read.request.answer(writer ->
                            writer.writeBytes(header.toByteArray()).writeBytes(answer.getArray(), 0, answer.getSize()));
                } else {
                    read.request.refuse(ErrorCode.NO_QUORUM, "the replica cannot read its stored records");
                }
            }
        });
    }

    private void writeHeader(long asOf, boolean isStale, long stalenessMillis, ByteWriter writer) {
        writer.writeVarLong(state.getEpoch()).writeVarLong(state.getOffset()).writeVarLong(asOf);
        writer.writeBoolean(isStale).writeVarLong(stalenessMillis);
    }

    /** A bounded-stale read needs no majority, so it does not wait for an entry that may not come. */
    private boolean canAnswerAtLogTime(PendingRead read, long stalenessMillis, long nowNanos) {
        return TimeUnit.MILLISECONDS.toNanos(stalenessMillis) <= read.bounds.maxStalenessNanos()
                && (primaryFreshness.raft().getOwnerNodeId() == NodeAddress.NO_NODE
                        || nowNanos >= read.partialAnswerNanos);
    }

    private void awaitLogTime(PendingRead read, long nowNanos) {
        logTimeRequester.requestLogTime(nowNanos);
        if (nowNanos < read.request.deadlineNanos()) {
            blockRead(read, blockedReads);
        } else {
            read.request.refuse(
                    ErrorCode.NO_QUORUM, "the replica could not confirm in time that the event has expired");
        }
    }

    private void answerRead(
            PendingRead read,
            byte[] @Nullable [] stored,
            boolean isStale,
            List<Integer> missingSources,
            long nowNanos) {
        long asOf = Math.max(state.getLogTime(), context.clock().getTimeMillis());
        long stalenessMillis = isStale ? staleness.computeMillis(read.freshness, asOf, nowNanos) : 0;
        if (read.prepared.awaitsLogTime(stored, asOf)) {
            stalenessMillis = staleness.extendToLogTime(stalenessMillis, asOf - state.getLogTime(), nowNanos);
            asOf = state.getLogTime();
            if (!isStale || !canAnswerAtLogTime(read, stalenessMillis, nowNanos)) {
                awaitLogTime(read, nowNanos);
                return;
            }
        }
        VelocityException readRefusal = read.prepared.findRefusal(stored, asOf);
        if (readRefusal != null) {
            read.request.refuse(readRefusal);
            return;
        }
        ByteWriter writer = read.request.beginResponse();
        int prefixOffset = Responses.beginAnswer(writer, read.request.id());
        writeHeader(asOf, isStale, stalenessMillis, writer);
        int bodyOffset = writer.getSize();
        read.prepared.writeAnswer(stored, asOf, writer);
        if (read.prepared.hasAggregates() && context.clock().findProblem(state.getLogTime()) != null) {
            AggregateValues.markAllIncomplete(writer, bodyOffset);
        }
        if (read.prepared.allowsPartialAnswer()) {
            writer.writeList(missingSources, (source, out) -> out.writeVarLong(source));
        }
        writer.endLengthPrefix(prefixOffset);
        polledAnswerBytes += writer.getSize() - prefixOffset;
    }
}
