package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.protocol.ClockDifferences;
import java.util.List;
import java.util.Map;

/** The status problem of callers whose clocks contradict cluster time. */
public final class ClockProblems {
    private ClockProblems() {}

    /** Returns at most one problem, because every node has about the same cluster time. */
    public static List<String> listProblems(List<Map<String, Long>> nodeCounters) {
        return nodeCounters.stream()
                .filter(counters -> counters.containsKey(ClockDifferences.COUNTER_NAME))
                .limit(1)
                .map(counters -> "a caller's "
                        + ClockDifferences.describeDifference(counters.getOrDefault(ClockDifferences.COUNTER_NAME, 0L)))
                .toList();
    }
}
