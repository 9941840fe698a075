package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.faults.FaultReport.Fault;
import com.nivaro.velocity.testkit.load.LoadReport;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.load.Workload;
import com.nivaro.velocity.testkit.os.CpuSet;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault at a time under load, requires full recovery and even ownership after each, and checks the history. The faults come in
 * rounds, each a seeded permutation of the selected kinds.
 */
public final class FaultSuite {
    /** Lets delayed requests complete, so that they count for the fault that delayed them. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(1);

    /** About a minute of log, at one authorization per second. */
    private static final long WAL_BYTES_PER_RATE = 10_000;

    private static final long MIN_WAL_BYTES = 128L << 20;

    private final NodeSupervisor supervisor;
    private final ClusterProbe probe;
    private final Workload workload;
    private final List<FaultKind> kinds;
    private final PrintStream progress;
    private final List<Fault> faults = new ArrayList<>();

    private FaultSuite(
            NodeSupervisor supervisor,
            ClusterProbe probe,
            Workload workload,
            List<FaultKind> kinds,
            PrintStream progress) {
        this.supervisor = supervisor;
        this.probe = probe;
        this.workload = workload;
        this.kinds = kinds;
        this.progress = progress;
    }

    /** Returns the nodes' settings. A short log bounds disk use, and makes lagging nodes copy checkpoints. */
    public static Map<String, String> createNodeSettings(Workload workload) {
        long walBytes = Math.max(MIN_WAL_BYTES, Math.round(workload.rate()) * WAL_BYTES_PER_RATE);
        return Map.of("wal_size_limit", (walBytes >> 20) + "MiB");
    }

    /**
     * Runs the suite on a new cluster that serves. The workload's seed also selects the faults.
     *
     * @param requestedKinds empty for all that the cluster's network allows
     * @param progress receives one line per fault
     */
    public static FaultReport runSuite(
            LocalCluster cluster,
            Workload workload,
            List<FaultKind> requestedKinds,
            CpuSet senderCpus,
            PrintStream progress)
            throws InterruptedException, IOException {
        List<FaultKind> kinds = selectKinds(requestedKinds, cluster.getState().lab() != null);
        NodeSupervisor supervisor = new NodeSupervisor(cluster);
        PrintStream loadProgress = new PrintStream(OutputStream.nullOutputStream());
        try (ClusterProbe probe = new ClusterProbe(supervisor);
                LoadRun run = LoadRun.start(
                        workload, cluster.createLoadOptions(loadProgress).withSenderCpus(senderCpus))) {
            return new FaultSuite(supervisor, probe, workload, kinds, progress).runFaultsAndAudit(run);
        }
    }

    private static List<FaultKind> selectKinds(List<FaultKind> requestedKinds, boolean hasLab) {
        for (FaultKind kind : requestedKinds) {
            if (kind.needsLab() && !hasLab) {
                throw new IllegalArgumentException("fault '%s' needs the zone lab".formatted(kind.getName()));
            }
        }
        return requestedKinds.isEmpty()
                ? Stream.of(FaultKind.values())
                        .filter(kind -> hasLab || !kind.needsLab())
                        .toList()
                : requestedKinds;
    }

    private FaultReport runFaultsAndAudit(LoadRun run) throws InterruptedException, IOException {
        run.awaitMeasurementStart();
        LoadReport load = null;
        try {
            injectFaults(run);
            load = run.awaitReport();
            probe.waitUntilRecovered();
            probe.waitUntilOwnershipIsEven();
            return createReport(null, load);
        } catch (IllegalStateException failure) {
            return createReport(String.valueOf(failure.getMessage()), load);
        }
    }

    private void injectFaults(LoadRun run) throws IOException {
        long startNanos = System.nanoTime();
        SplittableRandom random = new SplittableRandom(workload.seed());
        List<FaultKind> round = new ArrayList<>();
        probe.waitUntilRecovered();
        progress.println(FaultReport.TABLE_HEADER);
        while (System.nanoTime() - startNanos < workload.duration().toNanos()) {
            if (round.isEmpty()) {
                round.addAll(kinds);
                Collections.shuffle(round, random);
            }
            List<LocalNode> nodes = supervisor.getCluster().getNodes();
            LocalNode node = nodes.get(random.nextInt(nodes.size()));
            FaultTarget target = new FaultTarget(supervisor, probe, node, random.split());
            faults.add(runFault(round.removeFirst(), target, run, getSecondsSince(startNanos)));
            progress.println(faults.getLast().formatRow());
        }
    }

    private Fault runFault(FaultKind kind, FaultTarget target, LoadRun run, double startSecond) throws IOException {
        run.finishInterval();
        int ownedPartitionCount = probe.getOwnedPartitions(target.getNodeId()).size();
        String description = "in progress";
        try {
            Injection injection = kind.injectFault(target);
            description = injection.description();
            long endNanos = System.nanoTime();
            probe.waitUntilRecovered();
            double recoverySeconds = getSecondsSince(endNanos);
            probe.waitUntilOwnershipIsRestored(Duration.ofNanos(System.nanoTime() - endNanos));
            double evenOwnershipSeconds = getSecondsSince(endNanos);
            supervisor.superviseFor(SETTLING_TIME);
            long settledNanos = System.nanoTime();
            probe.waitUntilRecovered();
            probe.waitUntilOwnershipIsRestored(Duration.ofNanos(System.nanoTime() - settledNanos));
            return new Fault(
                    startSecond,
                    kind.getName(),
                    target.getNodeId(),
                    ownedPartitionCount,
                    description,
                    injection.isMissed(),
                    recoverySeconds,
                    evenOwnershipSeconds,
                    run.finishInterval());
        } catch (IllegalStateException failure) {
            throw new IllegalStateException(
                    "%s on node %d at %.1f s (%s): %s"
                            .formatted(
                                    kind.getName(), target.getNodeId(), startSecond, description, failure.getMessage()),
                    failure);
        }
    }

    private FaultReport createReport(@Nullable String failure, @Nullable LoadReport load) {
        Map<String, Long> countByFault = new LinkedHashMap<>();
        kinds.forEach(kind -> countByFault.put(kind.getName(), 0L));
        faults.stream()
                .filter(fault -> !fault.missed())
                .forEach(fault -> countByFault.merge(fault.name(), 1L, Long::sum));
        return new FaultReport(
                failure == null && load != null && load.violationCount() == 0,
                workload.seed(),
                failure,
                countByFault,
                supervisor.getTransferCount(),
                supervisor.getDamageHaltCount(),
                probe.getPeakDiskBytes(),
                List.copyOf(faults),
                load);
    }

    private static double getSecondsSince(long startNanos) {
        return Math.round((System.nanoTime() - startNanos) / 1e6) / 1e3;
    }
}
