package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.engine.context.Instants;
import com.nivaro.velocity.protocol.LostOffsets;
import com.nivaro.velocity.protocol.Timelines;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What a shard knows about every source, for all its destinations together: through which offset it has the notices of
 * their deltas, and the last round that those cover. A round's number is the monotonic instant at which it started.
 */
public final class SourceProofs {
    private final long[] announcedOffsets;
    private final long[] provenRounds;

    /** By source: the last round that had started when its announced offset rose. */
    private final long[] announcementRounds;

    /** By source, as of its announced offset. */
    private final LostOffsets[] lostOffsets;

    /** The sources whose last summary showed a loss without naming its offsets, as from a node that has yet to learn of feature level 2. */
    private final BitSet sourcesWithUnknownLoss = new BitSet();

    private long lastRound;
    private long frequentRoundsEndNanos = Instants.NEVER;
    private long commonRound = Instants.NEVER;
    private boolean isCommonRoundOutdated;
    private boolean isRoundRequested;
    private long changeCount;

    SourceProofs(int partitionCount, long nowNanos) {
        announcedOffsets = new long[partitionCount];
        provenRounds = new long[partitionCount];
        announcementRounds = new long[partitionCount];
        Arrays.fill(provenRounds, Instants.NEVER);
        lostOffsets = new LostOffsets[partitionCount];
        Arrays.fill(lostOffsets, LostOffsets.NONE);
        lastRound = nowNanos;
    }

    /** Returns the number of a round that starts after this call. */
    public long requestRound() {
        isRoundRequested = true;
        return lastRound + 1;
    }

    /** Shortens the time between rounds for the reads that follow, because a round that a read requests is too late for it. */
    public void recordBoundedStaleRead(long nowNanos) {
        frequentRoundsEndNanos = nowNanos + DeltaIntervals.STALE_READ_LINGER_NANOS;
    }

    /** Returns the last round that every source has proven, or {@link Instants#NEVER}. */
    public long getCommonRound() {
        if (isCommonRoundOutdated) {
            isCommonRoundOutdated = false;
            long lowest = Long.MAX_VALUE;
            for (long round : provenRounds) {
                lowest = Math.min(lowest, round);
            }
            commonRound = lowest;
        }
        return commonRound;
    }

    /** Returns a number that rises whenever a source's offset or round may have changed. */
    public long getChangeCount() {
        return changeCount;
    }

    public LostOffsets getLostOffsets(int source) {
        return lostOffsets[source];
    }

    BitSet getSourcesWithUnknownLoss() {
        return sourcesWithUnknownLoss;
    }

    int getSourceCount() {
        return provenRounds.length;
    }

    long getProvenRound(int source) {
        return provenRounds[source];
    }

    long getAnnouncedOffset(int source) {
        return announcedOffsets[source];
    }

    long getNextRoundNanos(long intervalNanos) {
        long backgroundNanos = lastRound < frequentRoundsEndNanos
                ? Math.max(intervalNanos, DeltaIntervals.STALE_READ_ROUND_NANOS)
                : DeltaIntervals.BACKGROUND_NANOS;
        return Instants.getNextMultiple(lastRound, isRoundRequested ? intervalNanos : backgroundNanos);
    }

    void startRound(long round) {
        lastRound = round;
        isRoundRequested = false;
    }

    /** Returns whether {@code announcement} shows an accepted data loss, after which announced deltas may never arrive. */
    boolean isContradictedBy(DeltaAnnouncement announcement) {
        long offset = announcedOffsets[announcement.source];
        return Timelines.getSequenceBase(announcement.endOffset) != Timelines.getSequenceBase(offset)
                || (announcement.endOffset < offset
                        && announcement.provenRound > announcementRounds[announcement.source]);
    }

    /** All notices of {@code announcement} must have been recorded, and it must leave no gap. */
    void recordAnnouncement(DeltaAnnouncement announcement) {
        int source = announcement.source;
        // The announcement of a lagging replica can lack a gap that is already known.
        if (announcement.endOffset >= announcedOffsets[source]
                && (announcement.startOffset == 0 || announcement.lostOffsets != null)) {
            lostOffsets[source] = announcement.lostOffsets != null
                    ? announcement.lostOffsets
                    : LostOffsets.assumeAllLost(announcement.endOffset);
            sourcesWithUnknownLoss.set(
                    source,
                    announcement.lostOffsets == null
                            && !lostOffsets[source].ranges().isEmpty());
        }
        if (announcement.endOffset > announcedOffsets[source]) {
            announcedOffsets[source] = announcement.endOffset;
            announcementRounds[source] = lastRound;
        }
        if (announcement.provenRound > provenRounds[source]) {
            isCommonRoundOutdated |= provenRounds[source] == commonRound;
            provenRounds[source] = announcement.provenRound;
        }
        changeCount++;
    }

    void resetSource(int source) {
        announcedOffsets[source] = 0;
        lostOffsets[source] = LostOffsets.NONE;
        provenRounds[source] = Instants.NEVER;
        commonRound = Instants.NEVER;
    }
}
