package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.checkpoint.Checkpointer;
import com.nivaro.velocity.engine.context.ClockSampler;
import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.engine.delta.SourceProof;
import com.nivaro.velocity.engine.delta.SourceProofRounds;
import com.nivaro.velocity.engine.host.PartitionStorage;
import com.nivaro.velocity.engine.request.QueueAdmission;
import com.nivaro.velocity.engine.request.Request;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Holds a replica's reads until its state is provably current enough for them, and answers them. */
public final class ReadQueue {
    /** Scans are further apart when more reads wait, so that a cut-off replica spends a bounded share of time on them. */
    private static final long SCAN_INTERVAL_NANOS_PER_READ = 500;

    private static final long TIMEOUT_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Several background rounds. No read that allows a partial answer waits for a source whose last proof is older. */
    private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NO_ROUND = Long.MAX_VALUE;
    private static final int POSITIONS_PER_WEIGHT = 64;

    /** A read from its arrival until its answer. */
    private static final class PendingRead {
        final Request request;
        final ReadBounds bounds;
        final PreparedRead prepared;
        final Freshness freshness;
        final int weight;
        final char keyFingerprint;
        long requiredRound = NO_ROUND;

        /** From then on, a read that allows a partial answer waits for no source. */
        long partialAnswerNanos;

        /** The checkpointed value of each record key, valid while no further checkpoint has completed. */
        List<byte @Nullable []> checkpointedRecords = List.of();

        long checkpointIndex = -1;

        PendingRead(Request request, ReadBounds bounds, PreparedRead prepared, Freshness freshness, int weight) {
            this.request = request;
            this.bounds = bounds;
            this.prepared = prepared;
            this.freshness = freshness;
            this.weight = weight;
            keyFingerprint = prepared.isSecondaryKey() ? prepared.getKeyFingerprint() : KeyFingerprints.ANY_KEY;
        }
    }

    private final ShardContext context;
    private final PartitionState state;
    private final PartitionStorage storage;
    private final Checkpointer checkpointer;
    private final PrimaryFreshness primaryFreshness;
    private final SecondaryFreshness secondaryFreshness;
    private final QueueAdmission admission;
    private final ArrayDeque<PendingRead> waitingReads = new ArrayDeque<>();

    /** Of the reads that wait here or for a lookup; see {@code EngineOptions#maxPendingRequests}. */
    private int pendingWeight;

    private long lastScanNanos;
    private @Nullable VelocityException refusal;

    public ReadQueue(
            ShardContext context,
            SourceProofRounds rounds,
            PrimaryFreshness primaryFreshness,
            PartitionStorage storage,
            Checkpointer checkpointer,
            long nowNanos) {
        this.context = context;
        this.primaryFreshness = primaryFreshness;
        this.storage = storage;
        this.checkpointer = checkpointer;
        admission = new QueueAdmission(context.config().options().maxPendingRequests());
        state = primaryFreshness.state();
        secondaryFreshness = new SecondaryFreshness(
                rounds,
                state,
                primaryFreshness.ownPartition(),
                context.getLayout().getPartitionCount());
        lastScanNanos = nowNanos;
    }

    /** {@code nowNanos} must have been read after the request arrived, or the staleness would be understated. */
    public void receiveRead(FrameType type, Request request, ByteReader body, long nowNanos) {
        if (refusal != null) {
            request.refuse(refusal);
            return;
        }
        if (context.clockSampler().hasSteppedBack(nowNanos)) {
            // No round would start, and the refusal sends the client to another replica.
            request.refuse(ErrorCode.NO_QUORUM, ClockSampler.STEPPED_BACK_MESSAGE);
            return;
        }
        if (!admission.hasRoom(request.session(), pendingWeight)) {
            request.refuse(ErrorCode.OVERLOADED, "the replica has too many waiting reads");
            return;
        }
        ReadBounds bounds = ReadBounds.read(body, context.getLayout().getPartitionCount());
        PreparedRead prepared = state.prepareRead(type, body);
        // A shortage can stop the deltas, and its remedy is a change of the schema, which needs this report.
        boolean skipsDeltas =
                type == FrameType.READ_SCHEMA_PROGRESS && context.host().getResourceShortage() != null;
        Freshness freshness = prepared.isSecondaryKey() && !skipsDeltas ? secondaryFreshness : primaryFreshness;
        int weight = Math.max(1, prepared.getRecordKeys().length) + bounds.partitions().length / POSITIONS_PER_WEIGHT;
        PendingRead read = new PendingRead(
                admission.admitRequest(request, weight, pendingWeight), bounds, prepared, freshness, weight);
        read.partialAnswerNanos = nowNanos + (request.deadlineNanos() - nowNanos) / 2;
        // Renewing the proof at half the bound keeps a stream of bounded-stale reads from ever waiting.
        if (!isWithin(freshness, bounds.maxStalenessNanos() / 2, nowNanos) || !freshness.reflectsMinPositions(bounds)) {
            read.requiredRound = freshness.requestRound();
        }
        advanceRead(read, nowNanos);
    }

