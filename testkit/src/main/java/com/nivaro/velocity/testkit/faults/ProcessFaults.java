package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Faults that stop or pause processes and leave their disks intact. */
final class ProcessFaults {
    private static final Duration THROTTLE_PAUSE = Duration.ofMillis(30);
    private static final Duration THROTTLE_RUN = Duration.ofMillis(20);
    private static final int THROTTLE_CYCLE_COUNT = 200;
    private static final long MIN_RANDOM_PAUSE_NANOS = 1_000_000;
    private static final long MAX_RANDOM_PAUSE_NANOS = 20_000_000;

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
        return throttleNode(target, THROTTLE_PAUSE, THROTTLE_RUN, THROTTLE_CYCLE_COUNT);
    }

    static Injection throttleNode(FaultTarget target, Duration pauseTime, Duration runTime, long cycleCount) {
        DetachedProcess process =
                target.getCluster().getNode(target.getNodeId()).getProcess();
        for (long count = 0; count < cycleCount; count++) {
            pauseProcess(process, pauseTime.toNanos());
            Polling.sleep(runTime);
        }
        return Injection.createHit("throttled for %s ms"
                .formatted(pauseTime.plus(runTime).multipliedBy(cycleCount).toMillis()));
    }

    /** Pauses each node independently for 1 to 20 ms at a time, and for {@code share} of {@code duration} on average. */
    static Injection pauseAllNodesRandomly(FaultTarget target, Duration duration, double share) {
        List<CompletableFuture<Long>> pausedNanos = target.getCluster().getNodes().stream()
                .map(node -> {
                    SplittableRandom random = target.random().split();
                    return CompletableFuture.supplyAsync(
                            () -> pauseRandomly(node.getProcess(), duration, share, random),
                            Thread.ofPlatform()::start);
                })
                .toList();
        double meanNanos = pausedNanos.stream()
                .mapToLong(CompletableFuture::join)
                .average()
                .orElseThrow();
        return Injection.createHit(String.format(
                Locale.ROOT,
                "all nodes paused for %.1f%% of %s ms",
                100 * meanNanos / (double) duration.toNanos(),
                duration.toMillis()));
    }

    /** Returns the sum of the pauses. */
    private static long pauseRandomly(
            DetachedProcess process, Duration duration, double share, SplittableRandom random) {
        double meanRunNanos = (MIN_RANDOM_PAUSE_NANOS + MAX_RANDOM_PAUSE_NANOS) / 2.0 * (1 - share) / share;
        long endNanos = System.nanoTime() + duration.toNanos();
        long pausedNanos = 0;
        while (true) {
            Polling.sleep(Duration.ofNanos(
                    Math.min((long) (random.nextExponential() * meanRunNanos), endNanos - System.nanoTime())));
            if (System.nanoTime() - endNanos >= 0) {
                return pausedNanos;
            }
            pausedNanos += pauseProcess(process, random.nextLong(MIN_RANDOM_PAUSE_NANOS, MAX_RANDOM_PAUSE_NANOS));
        }
    }

    /** Returns the real length of the pause. */
    private static long pauseProcess(DetachedProcess process, long pauseNanos) {
        process.pauseProcess();
        long startNanos = System.nanoTime();
        try {
            Polling.sleep(Duration.ofNanos(pauseNanos));
        } finally {
            process.resumeProcess();
        }
        return System.nanoTime() - startNanos;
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
