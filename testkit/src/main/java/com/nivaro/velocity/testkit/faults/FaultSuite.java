package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.faults.FaultReport.Fault;
import com.nivaro.velocity.testkit.faults.FaultReport.OperationResult;
import com.nivaro.velocity.testkit.faults.OperationKind.Group;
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
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault at a time under load, together with an operator's changes. It requires full recovery and even ownership
 * after each fault, and checks the history. The faults come in rounds, each a seeded permutation of the selected kinds. The
 * {@link DataLossFaults} follow once, after the audit.
 */
public final class FaultSuite {
    public static final int UNLIMITED_ROUND_COUNT = Integer.MAX_VALUE;

    /** Lets delayed requests complete, so that they count for the fault that delayed them. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(1);

    /** About a minute of log, at one authorization per second. */
    private static final long WAL_BYTES_PER_RATE = 10_000;

    private static final long MIN_WAL_BYTES = 128L << 20;

    /** Limits the injections of a fault that misses its precondition. A fault that fails is never repeated. */
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final NodeSupervisor supervisor;
    private final ClusterProbe probe;
    private final Workload workload;
    private final List<FaultKind> kinds;
    private final List<OperationKind> operationKinds;
    private final int roundCount;
    private final Operator operator;
    private final PrintStream progress;
    private final List<Fault> faults = new ArrayList<>();

    private FaultSuite(
            NodeSupervisor supervisor,
            ClusterProbe probe,
            Workload workload,
            List<FaultKind> kinds,
            List<OperationKind> operationKinds,
            int roundCount,
            PrintStream progress) {
        this.supervisor = supervisor;
        this.probe = probe;
        this.workload = workload;
        this.kinds = kinds;
        this.operationKinds = operationKinds;
        this.roundCount = roundCount;
        this.progress = progress;
        operator = new Operator(
                operationKinds,
                probe.getSchemaTexts().getLast(),
                supervisor.getCluster().getNodes().size(),
                workload.rate());
    }

    /**
     * Returns the nodes' settings. A short log bounds disk use, and makes lagging nodes copy checkpoints. The scrub finds the
     * damage that no request reads.
     */
    public static Map<String, String> createNodeSettings(Workload workload) {
        long walBytes = Math.max(MIN_WAL_BYTES, Math.round(workload.rate()) * WAL_BYTES_PER_RATE);
        return Map.of(
                "wal_size_limit", (walBytes >> 20) + "MiB", DiskFaults.SCRUB_INTERVAL_KEY, DiskFaults.SCRUB_INTERVAL);
    }

