package com.nivaro.velocity.server.metadata;

import com.nivaro.velocity.client.admin.MoveProblems;
import java.util.Map;
import java.util.TreeMap;

/** The planned moves that wait for an operator, as the counters that {@link MoveProblems} describes. */
final class BlockedMoves {
    private final Map<String, Long> counters = new TreeMap<>();

    void addDeadNode(int nodeId) {
        addMove(MoveProblems.DEAD_NODE_ID, nodeId);
    }

    void addFullNode(int nodeId) {
        addMove(MoveProblems.FULL_NODE_ID, nodeId);
    }

    Map<String, Long> getCounters() {
        return counters;
    }

    private void addMove(String nodeCounterName, int nodeId) {
        counters.merge(MoveProblems.BLOCKED_COUNT, 1L, Long::sum);
        counters.putIfAbsent(nodeCounterName, (long) nodeId);
    }
}
