package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.protocol.upgrade.FeatureGate;
import com.nivaro.velocity.protocol.upgrade.FeatureRange;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** When each node learns that the build's highest feature level is active. By default it is active from the start. */
public final class FeatureActivation {
    private static final long MAX_SPREAD_NANOS = 600 * Scheduler.MILLISECOND;

    private final SimulatedCluster cluster;
    private final Map<Integer, Long> activationNanosByNodeId = new HashMap<>();

    private int initialLevel = FeatureRange.CURRENT_BUILD.minLevel();

    FeatureActivation(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Keeps each node at the build's lowest level until a time of its own, which is at most {@code endNanos}. */
    public void delayActivation(SplittableRandom random, long endNanos) {
        cluster.countEvent("delayed_feature_levels");
        long commitNanos = random.nextLong(endNanos);
        for (SimulatedNode node : cluster.getNodes()) {
            activationNanosByNodeId.put(
                    node.getId(), Math.min(endNanos, commitNanos + random.nextLong(MAX_SPREAD_NANOS)));
        }
    }

    /** Keeps every node at {@code level}, as in a cluster whose upgrade is not finalized. */
    public void holdAtLevel(int level) {
        initialLevel = level;
        cluster.getNodes().forEach(node -> activationNanosByNodeId.put(node.getId(), Long.MAX_VALUE));
    }

    public void activateHighestLevel() {
        activationNanosByNodeId.clear();
    }

    FeatureGate createGate(int nodeId) {
        return level -> level <= initialLevel
                || (FeatureRange.CURRENT_BUILD.supportsLevel(level)
                        && cluster.getScheduler().getNowNanos() >= activationNanosByNodeId.getOrDefault(nodeId, 0L));
    }
}