    /**
     * Runs the suite on a new cluster that serves. The workload's seed also selects the faults.
     *
     * @param requestedKinds empty for all that the cluster's network allows; otherwise each must hit at least once
     * @param roundCount ends the traffic after this many rounds, if the workload's duration has not ended it
     * @param progress receives one line per fault
     */
    public static FaultReport runSuite(
            LocalCluster cluster,
            Workload workload,
            List<FaultKind> requestedKinds,
            List<OperationKind> operationKinds,
            int roundCount,
            CpuSet senderCpus,
            PrintStream progress)
            throws InterruptedException, IOException {
        List<FaultKind> kinds = selectKinds(requestedKinds, cluster.getState().lab() != null);
        NodeSupervisor supervisor = new NodeSupervisor(cluster);
        PrintStream loadProgress = new PrintStream(OutputStream.nullOutputStream());
        Supplier<LoadRun> loadStarter = () ->
                LoadRun.start(workload, cluster.createLoadOptions(loadProgress).withSenderCpus(senderCpus));
        try (ClusterProbe probe = new ClusterProbe(supervisor)) {
            return new FaultSuite(supervisor, probe, workload, kinds, operationKinds, roundCount, progress)
                    .runFaultsAndAudit(loadStarter, requestedKinds);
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

    private FaultReport runFaultsAndAudit(Supplier<LoadRun> loadStarter, List<FaultKind> requiredKinds)
            throws InterruptedException, IOException {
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
            supervisor.requireNoDivergence();
            requiredKinds.forEach(this::requireHit);
            return createReport(null, load);
        } catch (IllegalStateException | VelocityException failure) {
            return createReport(String.valueOf(failure.getMessage()), load);
        }
    }

    private void injectFaults(LoadRun run, long startNanos) throws IOException, InterruptedException {
        List<FaultKind> losslessKinds = listLosslessKinds();
        SplittableRandom random = new SplittableRandom(workload.seed());
        List<FaultKind> round = new ArrayList<>();
        long remainingFaultCount = (long) roundCount * losslessKinds.size();
        probe.waitUntilRecovered();
        progress.println(FaultReport.TABLE_HEADER);
        for (; remainingFaultCount > 0 && hasTimeLeft(startNanos); remainingFaultCount--) {
            if (round.isEmpty()) {
                round.addAll(losslessKinds);
                Collections.shuffle(round, random);
            }
            runFaultUntilHit(round.removeFirst(), random.split(), run, startNanos);
        }
        if (remainingFaultCount == 0 && roundCount != UNLIMITED_ROUND_COUNT) {
            run.stopTraffic();
        }
    }

    private boolean hasTimeLeft(long startNanos) {
        return System.nanoTime() - startNanos < workload.duration().toNanos();
    }

    private void runFaultUntilHit(FaultKind kind, SplittableRandom random, LoadRun run, long startNanos)
            throws IOException, InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            addFault(runFault(kind, random, run, getSecondsSince(startNanos)));
            if (!faults.getLast().missed() || !hasTimeLeft(startNanos)) {
                return;
            }
        }
        throw new IllegalStateException("%s failed to hit %s times in a row, last with '%s'"
                .formatted(kind.getName(), MAX_ATTEMPT_COUNT, faults.getLast().description()));
    }

    private void requireHit(FaultKind kind) {
        if (faults.stream().noneMatch(fault -> fault.name().equals(kind.getName()) && !fault.missed())) {
            throw new IllegalStateException(
                    "the requested fault %s missed, or did not start within the duration".formatted(kind.getName()));
        }
    }

    /** Each loss has load runs of its own, because a history cannot span it. The second has one more fault. */
    private void injectDataLosses(Supplier<LoadRun> loadStarter, long startNanos)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(workload.seed());
        List<FaultKind> losslessKinds = listLosslessKinds();
        for (FaultKind kind : kinds.stream().filter(FaultKind::losesWrites).toList()) {
            try (LoadRun run = loadStarter.get()) {
                run.awaitMeasurementStart();
                addFault(runDataLoss(kind, chooseTarget(random), run, getSecondsSince(startNanos)));
            }
            if (faults.getLast().missed()) {
                continue;
            }
            try (LoadRun run = loadStarter.get()) {
                supervisor.superviseFor(DataLossFaults.TRAFFIC_TIME);
                if (!losslessKinds.isEmpty()) {
                    FaultKind nextKind = losslessKinds.get(random.nextInt(losslessKinds.size()));
                    addFault(runFault(nextKind, random.split(), run, getSecondsSince(startNanos)));
                }
                DataLossRun.finishLoad(run, "the traffic after " + kind.getName());
            }
        }
    }

    private Fault runDataLoss(FaultKind kind, FaultTarget target, LoadRun run, double startSecond)
            throws IOException, InterruptedException {
        int ownedPartitionCount = probe.getOwnedPartitions(target.getNodeId()).size();
        try {
            Injection injection = new DataLossRun(target, run).runFault(kind);
            // The wait for the operator is deliberate, so neither it nor its effect on the traffic is reported.
            return new Fault(
                    startSecond,
                    kind.getName(),
                    target.getNodeId(),
                    ownedPartitionCount,
                    injection.description(),
                    injection.isMissed(),
                    0,
                    0,
                    new LoadInterval(0, 0, 0, 0, 0),
                    List.of());
        } catch (IllegalStateException | VelocityException failure) {
            throw createFailure(kind, target, startSecond, "in progress", failure);
        }
    }

    private List<FaultKind> listLosslessKinds() {
        return kinds.stream().filter(kind -> !kind.losesWrites()).toList();
    }

    private void addFault(Fault fault) {
        faults.add(fault);
        progress.println(fault.formatRow());
    }

    private FaultTarget chooseTarget(SplittableRandom random) {
        List<LocalNode> nodes = supervisor.getCluster().getNodes();
        return new FaultTarget(supervisor, probe, nodes.get(random.nextInt(nodes.size())), random.split());
    }

    private Fault runFault(FaultKind kind, SplittableRandom random, LoadRun run, double startSecond)
            throws IOException, InterruptedException {
        run.finishInterval();
        Set<Group> groups = kind.changesNodes() ? EnumSet.of(Group.SCHEMA, Group.BACKUP) : EnumSet.allOf(Group.class);
        try (RunningOperations operations = operator.startOperations(chooseTarget(random), run, groups)) {
            return runFault(kind, chooseTarget(random), operations, run, startSecond);
        }
    }

    private Fault runFault(
            FaultKind kind, FaultTarget target, RunningOperations operations, LoadRun run, double startSecond)
            throws IOException, InterruptedException {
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
            List<OperationResult> results = operations.finishOperations();
            supervisor.superviseFor(SETTLING_TIME);
            long settledNanos = System.nanoTime();
            probe.waitUntilRecovered();
            probe.waitUntilOwnershipIsRestored(Duration.ofNanos(System.nanoTime() - settledNanos));
            LoadInterval effect = run.finishInterval();
            checkEffect(kind, effect, run);
            return new Fault(
                    startSecond,
                    kind.getName(),
                    target.getNodeId(),
                    ownedPartitionCount,
                    description,
                    injection.isMissed(),
                    recoverySeconds,
                    evenOwnershipSeconds,
                    effect,
                    results);
        } catch (IllegalStateException | VelocityException failure) {
            throw createFailure(
                    kind, target, startSecond, "%s, with %s".formatted(description, operations.getNames()), failure);
        }
    }

    private void checkEffect(FaultKind kind, LoadInterval effect, LoadRun run) {
        boolean areNodesPinned = supervisor.getCluster().getState().plan().cpusPerNode() > 0;
        ServiceLimits.checkGap(kind, effect, areNodesPinned);
        Supplier<LoadInterval> nextInterval = () -> {
            supervisor.superviseFor(SETTLING_TIME);
            return run.finishInterval();
        };
        ServiceLimits.waitUntilErrorsEnd(effect, nextInterval, probe.getRecoveryTimeout());
        ServiceLimits.waitUntilLatencyRecovers(effect, nextInterval, probe.getRecoveryTimeout(), areNodesPinned);
    }

    private static IllegalStateException createFailure(
            FaultKind kind, FaultTarget target, double startSecond, String description, RuntimeException cause) {
        return new IllegalStateException(
                "%s on node %s at %s s (%s): %s"
                        .formatted(kind.getName(), target.getNodeId(), startSecond, description, cause.getMessage()),
                cause);
    }

    private FaultReport createReport(@Nullable String failure, @Nullable LoadReport load) {
        Map<String, Long> countByFault = new LinkedHashMap<>();
        kinds.forEach(kind -> countByFault.put(kind.getName(), 0L));
        faults.stream()
                .filter(fault -> !fault.missed())
                .forEach(fault -> countByFault.merge(fault.name(), 1L, Long::sum));
        Map<String, Long> countByOperation = new LinkedHashMap<>();
        operationKinds.forEach(kind -> countByOperation.put(kind.getName(), 0L));
        faults.stream()
                .flatMap(fault -> fault.operations().stream())
                .filter(OperationResult::overlapped)
                .forEach(operation -> countByOperation.merge(operation.name(), 1L, Long::sum));
        return new FaultReport(
                failure == null && load != null && load.violationCount() == 0,
                workload.seed(),
                failure,
                countByFault,
                countByOperation,
                supervisor.getTransferCount(),
                probe.getPeakDiskBytes(),
                List.copyOf(faults),
                load);
    }

    private static double getSecondsSince(long startNanos) {
        return Math.round((System.nanoTime() - startNanos) / 1e6) / 1e3;
    }
}
