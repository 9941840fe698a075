package com.nivaro.velocity.engine.context;

import com.nivaro.velocity.protocol.ClusterLayout;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates cluster time: the second-highest of the local wall clock and recent samples of the other two zones, so that
 * one wrong clock changes nothing. A forward step of the wall clocks is disputed for some time, in which cluster time
 * continues without it. {@code journal/design/log-time.md} and {@code journal/bugs/clocks/simultaneous-clock-step.md} have the reasons for
 * each rule. The getters describe the last {@link #update}.
 */
public final class ClusterClock {
    public static final long MAX_SAMPLE_AGE_MILLIS = 1_000;
    private static final long MAX_EXTRAPOLATION_MILLIS = 100;

    /** The requests of {@link #MAX_SAMPLE_AGE_MILLIS}. They expire a sample while both local clocks are stopped. */
    private static final long MAX_SAMPLE_AGE_REQUESTS = 20;

    /** Covers the age of a sample and the skew of correct clocks. */
    static final long AGREEMENT_MILLIS = 1_100;

    /** Exceeds the error of cluster time that old samples can cause. */
    static final long JUMP_MILLIS = 2_000;

    /** A disagreement or a jump is accepted only after this time, in which the other samples arrive. */
    private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A step of all clocks may be their correction, so it is accepted after this multiple of its size. */
    private static final long DISPUTE_MILLIS_PER_STEP_MILLI = 20;

    private static final long MAX_STEP_DISPUTE_MILLIS = TimeUnit.HOURS.toMillis(1);

    private static final long UNKNOWN = Long.MIN_VALUE;

    /** The local clocks at one instant. */
    record Reading(long wallMillis, long nanos) {}

    /**
     * A peer's wall clock at some instant between {@code request} and {@code arrival}.
     *
     * @param observesJump the peer's {@link #observesJump}
     */
    record Sample(
            long requestNumber,
            Reading request,
            Reading arrival,
            long wallMillis,
            boolean observesJump,
            WallClockStep.Report step) {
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
    private final WallClockStep localStep = new WallClockStep();
    private final ElapsedTime elapsedTime = new ElapsedTime();
    private long timeMillis = UNKNOWN;
    private long updatedNanos;
    private long knownNanos = Instants.NEVER;

    /** The last cluster time that two clocks or its own continuity supported, minus the monotonic clock. */
    private long continuousOffsetMillis = UNKNOWN;

    private long unconfirmedSinceNanos = UNKNOWN;

    /** When a step of the wall clocks became the only reason for the dispute. */
    private long stepDisputedSinceNanos = UNKNOWN;

    private long peerContinuityMillis;
    private boolean isKnown;
    private boolean isDisputed;
    private boolean isUnanimous;
    private boolean observesJump;

    /** Keeps the first reply of a zone to the latest request. */
    void addSample(int zoneIndex, Sample sample) {
        if (sample.requestNumber > requestNumbers[zoneIndex]) {
            requestNumbers[zoneIndex] = sample.requestNumber;
            samples[zoneIndex] = sample;
            discardSamples(sample.requestNumber - MAX_SAMPLE_AGE_REQUESTS - 1);
        }
    }

    /**
     * Discards a zone's sample and returns true if that zone's clock has passed it by more than its age can explain. No
     * sample expires while both local clocks are stopped, so it also discards that of the other zone unless that is newer.
     */
    boolean discardOutdatedSample(int zoneIndex, long peerWallMillis) {
        Sample sample = samples[zoneIndex];
        if (sample == null || peerWallMillis - sample.wallMillis <= MAX_SAMPLE_AGE_MILLIS) {
            return false;
        }
        discardSamples(sample.requestNumber);
        return true;
    }

    private void discardSamples(long maxRequestNumber) {
        for (int index = 0; index < samples.length; index++) {
            if (requestNumbers[index] <= maxRequestNumber) {
                samples[index] = null;
            }
        }
    }

    /** Returns the state of the local wall clock, for a peer's {@link Sample}. */
    WallClockStep.Report measureStep(long wallMillis, long nowNanos) {
        localStep.update(wallMillis, nowNanos);
        return localStep.getReport();
    }

    void update(long wallMillis, long nowNanos) {
        updatedNanos = nowNanos;
        localStep.update(wallMillis, nowNanos);
        elapsedTime.update(nowNanos);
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
        peerContinuityMillis = 0;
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
        boolean isContinuous =
                continuousOffsetMillis != UNKNOWN && Math.abs(wallMillis - continuousMillis) <= AGREEMENT_MILLIS;
        if (!rejectsJump && localStep.isStepped() && (isContinuous || isLocalStepConfirmed(wallMillis, nowNanos))) {
            localStep.acceptStep();
        }
        long stepMillis = rejectsJump ? 0 : second - computeTimeWithoutSteps(wallMillis, nowNanos);
        boolean rejectsStep = stepMillis > JUMP_MILLIS;
        limitStepDispute(rejectsStep && isSupported, stepMillis, nowNanos);
        if (isSupported && !rejectsJump && !rejectsStep && (isUnanimous || !jumps)) {
            unconfirmedSinceNanos = UNKNOWN;
        } else {
            unconfirmedSinceNanos = unconfirmedSinceNanos == UNKNOWN ? nowNanos : unconfirmedSinceNanos;
            if (nowNanos - unconfirmedSinceNanos < CONFIRMATION_NANOS) {
                return;
            }
        }
        isKnown = true;
        knownNanos = nowNanos;
        isDisputed = rejectsJump || rejectsStep || !isSupported;
        timeMillis = rejectsJump ? lowest : rejectsStep ? second - stepMillis : second;
        // A rejected step may be the correction of one slow clock, whose former time would make the others seem to
        // jump.
        if (rejectsJump || (isSupported && !rejectsStep)) {
            continuousOffsetMillis = timeMillis - nowNanos / 1_000_000;
        }
        if (clockCount == ClusterLayout.ZONE_COUNT && !isDisputed) {
            measureElapsedTime(wallMillis, nowNanos);
        }
    }

    /** Returns a time that only really elapsed time advances. Only differences between two results have a meaning. */
    public long getElapsedMillis() {
        return elapsedTime.getMillis();
    }

    /** Returns for how long the clocks of both other zones have run without a step, or 0 unless they agree with cluster time. */
    public long getPeerContinuityMillis() {
        return peerContinuityMillis;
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
        // A replica that has been cut off still answers bounded-stale reads.
        return knownNanos != Instants.NEVER
                && !isDisputed
                && logTime - timeMillis - (updatedNanos - knownNanos) / 1_000_000 > JUMP_MILLIS;
    }

    /** Returns whether the clocks of all zones contradict {@code logTime}. */
    public boolean refutes(long logTime) {
        return isKnown && isUnanimous && isBefore(logTime);
    }

    /** Returns why windows at the later of {@code logTime} and cluster time may be wrong, or null. */
    public @Nullable String findProblem(long logTime) {
        if (isDisputed && stepDisputedSinceNanos != UNKNOWN) {
            return "the zones' clocks have stepped ahead, so cluster time is uncertain; correct them or, if they are"
                    + " right, restart the nodes of two zones in turn";
        }
        if (isDisputed) {
            return "the zones' clocks disagree, so cluster time is uncertain; correct the wrong clock";
        }
        return isBefore(logTime)
                ? "log time is ahead of cluster time; it is repaired once the clocks of all three zones agree"
                : null;
    }

    /** Returns whether the local clock has stepped to a clock that did not, or to two that dispute no step. */
    private boolean isLocalStepConfirmed(long wallMillis, long nowNanos) {
        int agreeingCount = 0;
        for (Sample sample : samples) {
            if (sample != null
                    && !sample.step.isStepped()
                    && Math.abs(sample.estimateMillis(wallMillis, nowNanos) - wallMillis) <= AGREEMENT_MILLIS) {
                if (sample.step.wasContinuousDuring(localStep.getReport())) {
                    return true;
                }
                agreeingCount += sample.step.stepMillis() <= AGREEMENT_MILLIS ? 1 : 0;
            }
        }
        return agreeingCount == ClusterLayout.ZONE_COUNT - 1
                && localStep.getStepMillis() > JUMP_MILLIS + AGREEMENT_MILLIS;
    }

    /** Returns the second-highest clock, after each one's step is subtracted. At least one zone has a sample. */
    private long computeTimeWithoutSteps(long wallMillis, long nowNanos) {
        long highest = wallMillis - localStep.getStepMillis();
        long second = UNKNOWN;
        for (Sample sample : samples) {
            if (sample != null) {
                long estimate = sample.estimateMillis(wallMillis, nowNanos) - sample.step.stepMillis();
                second = Math.max(second, Math.min(highest, estimate));
                highest = Math.max(highest, estimate);
            }
        }
        return second;
    }

    private void limitStepDispute(boolean isStepDisputed, long stepMillis, long nowNanos) {
        if (!isStepDisputed) {
            stepDisputedSinceNanos = UNKNOWN;
        } else if (stepDisputedSinceNanos == UNKNOWN) {
            stepDisputedSinceNanos = nowNanos;
        } else if (localStep.isStepped()
                && (nowNanos - stepDisputedSinceNanos) / 1_000_000
                        >= Math.min(stepMillis * DISPUTE_MILLIS_PER_STEP_MILLI, MAX_STEP_DISPUTE_MILLIS)) {
            localStep.acceptStep();
        }
    }

    private void measureElapsedTime(long wallMillis, long nowNanos) {
        long continuousMillis = Long.MAX_VALUE;
        for (Sample sample : samples) {
            if (sample != null) {
                boolean isContinuous = sample.step.stepMillis() <= AGREEMENT_MILLIS
                        && Math.abs(sample.estimateMillis(wallMillis, nowNanos) - timeMillis) <= AGREEMENT_MILLIS;
                continuousMillis = Math.min(continuousMillis, isContinuous ? sample.step.ageMillis() : 0);
            }
        }
        peerContinuityMillis = continuousMillis;
        elapsedTime.compareWithPeers(timeMillis, continuousMillis);
    }
}
