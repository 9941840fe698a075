package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalNode;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Faults that stop or pause processes and leave their disks intact. */
final class ProcessFaults {
    private static final Duration THROTTLE_PAUSE = Duration.ofMillis(30);
    private static final Duration THROTTLE_RUN = Duration.ofMillis(20);
    private static final int THROTTLE_CYCLE_COUNT = 200;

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

    static Injection rebootCleanlyDuringOutage(FaultTarget target) {
        String zone = target.chooseElement(target.getCluster().getZones().stream()
                .filter(other -> !other.equals(target.node().zone()))
                .toList());
        target.getCluster().getNodes().stream()
                .filter(node -> node.zone().equals(zone))
                .forEach(node -> target.supervisor().killNode(node.id()));
        target.probe().waitUntilServingWithoutZone(zone);
        target.supervisor().stopNode(target.getNodeId());
        target.getCluster().deleteMarker(target.getNodeId());
        target.supervisor().startNode(target.getNodeId());
        target.probe().waitUntilServingWithoutZone(zone);
        target.supervisor().startAllNodes();
        return Injection.createHit("zone %s down".formatted(zone));
    }

    static Injection pauseNode(FaultTarget target) {
        target.getCluster().pauseNode(target.getNodeId());
        try {
            return Injection.createHit("paused " + target.holdFault());
        } finally {
            target.getCluster().resumeNode(target.getNodeId());
        }
    }

    /** Lets the node run for 40% of the time, in pauses that are too short for an election. */
    static Injection throttleNode(FaultTarget target) {
        for (int count = 0; count < THROTTLE_CYCLE_COUNT; count++) {
            target.getCluster().pauseNode(target.getNodeId());
            LockSupport.parkNanos(THROTTLE_PAUSE.toNanos());
            target.getCluster().resumeNode(target.getNodeId());
            LockSupport.parkNanos(THROTTLE_RUN.toNanos());
        }
        return Injection.createHit("throttled for %s ms"
                .formatted(
                        THROTTLE_CYCLE_COUNT * THROTTLE_PAUSE.plus(THROTTLE_RUN).toMillis()));
    }

    static Injection killAllNodes(FaultTarget target) {
        target.supervisor().killAllNodes();
        StringBuilder description = new StringBuilder("all nodes");
        for (LocalNode node : target.getCluster().getNodes()) {
            if (target.random().nextBoolean()) {
                target.getCluster().deleteMarker(node.id());
                description.append(", marker %s deleted".formatted(node.id()));
            }
        }
        target.supervisor().startAllNodes();
        return Injection.createHit(description.toString());
    }

    private static Injection startAfterDowntime(FaultTarget target) {
        String downtime = target.holdFault();
        target.supervisor().startNode(target.getNodeId());
        return Injection.createHit("down " + downtime);
    }
}
