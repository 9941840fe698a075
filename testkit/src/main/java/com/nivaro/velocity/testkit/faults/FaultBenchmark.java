package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.client.ClusterStatus;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.faults.FaultBenchmarkReport.Fault;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.os.Polling;
import com.nivaro.velocity.testkit.report.DueCounts;
import com.nivaro.velocity.testkit.report.LoadInterval;
import com.nivaro.velocity.testkit.report.ZoneMetrics;
import com.nivaro.velocity.testkit.workload.Workload;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats faults during a load run and measures each. The kinds take turns, and so do the nodes. A fault starts as soon as
 * every replica is current, ownership is even and latency has recovered. Unlike the {@link FaultSuite}, it sets no limits.
 */
public final class FaultBenchmark {
    /** Is measured before each fault, because the fault also delays the requests that are in flight when it begins. */
    private static final Duration LEAD_TIME = Duration.ofMillis(100);

    private static final Duration SETTLING_TIME = Duration.ofMillis(500);
    /** A cluster that is late even without a fault still gets its next fault after this many settling times. */
    private static final int MAX_SETTLING_COUNT = 10;

    /** A partition moves in each zone, each time possibly from its owner, and then goes to its preferred owner. */
    private static final int MAX_ELECTIONS_PER_RESIZE = 4;

    /**
     * What to inject.
     *
     * @param count of each fault
     * @param pauseShare of each node's time, for {@code background-pauses}
     */
    public record Plan(List<BenchmarkFault> faults, int count, double pauseShare) {
        public Plan {
            if (count < 1 || !(pauseShare > 0 && pauseShare < 1)) {
                throw new IllegalArgumentException("fault-count=%s must be positive, and pause-share=%s between 0 and 1"
                        .formatted(count, pauseShare));
            }
        }
    }

    /** The traffic has ended during a fault, which therefore does not count. */
    private static final class TrafficEndedException extends Exception {
        private static final long serialVersionUID = 1;
    }

    private final NodeSupervisor supervisor;
    private final LoadRun run;
    private final Workload workload;
    private final Plan plan;
    private final PrintStream progress;
    private final List<Supplier<Fault>> results = new ArrayList<>();
    private final FormerData formerData = new FormerData();
    private @Nullable String failure;

    public FaultBenchmark(LocalCluster cluster, LoadRun run, Workload workload, Plan plan, PrintStream progress) {
        supervisor = new NodeSupervisor(cluster);
        this.run = run;
        this.workload = workload;
        this.plan = plan;
        this.progress = progress;
    }

