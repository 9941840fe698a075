package com.nivaro.velocity.engine.context;

/** Instants of the monotonic clock, in nanoseconds. */
public final class Instants {
    /** The deadline of a component that has no work until more input arrives. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The instant of something that has not happened. */
    public static final long NEVER = Long.MIN_VALUE;

    private Instants() {}

    /**
     * Returns the first multiple of {@code intervalNanos} after {@code nanos}. Periodic work that is scheduled this way
     * falls due together on all shards of a node, and so shares wake-ups and socket writes.
     */
    public static long getNextMultiple(long nanos, long intervalNanos) {
        return nanos - Math.floorMod(nanos, intervalNanos) + intervalNanos;
    }
}
