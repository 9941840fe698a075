package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.context.ClusterClock;
import com.nivaro.velocity.engine.context.ShardContext;
import com.nivaro.velocity.processor.delta.KeyFingerprints;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns the instants of proofs into the staleness that a replica can vouch for. */
record Staleness(ShardContext context, PrimaryFreshness primary, SecondaryFreshness secondary) {
    /** Several background rounds. No read that allows a partial answer waits for a source whose last proof is older. */
    private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    boolean isWithin(Freshness freshness, long maxStalenessNanos, long nowNanos) {
        return maxStalenessNanos > 0 && isWithin(freshness.getFreshInstantNanos(), maxStalenessNanos, nowNanos);
    }

    /** Without a measurable proof of every source, a partial answer promises nothing since time 0. */
    long computeMillis(Freshness freshness, long asOf, long nowNanos) {
        long freshNanos = limitToKnownTime(freshness.getFreshInstantNanos());
        return context.clockSampler().canMeasureSince(freshNanos)
                ? Math.ceilDiv(nowNanos - freshNanos, 1_000_000)
                : asOf;
    }

    /**
     * Returns the staleness of an answer at a log time that is {@code lagMillis} before the last known cluster time. While
     * cluster time advances without a proof, {@code stalenessMillis} and {@code lagMillis} overlap.
     */
    long extendToLogTime(long stalenessMillis, long lagMillis, long nowNanos) {
        long clockAgeMillis = Math.ceilDiv(nowNanos - context.clock().getKnownNanos(), 1_000_000)
                + ClusterClock.MAX_SAMPLE_AGE_MILLIS;
        return Math.max(stalenessMillis, lagMillis + Math.min(stalenessMillis, clockAgeMillis));
    }

    /** Returns the sources that a partial answer lacks, or null if {@code read} cannot get one now. */
    @Nullable
    List<Integer> findMissingSources(PendingRead read, long nowNanos) {
        // A replica that is not current itself refuses, so that the client asks one that lacks fewer sources.
        if (!read.prepared.allowsPartialAnswer()
                || !read.prepared.isSecondaryKey()
                || !context.clock().isKnown()
                || !isWithin(primary, SOURCE_TIMEOUT_NANOS, nowNanos)
                || (secondary.getFreshInstantNanos() > nowNanos - SOURCE_TIMEOUT_NANOS
                        && nowNanos < read.partialAnswerNanos)) {
            return null;
        }
        long[] freshInstants = secondary.notices().listConfirmedRounds(KeyFingerprints.ANY_KEY);
        long[] keyRounds = secondary.notices().listConfirmedRounds(read.keyFingerprint);
        List<Integer> missingSources = new ArrayList<>();
        for (int source = 0; source < freshInstants.length; source++) {
            if (!isWithin(freshInstants[source], read.bounds.maxStalenessNanos(), nowNanos)
                    && keyRounds[source] < read.requiredRound) {
                if (freshInstants[source] > nowNanos - SOURCE_TIMEOUT_NANOS && nowNanos < read.partialAnswerNanos) {
                    return null;
                }
                missingSources.add(source);
            }
        }
        return missingSources.isEmpty() ? null : missingSources;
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
