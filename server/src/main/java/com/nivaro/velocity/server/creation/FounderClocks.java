package com.nivaro.velocity.server.creation;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.MonotonicClock;
import com.nivaro.velocity.protocol.NodeAddress;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ClockFrames;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Compares the wall clocks of a new cluster's nodes with that of {@code velocity cluster init}. The cluster's first time
 * sets its retention horizon, and it has no earlier one to compare that with.
 *
 * @param callerMillis the command's wall clock at {@code arrivalNanos}, or {@link ClockFrames#NO_MILLIS}
 */
record FounderClocks(long callerMillis, long arrivalNanos, long toleranceMillis) {
    /** Throws {@link VelocityException} if nodes of two zones differ, because one wrong zone changes no answer. */
    void requireAgreement(List<NodeAddress> nodes, ToLongFunction<NodeAddress> clockReader) {
        if (callerMillis == ClockFrames.NO_MILLIS) {
            return;
        }
        Map<Integer, Long> offsetByNodeId = new TreeMap<>();
        NodeCalls.callNodes(nodes, node -> measureOffsetMillis(node, clockReader))
                .forEach((node, offset) -> {
                    // A node of release 0.3.0 has no such step, and one that has failed also fails the next.
                    if (!offset.isCompletedExceptionally() && Math.abs(offset.resultNow()) > toleranceMillis) {
                        offsetByNodeId.put(node.id(), offset.resultNow());
                    }
                });
        if (nodes.stream()
                        .filter(node -> offsetByNodeId.containsKey(node.id()))
                        .map(NodeAddress::zone)
                        .distinct()
                        .count()
                > 1) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "the clocks of nodes %s differ from the caller's by %s ms, beyond clock_tolerance=%sms; correct them or, if the caller's is wrong, give --ignore-clock"
                            .formatted(offsetByNodeId.keySet(), offsetByNodeId.values(), toleranceMillis));
        }
    }

    /** Returns the least that the node's clock differs from the caller's, however long its answer took. */
    private long measureOffsetMillis(NodeAddress node, ToLongFunction<NodeAddress> clockReader) {
        long earliestMillis = estimateCallerMillis();
        long nodeMillis = clockReader.applyAsLong(node);
        return nodeMillis - Math.clamp(nodeMillis, earliestMillis, estimateCallerMillis());
    }

    private long estimateCallerMillis() {
        return callerMillis + TimeUnit.NANOSECONDS.toMillis(MonotonicClock.nanoTime() - arrivalNanos);
    }
}
