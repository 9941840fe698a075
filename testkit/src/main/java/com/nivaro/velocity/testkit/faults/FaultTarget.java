package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The node that one fault is aimed at.
 *
 * @param random belongs to this fault alone, so that the choices of later faults do not depend on timing
 * @param holdTime how long the fault lasts; null for a random time
 */
record FaultTarget(
        NodeSupervisor supervisor,
        ClusterProbe probe,
        LocalNode node,
        SplittableRandom random,
        @Nullable Duration holdTime) {
    /** Faults end before the election timeout, around it, or long after the clients' timeout. */
    private static final int MIN_FAULT_MILLIS = 50;

    private static final int MAX_FAULT_MILLIS = 6000;

    FaultTarget(NodeSupervisor supervisor, ClusterProbe probe, LocalNode node, SplittableRandom random) {
        this(supervisor, probe, node, random, null);
    }

    LocalCluster getCluster() {
        return supervisor.getCluster();
    }

    int getNodeId() {
        return node.id();
    }

    Path getDataDirectory() {
        return Path.of(node.dataDirectory());
    }

    FaultTarget withNode(LocalNode otherNode) {
        return new FaultTarget(supervisor, probe, otherNode, random, holdTime);
    }

    FaultTarget withHoldTime(Duration time) {
        return new FaultTarget(supervisor, probe, node, random, time);
    }

    <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Waits for {@code holdTime} or a random time, mostly of seconds, and returns it as "for N ms". */
    String holdFault() {
        if (holdTime != null) {
            // The supervisor's polling would lengthen a short fault.
            Polling.sleep(holdTime);
            return "for %s ms".formatted(holdTime.toMillis());
        }
        double fraction = random.nextDouble();
        long millis = MIN_FAULT_MILLIS + Math.round(fraction * fraction * (MAX_FAULT_MILLIS - MIN_FAULT_MILLIS));
        supervisor.superviseFor(Duration.ofMillis(millis));
        return "for %s ms".formatted(millis);
    }

    /** Deletes the marker of the stopped node with probability 1/2, and returns a suffix that says so. */
    String deleteMarkerAtRandom() {
        if (random.nextBoolean()) {
            return "";
        }
        getCluster().deleteMarker(node.id());
        return ", marker deleted";
    }
}
