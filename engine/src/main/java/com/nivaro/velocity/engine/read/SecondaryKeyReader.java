package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.feature.SecondaryKeyQuery;
import com.nivaro.velocity.processor.feature.SecondaryKeyValues;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AggregateValues;
import com.nivaro.velocity.protocol.frame.FeatureAnswer;
import java.util.concurrent.TimeUnit;

/** Reads a replica's secondary keys without waiting, and labels each with the staleness that the replica can prove. */
public final class SecondaryKeyReader {
    /** The result of {@link #measureStalenessMillis} without a proof from which time can be measured. */
    public static final long UNKNOWN_STALENESS = Long.MAX_VALUE;

    /** Another replica answers in place of one that has had no proof of its own partition for this long. */
    private static final long MAX_REPLICA_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ShardContext context;
    private final Staleness staleness;
    private final SchemaBarrier schemaBarrier;
    private final SecondaryFreshness freshness;
    private final PartitionState state;
    private final SecondaryKeyValues values;

    SecondaryKeyReader(Staleness staleness, SchemaBarrier schemaBarrier) {
        this.staleness = staleness;
        this.schemaBarrier = schemaBarrier;
        context = staleness.context();
        freshness = staleness.secondary();
        state = freshness.state();
        values = state.getSecondaryKeyValues();
    }

    public PartitionState getState() {
        return state;
    }

    public boolean canAnswer(long nowNanos) {
        return context.clock().isKnown()
                && staleness.isWithin(staleness.primary(), MAX_REPLICA_STALENESS_NANOS, nowNanos)
                && !schemaBarrier.blocksReads(staleness.primary().raft().getEpoch());
    }

    /** Returns a staleness of at least 1 ms that holds for every key, and for the calls that began by {@code callNanos}. */
    public long measureStalenessMillis(long callNanos) {
        return measureSince(freshness.getFreshInstantNanos(), callNanos);
    }

    /** Returns the lowest staleness that any key can have. */
    public long measureProofAgeMillis(long callNanos) {
        return measureSince(freshness.getProvenRound(), callNanos);
    }

    /** Returns a staleness that does not count the unapplied deltas of other keys. It scans their fingerprints. */
    public long measureStalenessMillis(SecondaryKeyQuery query, long callNanos) {
        long round = freshness.getProvenRound();
        return freshness.isConfirmed(round, query.computeFingerprint())
                ? Math.min(measureSince(round, callNanos), measureStalenessMillis(callNanos))
                : measureStalenessMillis(callNanos);
    }

    /** Returns whether the key reflects everything that was acknowledged before {@code round} started. */
    public boolean isConfirmed(SecondaryKeyQuery query, long round) {
        return freshness.getProvenRound() >= round && freshness.isConfirmed(round, query.computeFingerprint());
    }

    public void prefetchKey(SecondaryKeyQuery query) {
        values.prefetchKey(query);
    }

    /** Writes a key of a {@link FeatureAnswer} after its length, or nothing if the schema lacks it. */
    public void writeKey(SecondaryKeyQuery query, long stalenessMillis, ByteWriter answer) {
        int start = answer.getSize();
        long asOf = Math.max(state.getLogTime(), context.clock().getTimeMillis());
        int valuesOffset = FeatureAnswer.writeKeyHeader(
                        answer, freshness.ownPartition(), state.getEpoch(), state.getOffset(), asOf, stalenessMillis)
                .getSize();
        if (!values.tryWriteValues(query, asOf, answer)) {
            answer.truncate(start);
        } else if (context.clock().findProblem(state.getLogTime()) != null) {
            AggregateValues.markAllIncomplete(answer, valuesOffset);
        }
    }

    private long measureSince(long proofNanos, long callNanos) {
        return context.clockSampler().canMeasureSince(proofNanos)
                ? Math.max(1, Math.ceilDiv(callNanos - proofNanos, 1_000_000))
                : UNKNOWN_STALENESS;
    }
}