    public void addSourceProof(int source, SourceProof proof) {
        secondaryFreshness.addProof(source, proof);
    }

    /** Answers the reads that are ready or have timed out, and returns the next deadline. */
    public long poll(long nowNanos) {
        if (waitingReads.isEmpty()) {
            return Instants.NO_DEADLINE;
        }
        long nextScanNanos = lastScanNanos + waitingReads.size() * SCAN_INTERVAL_NANOS_PER_READ;
        if (nowNanos < nextScanNanos) {
            return nextScanNanos;
        }
        lastScanNanos = nowNanos;
        for (int remainingCount = waitingReads.size(); remainingCount > 0; remainingCount--) {
            PendingRead read = waitingReads.remove();
            pendingWeight -= read.weight;
            if (read.request.session().isClosed()) {
                read.request.session().abandonRequest();
            } else {
                advanceRead(read, nowNanos);
            }
        }
        return waitingReads.isEmpty() ? Instants.NO_DEADLINE : nowNanos + TIMEOUT_SCAN_INTERVAL_NANOS;
    }

    /** Refuses all reads from now on, because the state is about to be replaced or removed. */
    public void close(VelocityException reason) {
        refusal = reason;
        waitingReads.forEach(read -> read.request.refuse(reason));
        waitingReads.clear();
    }

    /** Returns whether every kind of key has been proven current within {@code maxStalenessNanos}. */
    public boolean isCurrent(long maxStalenessNanos, long nowNanos) {
        return refusal == null
                && isWithin(primaryFreshness, maxStalenessNanos, nowNanos)
                && isWithin(secondaryFreshness, maxStalenessNanos, nowNanos);
    }

    public long getSecondaryFreshInstantNanos() {
        return secondaryFreshness.getFreshInstantNanos();
    }

    private void advanceRead(PendingRead read, long nowNanos) {
        boolean withinBound = isWithin(read.freshness, read.bounds.maxStalenessNanos(), nowNanos);
        if (!withinBound && read.requiredRound == NO_ROUND) {
            read.requiredRound = read.freshness.requestRound();
        }
        boolean current = withinBound
                || (read.freshness.isConfirmed(read.requiredRound, read.keyFingerprint)
                        && (context.clock().isKnown() || !read.prepared.hasAggregates()));
        List<Integer> missingSources = current ? List.of() : findMissingSources(read, nowNanos);
        if (missingSources != null && read.freshness.reflectsMinPositions(read.bounds)) {
            if (read.prepared.getRecordKeys().length == 0
                    || read.checkpointIndex == checkpointer.getCheckpointIndex()) {
                answerRead(read, withinBound || !missingSources.isEmpty(), missingSources, nowNanos);
            } else {
                lookUpRecords(read);
            }
        } else if (nowNanos < read.request.deadlineNanos()) {
            pendingWeight += read.weight;
            waitingReads.add(read);
        } else if (missingSources != null) {
            read.request.refuse(ErrorCode.POSITION_NOT_REACHED, "the replica did not reach min_position in time");
        } else {
            read.request.refuse(ErrorCode.NO_QUORUM, "the replica could not confirm in time that it is current");
        }
    }

