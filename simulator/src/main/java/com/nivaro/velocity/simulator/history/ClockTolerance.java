package com.nivaro.velocity.simulator.history;

import com.nivaro.velocity.protocol.NodeAddress;

/**
 * What the clock faults of a run excuse.
 *
 * @param mayTimeLag whether a wall clock was slow. While only two zones hear each other, the lower clock wins.
 * @param leadMillis how far extrapolation on a fast clock can move {@code as_of} ahead
 * @param faultyNodeId the node whose clocks were wrong, if any
 * @param stalenessErrorMillis by how much that node may understate its staleness
 */
public record ClockTolerance(boolean mayTimeLag, long leadMillis, int faultyNodeId, long stalenessErrorMillis) {
    public static final ClockTolerance NONE = new ClockTolerance(false, 0, NodeAddress.NO_NODE, 0);

    boolean hadFault() {
        return faultyNodeId != NodeAddress.NO_NODE;
    }

    long getStalenessErrorMillis(int nodeId) {
        return nodeId == faultyNodeId ? stalenessErrorMillis : 0;
    }
}
