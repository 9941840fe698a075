package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalNode;
import java.time.Duration;

/** Faults that stop, pause or reconfigure processes and leave their disks intact. */
final class ProcessFaults {
    private static final Duration CLOCK_OFFSET = Duration.ofDays(1);

    private ProcessFaults() {}

    static Injection killNode(FaultTarget target) {
        target.supervisor().killNode(target.getNodeId());
        return startAfterDowntime(target);
    }

    static Injection restartNode(FaultTarget target) {
        target.supervisor().stopNode(target.getNodeId());
        return startAfterDowntime(target);
    }

    static Injection rebootNode(FaultTarget target) {
        target.supervisor().killNode(target.getNodeId());
        target.getCluster().deleteMarker(target.getNodeId());
        return startAfterDowntime(target);
    }

    static Injection pauseNode(FaultTarget target) {
        target.getCluster().pauseNode(target.getNodeId());
        try {
            return Injection.createHit("paused " + target.holdFault());
        } finally {
            target.getCluster().resumeNode(target.getNodeId());
        }
    }

    static Injection killAllNodes(FaultTarget target) {
        target.supervisor().killAllNodes();
        StringBuilder description = new StringBuilder("all nodes");
        for (LocalNode node : target.getCluster().getNodes()) {
            if (target.random().nextBoolean()) {
                target.getCluster().deleteMarker(node.id());
                description.append(", marker %d deleted".formatted(node.id()));
            }
        }
        target.supervisor().startAllNodes();
        return Injection.createHit(description.toString());
    }

    /** Runs the node with a wrong clock for a while, if possible as an owner. */
    static Injection offsetClock(FaultTarget target) {
        boolean isFast = target.random().nextBoolean();
        try {
            restartWithClockOffset(target, isFast ? CLOCK_OFFSET : CLOCK_OFFSET.negated());
            target.probe().waitUntilRecovered();
            target.probe().waitForOwnership(target.getNodeId());
            int ownedCount =
                    target.probe().getOwnedPartitions(target.getNodeId()).size();
            return Injection.createHit("a day %s, owning %d partitions %s"
                    .formatted(isFast ? "fast" : "slow", ownedCount, target.holdFault()));
        } finally {
            restartWithClockOffset(target, Duration.ZERO);
        }
    }

    private static void restartWithClockOffset(FaultTarget target, Duration offset) {
        target.getCluster().setClockOffset(target.getNodeId(), offset);
        target.supervisor().stopNode(target.getNodeId());
        target.supervisor().startNode(target.getNodeId());
    }

    private static Injection startAfterDowntime(FaultTarget target) {
        String downtime = target.holdFault();
        target.supervisor().startNode(target.getNodeId());
        return Injection.createHit("down " + downtime);
    }
}
