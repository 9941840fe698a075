package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.NodeAddress;
import java.util.function.LongBinaryOperator;

/**
 * What the clock faults of a run excuse.
 *
 * @param firstFaultNanos when the first fault began. No earlier answer may be marked as uncertain.
 * @param firstLossNanos when a wall clock first lost time. From then on, an answer that is marked as uncertain may be as of an
 *     earlier time, because the lower clock wins while only two zones hear each other.
 * @param leadMillis how far extrapolation on a fast clock can move {@code as_of} ahead
 * @param faultyNodeId the node whose clocks were wrong, if any
 * @param undetectableLossNanos the time that both clocks of that node lost between two instants
 */
public record ClockTolerance(
        long firstFaultNanos,
        long firstLossNanos,
        long leadMillis,
        int faultyNodeId,
        LongBinaryOperator undetectableLossNanos) {
    public static final long NEVER = Long.MAX_VALUE;
    public static final ClockTolerance NONE = new ClockTolerance(NEVER, NEVER, 0, NodeAddress.NO_NODE, (_, _) -> 0);

    /** Returns the earliest instant that an answer with {@code stalenessNanos} may reflect. */
    long computeFreshNanos(int nodeId, long answeredNanos, long stalenessNanos) {
        if (nodeId != faultyNodeId) {
            return answeredNanos - stalenessNanos;
        }
        // Only the losses after the result count, so it is the earliest fixed point.
        long freshNanos = Long.MIN_VALUE;
        while (true) {
            long nextNanos =
                    answeredNanos - stalenessNanos - undetectableLossNanos.applyAsLong(freshNanos, answeredNanos);
            if (nextNanos <= freshNanos) {
                return freshNanos;
            }
            freshNanos = nextNanos;
        }
    }
}
