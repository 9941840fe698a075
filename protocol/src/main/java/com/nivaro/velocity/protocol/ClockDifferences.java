package com.nivaro.velocity.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The errors of a caller whose wall clock differs from cluster time by more than the node's {@code clock_tolerance}. A
 * difference is the caller's time minus cluster time, in milliseconds, and 0 within the tolerance.
 */
public final class ClockDifferences {
    /** A node's counter of the latest difference. It is absent unless a caller has had one recently. */
    public static final String COUNTER_NAME = "caller_clock_difference_ms";

    /** Starts the message of every refusal that compares an event's time with cluster time. */
    private static final String TIME_REFUSAL_PREFIX = "time must be ";

    private static final String FUTURE_REFUSAL_PREFIX = TIME_REFUSAL_PREFIX + "at most ";

    private static final Pattern RETENTION_REFUSAL =
            Pattern.compile(TIME_REFUSAL_PREFIX + "less than the retention of ([0-9]{1,18}) ms");

    private ClockDifferences() {}

    public static String describeDifference(long differenceMillis) {
        return "clock is at least %s ms %s cluster time; correct the clocks of the caller or of the nodes"
                .formatted(Math.abs(differenceMillis), differenceMillis > 0 ? "ahead of" : "behind");
    }

    /** Returns the refusal of a request whose effect depends on cluster time. */
    public static VelocityException createRefusal(long differenceMillis) {
        return new VelocityException(ErrorCode.NO_QUORUM, "the caller's " + describeDifference(differenceMillis));
    }

    public static boolean isTimeRefusal(VelocityException refusal) {
        return refusal.getCode() == ErrorCode.INVALID_INPUT
                && String.valueOf(refusal.getMessage()).startsWith(TIME_REFUSAL_PREFIX);
    }

    /** Makes a refusal of an event's time retryable, because that time may be right. Returns any other one unchanged. */
    public static VelocityException translateRefusal(VelocityException refusal, long differenceMillis) {
        return differenceMillis != 0 && isTimeRefusal(refusal)
                ? new VelocityException(
                        ErrorCode.NO_QUORUM,
                        "%s, but the caller's %s".formatted(refusal.getMessage(), describeDifference(differenceMillis)))
                : refusal;
    }

    /**
     * Returns the difference that {@code refusal} shows by itself, or 0. It shows one if it takes {@code eventMillis} for too far
     * ahead although that is about {@code callerMillis} or earlier, or for expired although it is well within the retention by
     * then. This needs no node's comparison, and so no tolerance.
     */
    public static long inferDifference(VelocityException refusal, long eventMillis, long callerMillis) {
        Matcher retention = RETENTION_REFUSAL.matcher(String.valueOf(refusal.getMessage()));
        if (retention.lookingAt()) {
            long remainingMillis = eventMillis + Long.parseLong(retention.group(1)) - callerMillis;
            return remainingMillis > Limits.MAX_FUTURE_MILLIS / 2 ? -remainingMillis : 0;
        }
        long differenceMillis = callerMillis - (eventMillis - Limits.MAX_FUTURE_MILLIS);
        return String.valueOf(refusal.getMessage()).startsWith(FUTURE_REFUSAL_PREFIX)
                        && differenceMillis > Limits.MAX_FUTURE_MILLIS / 2
                ? differenceMillis
                : 0;
    }

    /** Returns the bound that a replica must meet by its own clock, so that the answer meets {@code maxStalenessMillis} by the caller's. */
    public static long limitStaleness(long maxStalenessMillis, long differenceMillis) {
        return Math.max(0, maxStalenessMillis - Math.max(0, differenceMillis));
    }
}
