package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.faults.FaultReport.Fault;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.report.LoadInterval;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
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
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault at a time under load, requires full recovery and even ownership after each, and checks the history. The faults come in
 * rounds, each a seeded permutation of the selected kinds. The {@link DataLossFaults} follow once, after the audit.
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
        Supplier<LoadRun> loadStarter = () ->
                LoadRun.start(workload, cluster.createLoadOptions(loadProgress).withSenderCpus(senderCpus));
        try (ClusterProbe probe = new ClusterProbe(supervisor)) {
            return new FaultSuite(supervisor, probe, workload, kinds, progress).runFaultsAndAudit(loadStarter);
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

    private FaultReport runFaultsAndAudit(Supplier<LoadRun> loadStarter) throws InterruptedException, IOException {
        LoadReport load = null;
        try {
            long startNanos;
            try (LoadRun run = loadStarter.get()) {
                run.awaitMeasurementStart();
                startNanos = System.nanoTime();
                injectFaults(run, startNanos);
                load = run.awaitReport();
            }
            probe.waitUntilRecovered();
            probe.waitUntilOwnershipIsEven();
            injectDataLosses(loadStarter, startNanos);
            return createReport(null, load);
        } catch (IllegalStateException failure) {
            return createReport(String.valueOf(failure.getMessage()), load);
        }
    }

    private void injectFaults(LoadRun run, long startNanos) throws IOException {
        List<FaultKind> losslessKinds =
                kinds.stream().filter(kind -> !kind.losesWrites()).toList();
        SplittableRandom random = new SplittableRandom(workload.seed());
        List<FaultKind> round = new ArrayList<>();
        probe.waitUntilRecovered();
        progress.println(FaultReport.TABLE_HEADER);
        while (!losslessKinds.isEmpty()
                && System.nanoTime() - startNanos < workload.duration().toNanos()) {
            if (round.isEmpty()) {
                round.addAll(losslessKinds);
                Collections.shuffle(round, random);
            }
            FaultTarget target = chooseTarget(random);
            faults.add(runFault(round.removeFirst(), target, run, getSecondsSince(startNanos)));
            progress.println(faults.getLast().formatRow());
        }
    }

    private void injectDataLosses(Supplier<LoadRun> loadStarter, long startNanos)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(workload.seed());
        for (FaultKind kind : kinds.stream().filter(FaultKind::losesWrites).toList()) {
            FaultTarget target = chooseTarget(random);
            double startSecond = getSecondsSince(startNanos);
            int ownedPartitionCount =
                    probe.getOwnedPartitions(target.getNodeId()).size();
            Injection injection = DataLossFaults.runFault(kind, target, loadStarter);
            // The wait for the operator is deliberate, so neither it nor its effect on the traffic is reported.
            faults.add(new Fault(
                    startSecond,
                    kind.getName(),
                    target.getNodeId(),
                    ownedPartitionCount,
                    injection.description(),
                    injection.isMissed(),
                    0,
                    0,
                    new LoadInterval(0, 0, 0)));
            progress.println(faults.getLast().formatRow());
        }
    }

    private FaultTarget chooseTarget(SplittableRandom random) {
        List<LocalNode> nodes = supervisor.getCluster().getNodes();
        return new FaultTarget(supervisor, probe, nodes.get(random.nextInt(nodes.size())), random.split());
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
