package com.nivaro.velocity.client.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The counters with which the metadata leader reports moves that cannot start, and the problems that follow. */
public final class MoveProblems {
    public static final String BLOCKED_COUNT = "blocked_move_count";
    /** The first node that is down, and that a move waits for. */
    public static final String DEAD_NODE_ID = "blocked_move_dead_node_id";
    /** The first target without space for its replica. */
    public static final String FULL_NODE_ID = "blocked_move_full_node_id";

    private MoveProblems() {}

    public static List<String> listProblems(Map<String, Long> counters) {
        List<String> problems = new ArrayList<>();
        if (counters.containsKey(DEAD_NODE_ID)) {
            problems.add(("moves wait for node %1$s, which is down; start it, or run `velocity node replace %1$s`,"
                            + " `velocity node drain %1$s` or `velocity rebalance --cancel`")
                    .formatted(counters.get(DEAD_NODE_ID)));
        }
        if (counters.containsKey(FULL_NODE_ID)) {
            problems.add(("moves wait for disk space or memory on node %s; enlarge it, add a node to its zone, or run"
                            + " `velocity rebalance` to plan again or `velocity rebalance --cancel`")
                    .formatted(counters.get(FULL_NODE_ID)));
        }
        return problems;
    }
}
