package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.protocol.ClusterLayout;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates cluster time: the second-highest of the local wall clock and recent samples of the other two zones, so that
 * one wrong clock changes nothing. The monotonic clock can only withhold a time, and never advances one. {@code
 * journal/log-time.md} has the reasons for each rule. The getters describe the last {@link #update}.
 */
public final class ClusterClock {
    private static final long MAX_SAMPLE_AGE_MILLIS = 1_000;
    private static final long MAX_EXTRAPOLATION_MILLIS = 100;

    /** Covers the age of a sample and the skew of correct clocks. */
    private static final long AGREEMENT_MILLIS = 1_100;

    /** Exceeds the error of cluster time that old samples can cause. */
    private static final long JUMP_MILLIS = 2_000;

    /** A disagreement or a jump is accepted only after this time, in which the other samples arrive. */
    private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long UNKNOWN = Long.MIN_VALUE;

    /** The local clocks at one instant. */
    record Reading(long wallMillis, long nanos) {}

    /**
     * A peer's wall clock at some instant between {@code request} and {@code arrival}.
     *
     * @param observesJump the peer's {@link #observesJump}
     */
    record Sample(long requestNumber, Reading request, Reading arrival, long wallMillis, boolean observesJump) {
        boolean isExpired(long localWallMillis, long nowNanos) {
            return Math.abs(localWallMillis - request.wallMillis) > MAX_SAMPLE_AGE_MILLIS
                    || Math.abs(nowNanos - request.nanos) / 1_000_000 > MAX_SAMPLE_AGE_MILLIS;
        }

        long estimateMillis(long localWallMillis, long nowNanos) {
            long elapsedMillis = Math.min(localWallMillis - arrival.wallMillis, (nowNanos - arrival.nanos) / 1_000_000);
            return wallMillis + Math.clamp(elapsedMillis, 0, MAX_EXTRAPOLATION_MILLIS);
        }
    }

    /** By zone; the local zone has none. */
    private final @Nullable Sample[] samples = new Sample[ClusterLayout.ZONE_COUNT];

    private final long[] requestNumbers = new long[ClusterLayout.ZONE_COUNT];
    private long timeMillis = UNKNOWN;
    private long knownNanos = Instants.NEVER;

    /** The last cluster time that two clocks or its own continuity supported, minus the monotonic clock. */
    private long continuousOffsetMillis = UNKNOWN;

    private long unconfirmedSinceNanos = UNKNOWN;
    private boolean isKnown;
    private boolean isDisputed;
    private boolean isUnanimous;
    private boolean observesJump;

    /** Keeps the first reply of a zone to the latest request. */
    void addSample(int zoneIndex, Sample sample) {
        if (sample.requestNumber > requestNumbers[zoneIndex]) {
            requestNumbers[zoneIndex] = sample.requestNumber;
            samples[zoneIndex] = sample;
        }
    }

    void update(long wallMillis, long nowNanos) {
        long highest = wallMillis;
        long second = UNKNOWN;
        long lowest = wallMillis;
        int clockCount = 1;
        boolean peerObservesJump = false;
        for (int zoneIndex = 0; zoneIndex < samples.length; zoneIndex++) {
            Sample sample = samples[zoneIndex];
            if (sample == null || sample.isExpired(wallMillis, nowNanos)) {
                samples[zoneIndex] = null;
                continue;
            }
            long estimate = sample.estimateMillis(wallMillis, nowNanos);
            second = Math.max(second, Math.min(highest, estimate));
            highest = Math.max(highest, estimate);
            lowest = Math.min(lowest, estimate);
            peerObservesJump |= sample.observesJump;
            clockCount++;
        }
        isKnown = false;
        isUnanimous = clockCount == ClusterLayout.ZONE_COUNT && highest - lowest <= AGREEMENT_MILLIS;
        observesJump = false;
        if (clockCount == 1) {
            return;
        }
        long continuousMillis = continuousOffsetMillis + nowNanos / 1_000_000;
        boolean jumps = continuousOffsetMillis != UNKNOWN && second - continuousMillis > JUMP_MILLIS;
        boolean isSplit = second - lowest > JUMP_MILLIS;
        // The local wall clock is no evidence of continuity: it may have stopped together with the monotonic clock.
        observesJump = jumps && isSplit && lowest < wallMillis && Math.abs(lowest - continuousMillis) <= JUMP_MILLIS;
        boolean rejectsJump = isSplit && (observesJump || peerObservesJump);
        boolean isSupported =
                highest - second <= AGREEMENT_MILLIS || (clockCount > 2 && second - lowest <= AGREEMENT_MILLIS);
        if (isSupported && !rejectsJump && (isUnanimous || !jumps)) {
            unconfirmedSinceNanos = UNKNOWN;
        } else {
            unconfirmedSinceNanos = unconfirmedSinceNanos == UNKNOWN ? nowNanos : unconfirmedSinceNanos;
            if (nowNanos - unconfirmedSinceNanos < CONFIRMATION_NANOS) {
                return;
            }
        }
        isKnown = true;
        knownNanos = nowNanos;
        isDisputed = rejectsJump || !isSupported;
        timeMillis = rejectsJump ? lowest : second;
        if (rejectsJump || isSupported) {
            continuousOffsetMillis = timeMillis - nowNanos / 1_000_000;
        }
    }

    /** Returns whether recent samples support {@link #getTimeMillis}. */
    public boolean isKnown() {
        return isKnown;
    }

    /** Returns the last known cluster time. */
    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns the instant at which cluster time was last known, or {@link Instants#NEVER}. */
    public long getKnownNanos() {
        return knownNanos;
    }

    /** Returns whether no second clock agrees with cluster time, which is then only a lower bound. */
    public boolean isDisputed() {
        return isDisputed;
    }

    /** Returns whether two zones' clocks have jumped ahead, while a peer in the third has kept the previous time. */
    boolean observesJump() {
        return observesJump;
    }

    /** Returns whether {@code logTime} is later than cluster time, which takes two wrong clocks, now or earlier. */
    boolean isBefore(long logTime) {
        return isKnown && !isDisputed && logTime - timeMillis > JUMP_MILLIS;
    }

    /** Returns whether the clocks of all zones contradict {@code logTime}. */
    public boolean refutes(long logTime) {
        return isUnanimous && isBefore(logTime);
    }

    /** Returns why windows at the later of {@code logTime} and cluster time may be wrong, or null. */
    public @Nullable String findProblem(long logTime) {
        if (isDisputed) {
            return "the zones' clocks disagree, so cluster time is uncertain; correct the wrong clock";
        }
        return isBefore(logTime)
                ? "log time is ahead of cluster time; it is repaired once the clocks of all three zones agree"
                : null;
    }
}
