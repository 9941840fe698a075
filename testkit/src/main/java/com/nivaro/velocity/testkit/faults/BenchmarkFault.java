package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.Durations;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.lab.ZoneLab.CutScope;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * One row of a {@link FaultBenchmark}. {@code docs/internals/benchmarks.md} describes the kinds and their durations.
 *
 * @param name as it was given: {@code KIND} or {@code KIND=DURATION}
 */
public record BenchmarkFault(String name, Kind kind, Duration minDuration, Duration maxDuration) {
    private static final Duration SLOWDOWN_TIME = Duration.ofSeconds(2);
    private static final Duration THROTTLE_PAUSE = Duration.ofMillis(3);
    private static final Duration THROTTLE_RUN = Duration.ofMillis(1);

    /** The nodes whose partitions may need another owner. */
    enum Scope {
        NO_NODE,
        NODE,
        ZONE
    }

    /** A kind of fault, with the range of its duration in milliseconds. */
    public enum Kind {
        NONE(Scope.NO_NODE, 2000, 2000),
        KILL(Scope.NODE, 500, 500),
        RESTART(Scope.NODE, 500, 500),
        WIPE(Scope.NODE, 500, 500),
        RESIZE(Scope.NO_NODE, 1, 1),
        RESIZE_PAUSE(Scope.NODE, 1000, 1000),
        RESIZE_KILL(Scope.NODE, 500, 500),
        PAUSE(Scope.NODE, 30, 10_000),
        ZONE_CUT(Scope.ZONE, 1000, 1000),
        ZONE_CUT_NODES_ONLY(Scope.ZONE, 1000, 1000),
        ONE_WAY_CUT(Scope.ZONE, 1000, 1000),
        SLOW_LINK(Scope.ZONE, 10, 2000),
        SLOW_DISK(Scope.NODE, 10, 2000),
        SLOW_CPU(Scope.NODE, 2000, 2000),
        DISK_STALL(Scope.NO_NODE, 80, 80),
        BACKGROUND_PAUSES(Scope.NO_NODE, 5000, 5000);

        final Scope scope;
        private final long minMillis;
        private final long maxMillis;

        Kind(Scope scope, long minMillis, long maxMillis) {
            this.scope = scope;
            this.minMillis = minMillis;
            this.maxMillis = maxMillis;
        }

        public String getName() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }

        public boolean needsLab() {
            return scope == Scope.ZONE;
        }

        public boolean needsDiskAgent() {
            return this == SLOW_DISK || this == DISK_STALL;
        }

        public boolean resizesCluster() {
            return this == RESIZE || this == RESIZE_PAUSE || this == RESIZE_KILL;
        }

        boolean stopsNode() {
            return this == KILL || this == RESTART || this == WIPE || this == RESIZE_KILL;
        }
    }

    public static BenchmarkFault parseFault(String text) {
        String[] parts = text.split("=", 2);
        Kind kind = Arrays.stream(Kind.values())
                .filter(candidate -> candidate.getName().equals(parts[0]))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("fault '%s' is not one of %s"
                        .formatted(
                                parts[0],
                                Arrays.stream(Kind.values()).map(Kind::getName).toList())));
        if (parts.length == 1) {
            return new BenchmarkFault(text, kind, Duration.ofMillis(kind.minMillis), Duration.ofMillis(kind.maxMillis));
        }
        Duration duration = Durations.parseDuration(parts[1]);
        if (duration.toMillis() < 1) {
            throw new IllegalArgumentException("the duration of fault '%s' is below 1ms".formatted(text));
        }
        return new BenchmarkFault(text, kind, duration, duration);
    }

    /** Returns {@code count} durations in a geometric series over the range, shuffled so that any prefix is a fair sample. */
    List<Duration> listDurations(int count, SplittableRandom random) {
        double ratio = (double) maxDuration.toNanos() / (double) minDuration.toNanos();
        List<Duration> durations = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            durations.add(Duration.ofNanos(Math.round(
                    (double) minDuration.toNanos() * Math.pow(ratio, (double) index / Math.max(1, count - 1)))));
        }
        Collections.shuffle(durations, random);
        return durations;
    }

    /** Injects the fault and ends it, except that a node which it stops stays down. */
    Injection injectFault(FaultTarget node, Duration duration, double pauseShare, FormerData formerData)
            throws IOException {
        FaultTarget target = node.withHoldTime(duration);
        return switch (kind) {
            case NONE, RESIZE -> Injection.createHit("no fault " + target.holdFault());
            case KILL, RESIZE_KILL -> {
                target.supervisor().killNode(target.getNodeId());
                yield Injection.createHit("down " + target.holdFault());
            }
            case RESTART -> {
                target.supervisor().stopNode(target.getNodeId());
                yield Injection.createHit("down " + target.holdFault());
            }
            case WIPE -> {
                target.supervisor().stopNode(target.getNodeId());
                target.getCluster().deleteMarker(target.getNodeId());
                formerData.addNode(target.node());
                yield Injection.createHit("emptied, down " + target.holdFault());
            }
            case PAUSE, RESIZE_PAUSE -> ProcessFaults.pauseNode(target);
            case ZONE_CUT -> NetworkFaults.cutZoneWithClients(target);
            case ZONE_CUT_NODES_ONLY -> NetworkFaults.cutZoneWithoutClients(target);
            case ONE_WAY_CUT ->
                NetworkFaults.cutOneWay(
                        target,
                        LabTopology.getOtherZones(target.node().zone()),
                        target.random().nextBoolean(),
                        CutScope.NODES);
            case SLOW_LINK -> NetworkFaults.delayReplication(target.withHoldTime(SLOWDOWN_TIME), duration);
            case SLOW_DISK -> DiskFaults.delayDisks(target, List.of(target.getNodeId()), duration, SLOWDOWN_TIME);
            case SLOW_CPU ->
                ProcessFaults.throttleNode(
                        target, THROTTLE_PAUSE, THROTTLE_RUN, duration.dividedBy(THROTTLE_PAUSE.plus(THROTTLE_RUN)));
            case DISK_STALL ->
                DiskFaults.delayDisks(
                        target,
                        target.getCluster().getNodes().stream()
                                .map(LocalNode::id)
                                .toList(),
                        duration,
                        duration);
            case BACKGROUND_PAUSES -> ProcessFaults.pauseAllNodesRandomly(target, duration, pauseShare);
        };
    }
}
