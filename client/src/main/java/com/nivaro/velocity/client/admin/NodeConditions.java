package com.nivaro.velocity.client.admin;

import com.nivaro.velocity.protocol.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The counters with which a node reports what keeps it from serving with another zone, and their status problems. */
public record NodeConditions(int nodeId, Map<String, Long> counters) {
    /** 1 from the signal on, also while the node still serves. */
    public static final String IS_STOPPING = "is_stopping";

    /** 1 while the periodic probe of the disk has been waiting or failing for more than 1 s. */
    public static final String IS_DISK_STALLED = "is_disk_stalled";

    public static final String IS_SHORT_OF_DISK = "is_short_of_disk";
    public static final String IS_SHORT_OF_MEMORY = "is_short_of_memory";

    /** The time until the free space reaches the reserve, at the last hour's rate. Absent if that is over a week. */
    public static final String DISK_EXHAUSTION_SECONDS = "disk_exhaustion_seconds";

    /** As {@link #DISK_EXHAUSTION_SECONDS}, until the node reaches its {@code memory_budget}. */
    public static final String MEMORY_EXHAUSTION_SECONDS = "memory_exhaustion_seconds";

    /** The node's wall clock minus cluster time. Absent while that is unknown. */
    public static final String CLOCK_OFFSET_MILLIS = "clock_offset_ms";

    /** Followed by the id of a node that shares a partition, and present while no input arrives from it. */
    public static final String UNREACHABLE_NODE_PREFIX = "unreachable_node_";

    /** Followed by the node's own id, or by that of a peer with which it had a link in either direction in the last 5 s. */
    public static final String RUNNING_NODE_PREFIX = "running_node_";

    /** The replicas in {@code given-up/} of the node's data directory. */
    public static final String GIVEN_UP_REPLICA_COUNT = "given_up_replica_count";

    /** Two zones alone support no cluster time if their clocks differ by a little more. */
    private static final long MAX_CLOCK_DIFFERENCE_MILLIS = 1_000;

    /** Returns why the node cannot be one of the two that serve a partition, whichever the other is. */
    public List<String> listOwnProblems() {
        List<String> problems = new ArrayList<>();
        if (getCounter(IS_STOPPING) > 0) {
            problems.add("node %s is stopping".formatted(nodeId));
        }
        if (getCounter(IS_DISK_STALLED) > 0) {
            problems.add("node %s cannot sync a write to its disk within 1 s; check the disk".formatted(nodeId));
        }
        if (getCounter(IS_SHORT_OF_DISK) > 0) {
            problems.add("node %s is short of free disk, and refuses writes as an owner".formatted(nodeId));
        }
        if (getCounter(IS_SHORT_OF_MEMORY) > 0) {
            problems.add("node %s exceeds its memory_budget, and refuses writes as an owner".formatted(nodeId));
        }
        if (hasWrongClock()) {
            problems.add("the clock of node %s differs from cluster time by %s ms"
                    .formatted(nodeId, getCounter(CLOCK_OFFSET_MILLIS)));
        }
        return problems;
    }

    /** Returns the report of saved replicas, which do not keep the node from serving. */
    public List<String> listGivenUpProblems() {
        long replicaCount = getCounter(GIVEN_UP_REPLICA_COUNT);
        return replicaCount == 0
                ? List.of()
                : List.of(
                        ("node %s has saved %s replica(s) in given-up/ of its data_directory, whose acknowledged writes"
                                        + " `velocity node accept-data-loss` may have given up; move them elsewhere or delete them")
                                .formatted(nodeId, replicaCount));
    }

    /** Returns when the node will refuse writes for a shortage. That is no problem yet, so it stops no planned restart. */
    public List<String> listForecasts() {
        List<String> forecasts = new ArrayList<>();
        addForecast(forecasts, DISK_EXHAUSTION_SECONDS, "its disk reserve");
        addForecast(forecasts, MEMORY_EXHAUSTION_SECONDS, "its memory_budget");
        return forecasts;
    }

    /** Returns the progress of the removal of erased keys, which is no problem. */
    public List<String> listPurgeNotes() {
        List<String> notes = new ArrayList<>();
        long partitionCount = getCounter(ShardStatus.UNFINISHED_ERASURE_COUNT);
        if (partitionCount > 0) {
            notes.add("node %s is still sending the erasures of %s partition(s) to the secondary keys of the others"
                    .formatted(nodeId, partitionCount));
        }
        long erasureCount = getCounter(ShardStatus.UNPURGED_ERASURE_COUNT);
        if (erasureCount > 0) {
            notes.add("node %s has yet to remove %s erased key(s) from the files of its replicas"
                    .formatted(nodeId, erasureCount));
        }
        if (getCounter(ShardStatus.HAS_UNPURGED_LOG) > 0) {
            notes.add(
                    "node %s has yet to remove from its log the replicas that have left it, with any key that is erased since"
                            .formatted(nodeId));
        }
        return notes;
    }

    /** Returns why this node and {@code peer} cannot serve together, apart from their own problems. */
    public List<String> listPairProblems(NodeConditions peer) {
        List<String> problems = new ArrayList<>(listLinkProblems(peer));
        problems.addAll(peer.listLinkProblems(this));
        long differenceMillis = Math.abs(getCounter(CLOCK_OFFSET_MILLIS) - peer.getCounter(CLOCK_OFFSET_MILLIS));
        if (differenceMillis > MAX_CLOCK_DIFFERENCE_MILLIS && !hasWrongClock() && !peer.hasWrongClock()) {
            problems.add("the clocks of node %s and node %s differ by %s ms"
                    .formatted(Math.min(nodeId, peer.nodeId), Math.max(nodeId, peer.nodeId), differenceMillis));
        }
        return problems;
    }

    private void addForecast(List<String> forecasts, String counterName, String limit) {
        long minutes = getCounter(counterName) / 60;
        if (getCounter(counterName) > 0) {
            forecasts.add("node %s will reach %s in about %s, at the last hour's rate"
                    .formatted(nodeId, limit, minutes < 120 ? minutes + " min" : minutes / 60 + " h"));
        }
    }

    private List<String> listLinkProblems(NodeConditions peer) {
        return getCounter(UNREACHABLE_NODE_PREFIX + peer.nodeId) > 0
                ? List.of("node %s gets no input from node %s; repair the link".formatted(nodeId, peer.nodeId))
                : List.of();
    }

    private boolean hasWrongClock() {
        return Math.abs(getCounter(CLOCK_OFFSET_MILLIS)) > MAX_CLOCK_DIFFERENCE_MILLIS;
    }

    private long getCounter(String name) {
        return counters.getOrDefault(name, 0L);
    }
}