    /** Returns the sources that a partial answer lacks, or null if {@code read} cannot get one now. */
    private @Nullable List<Integer> findMissingSources(PendingRead read, long nowNanos) {
        // A replica that is not current itself refuses, so that the client asks one that lacks fewer sources.
        if (!read.prepared.allowsPartialAnswer()
                || !read.prepared.isSecondaryKey()
                || !context.clock().isKnown()
                || !isWithin(primaryFreshness, SOURCE_TIMEOUT_NANOS, nowNanos)) {
            return null;
        }
        List<Integer> missingSources = new ArrayList<>();
        for (int source = 0; source < context.getLayout().getPartitionCount(); source++) {
            long freshNanos = secondaryFreshness.getSourceFreshInstantNanos(source);
            if (!isWithin(freshNanos, read.bounds.maxStalenessNanos(), nowNanos)
                    && !secondaryFreshness.isConfirmedBySource(source, read.requiredRound, read.keyFingerprint)) {
                if (freshNanos > nowNanos - SOURCE_TIMEOUT_NANOS && nowNanos < read.partialAnswerNanos) {
                    return null;
                }
                missingSources.add(source);
            }
        }
        return missingSources.isEmpty() ? null : missingSources;
    }

    private void lookUpRecords(PendingRead read) {
        long checkpointIndex = checkpointer.getCheckpointIndex();
        pendingWeight += read.weight;
        storage.readRecords(List.of(read.prepared.getRecordKeys()), records -> {
            pendingWeight -= read.weight;
            if (refusal != null) {
                read.request.refuse(refusal);
                return;
            }
            if (records == null) {
                read.request.refuse(ErrorCode.NO_QUORUM, "the replica cannot read its stored records");
                return;
            }
            read.checkpointedRecords = records;
            read.checkpointIndex = checkpointIndex;
            advanceRead(read, context.clockSampler().readClocks());
        });
    }

    private void answerRead(PendingRead read, boolean stale, List<Integer> missingSources, long nowNanos) {
        byte[][] keys = read.prepared.getRecordKeys();
        byte[] @Nullable [] stored = new byte[keys.length][];
        for (int index = 0; index < keys.length; index++) {
            byte[] recent = state.findRecentRecord(keys[index]);
            stored[index] = recent != null ? recent : read.checkpointedRecords.get(index);
        }
        long asOf = Math.max(state.getLogTime(), context.clock().getTimeMillis());
        long stalenessMillis = stale ? computeStalenessMillis(read.freshness, asOf, nowNanos) : 0;
        read.request.answer(writer -> {
            writer.writeVarLong(state.getEpoch())
                    .writeVarLong(state.getOffset())
                    .writeVarLong(asOf);
            writer.writeBoolean(stale).writeVarLong(stalenessMillis);
            int bodyOffset = writer.getSize();
            read.prepared.writeAnswer(stored, asOf, writer);
            if (read.prepared.hasAggregates() && context.clock().findProblem(state.getLogTime()) != null) {
                AggregateValues.markAllIncomplete(writer, bodyOffset);
            }
            if (read.prepared.allowsPartialAnswer()) {
                writer.writeList(missingSources, (source, out) -> out.writeVarLong(source));
            }
        });
    }

    /** Without a measurable proof of every source, a partial answer promises nothing since time 0. */
    private long computeStalenessMillis(Freshness freshness, long asOf, long nowNanos) {
        long freshNanos = limitToKnownTime(freshness.getFreshInstantNanos());
        return context.clockSampler().canMeasureSince(freshNanos)
                ? Math.ceilDiv(nowNanos - freshNanos, 1_000_000)
                : asOf;
    }

    private boolean isWithin(Freshness freshness, long maxStalenessNanos, long nowNanos) {
        return maxStalenessNanos > 0 && isWithin(freshness.getFreshInstantNanos(), maxStalenessNanos, nowNanos);
    }

    private boolean isWithin(long proofNanos, long maxStalenessNanos, long nowNanos) {
        long freshNanos = limitToKnownTime(proofNanos);
        return maxStalenessNanos > 0
                && context.clockSampler().canMeasureSince(freshNanos)
                && nowNanos - freshNanos <= maxStalenessNanos;
    }

    /** A cut-off replica answers as of the last cluster time that it knew, which is as stale as its state. */
    private long limitToKnownTime(long proofNanos) {
        return Math.min(proofNanos, context.clock().getKnownNanos());
    }
}