    /** Returns after the last fault, at the end of the workload's duration, or when the cluster has failed to recover. */
    public void injectFaults(Runnable beforeFault) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(workload.seed());
        List<List<Duration>> durations = plan.faults().stream()
                .map(fault -> fault.listDurations(plan.count(), random))
                .toList();
        try (ClusterProbe probe = new ClusterProbe(supervisor)) {
            waitUntilSettled(probe);
            progress.println(FaultBenchmarkReport.FAULT_HEADER);
            for (int round = 0; round < plan.count(); round++) {
                for (int index = 0; index < durations.size(); index++) {
                    List<LocalNode> nodes = supervisor.getCluster().getNodes();
                    FaultTarget target = new FaultTarget(
                            supervisor, probe, nodes.get((round + index) % nodes.size()), random.split());
                    beforeFault.run();
                    BenchmarkFault fault = plan.faults().get(index);
                    Duration duration = durations.get(index).get(round);
                    if (fault.kind().resizesCluster()) {
                        resizeCluster(fault, duration, target);
                    } else {
                        runFault(fault, duration, target);
                    }
                }
            }
            supervisor.requireNoDivergence();
        } catch (TrafficEndedException _) {
            progress.println("The duration has ended before the last fault");
        } catch (IllegalStateException | VelocityException exception) {
            failure = String.valueOf(exception.getMessage());
        } finally {
            supervisor.startAllNodes();
        }
    }

    /** Call it after the end of the traffic, since a request counts once it has ended. */
    public FaultBenchmarkReport createReport() {
        return FaultBenchmarkReport.summarizeFaults(
                plan.count(), failure, results.stream().map(Supplier::get).toList());
    }

    private void runFault(BenchmarkFault fault, Duration duration, FaultTarget target)
            throws IOException, InterruptedException, TrafficEndedException {
        ClusterStatus before = target.probe().getStatus();
        Set<Integer> affectedPartitions = findAffectedPartitions(fault.kind().scope, target, before);
        Period period = new Period(target, before, affectedPartitions, awaitTick());
        run.finishInterval();
        Polling.sleep(LEAD_TIME);
        Injection injection = fault.injectFault(target, duration, plan.pauseShare(), formerData);
        if (injection.isMissed()) {
            throw new IllegalStateException(fault.name() + " " + injection.description());
        }
        if (fault.kind().stopsNode()) {
            target.probe().waitUntilServingWithoutZone(target.node().zone());
            period = period.finishPeriod(fault.name(), injection.description(), waitUntilLatencyRecovers(), 1);
            supervisor.startNode(target.getNodeId());
            period.finishPeriod(fault.name() + " return", "started", waitUntilSettled(target.probe()), 1);
            deleteFormerData(target.probe());
        } else {
            period.finishPeriod(fault.name(), injection.description(), waitUntilSettled(target.probe()), 2);
        }
    }

    /** Drains and removes the last node of each zone, and then adds new nodes, which get the same CPUs. */
    private void resizeCluster(BenchmarkFault fault, Duration duration, FaultTarget anyTarget)
            throws IOException, InterruptedException, TrafficEndedException {
        List<String> zones = supervisor.getCluster().getZones();
        List<LocalNode> nodes = supervisor.getCluster().getNodes();
        int keptCount = nodes.size() - zones.size();
        FaultTarget target = anyTarget.withNode(nodes.get(nodes.indexOf(anyTarget.node()) % keptCount));
        List<Integer> drainedNodeIds = nodes.subList(keptCount, nodes.size()).stream()
                .map(LocalNode::id)
                .toList();
        changeNodes(fault, duration, target, "shrink", () -> new NodeChange(target, List.of(), drainedNodeIds));
        changeNodes(fault, duration, target, "grow", () -> new NodeChange(target, zones, List.of()));
    }

    /** A pause or a kill during the moves is a row of its own, so that the row {@code step} shows the rest. */
    private void changeNodes(
            BenchmarkFault fault, Duration duration, FaultTarget target, String step, Supplier<NodeChange> starter)
            throws IOException, InterruptedException, TrafficEndedException {
        String name = fault.name() + " " + step;
        ClusterStatus before = target.probe().getStatus();
        Set<Integer> partitions = before.partitions().stream()
                .map(ClusterStatus.Partition::partition)
                .collect(Collectors.toSet());
        Period period = new Period(target, before, partitions, awaitTick());
        run.finishInterval();
        try (NodeChange change = starter.get()) {
            if (fault.kind() != BenchmarkFault.Kind.RESIZE) {
                change.waitUntilStarted(supervisor);
                period = period.finishPeriod(name, "before the fault", 0, MAX_ELECTIONS_PER_RESIZE);
                Polling.sleep(LEAD_TIME);
                String description = fault.injectFault(target, duration, plan.pauseShare(), formerData)
                                .description()
                        + (change.isRunning() ? "" : ", after the last move");
                period = period.finishPeriod(fault.name(), description, waitUntilLatencyRecovers(), 2);
                supervisor.startNode(target.getNodeId());
            }
            String description = change.finishOperation(formerData::addNode);
            period.finishPeriod(name, description, waitUntilSettled(target.probe()), MAX_ELECTIONS_PER_RESIZE);
        }
        deleteFormerData(target.probe());
    }

    private void deleteFormerData(ClusterProbe probe) {
        if (formerData.tryDeleteAll()) {
            waitUntilSettled(probe);
        }
    }

    private static Set<Integer> findAffectedPartitions(
            BenchmarkFault.Scope scope, FaultTarget target, ClusterStatus status) {
        Set<Integer> nodeIds = status.nodes().stream()
                .filter(node -> switch (scope) {
                    case NO_NODE -> false;
                    case NODE -> node.id() == target.getNodeId();
                    case ZONE -> node.zone().equals(target.node().zone());
                })
                .map(ClusterStatus.Node::id)
                .collect(Collectors.toSet());
        return status.partitions().stream()
                .filter(partition -> nodeIds.contains(partition.ownerNodeId()))
                .map(ClusterStatus.Partition::partition)
                .collect(Collectors.toSet());
    }

    /** Returns the longest gap since the previous interval of the run, in milliseconds. */
    private double waitUntilSettled(ClusterProbe probe) {
        double gapMs = 0;
        for (int count = 0; count < MAX_SETTLING_COUNT; count++) {
            probe.waitUntilRecovered();
            probe.waitUntilOwnershipIsEven();
            long epochSum = sumEpochs(probe.getStatus());
            gapMs = Math.max(gapMs, waitUntilLatencyRecovers());
            if (sumEpochs(probe.getStatus()) == epochSum) {
                break;
            }
        }
        return gapMs;
    }

    /** Returns the longest gap since the previous interval of the run, in milliseconds. */
    private double waitUntilLatencyRecovers() {
        boolean areNodesPinned = supervisor.getCluster().getState().plan().cpusPerNode() > 0;
        double gapMs = run.finishInterval().longestGapMs();
        for (int count = 0; count < MAX_SETTLING_COUNT; count++) {
            supervisor.superviseFor(SETTLING_TIME);
            LoadInterval interval = run.finishInterval();
            gapMs = Math.max(gapMs, interval.longestGapMs());
            if (interval.errorCount() == 0 && !ServiceLimits.isDegraded(interval, areNodesPinned)) {
                break;
            }
        }
        return gapMs;
    }

    private static long sumEpochs(ClusterStatus status) {
        return status.partitions().stream()
                .mapToLong(ClusterStatus.Partition::epoch)
                .sum();
    }

    private int awaitTick() throws InterruptedException, TrafficEndedException {
        int tick = run.awaitNextTick();
        if (tick * ZoneMetrics.TICK_NANOS >= workload.duration().toNanos()) {
            throw new TrafficEndedException();
        }
        return tick;
    }

    /** The time of one row: a fault with its recovery, or the return of a node. */
    private final class Period {
        private final FaultTarget target;
        private final ClusterStatus before;
        private final Set<Integer> affectedPartitions;
        private final int startTick;

        Period(FaultTarget target, ClusterStatus before, Set<Integer> affectedPartitions, int startTick) {
            this.target = target;
            this.before = before;
            this.affectedPartitions = affectedPartitions;
            this.startTick = startTick;
        }

        /** Returns the period that follows. Each affected partition may need {@code neededElectionCount} elections. */
        Period finishPeriod(String name, String description, double earlierGapMs, int neededElectionCount)
                throws InterruptedException, TrafficEndedException {
            ClusterStatus after = target.probe().getStatus();
            int endTick = awaitTick();
            double gapMs = Math.max(earlierGapMs, run.finishInterval().longestGapMs());
            long needlessCount = countNeedlessElections(
                    before, after, partition -> affectedPartitions.contains(partition) ? neededElectionCount : 0);
            Supplier<Fault> result = () -> new Fault(
                    name,
                    target.getNodeId(),
                    description,
                    (double) startTick / ZoneMetrics.TICKS_PER_SECOND,
                    (double) (endTick - startTick) / ZoneMetrics.TICKS_PER_SECOND,
                    gapMs,
                    DueCounts.countRequests(run.getMetrics(), startTick, endTick),
                    DueCounts.findWorstSecondLateShare(run.getMetrics(), startTick, endTick),
                    sumEpochs(after) - sumEpochs(before),
                    needlessCount);
            results.add(result);
            progress.println(result.get().formatRow());
            return new Period(target, after, affectedPartitions, endTick);
        }
    }

    /** Returns the increases of the partitions' epochs beyond {@code neededCountByPartition}. */
    static long countNeedlessElections(
            ClusterStatus before, ClusterStatus after, IntUnaryOperator neededCountByPartition) {
        return IntStream.range(0, after.partitions().size())
                .mapToLong(index -> Math.max(
                        0,
                        after.partitions().get(index).epoch()
                                - before.partitions().get(index).epoch()
                                - neededCountByPartition.applyAsInt(
                                        after.partitions().get(index).partition())))
                .sum();
    }
}
