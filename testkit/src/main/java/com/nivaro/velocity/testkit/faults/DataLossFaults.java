package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.os.Directories;
import com.nivaro.velocity.testkit.report.LoadReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Disk faults that destroy acknowledged writes. The partitions must wait until the operator accepts the loss, and must
 * be exact for new traffic afterwards. Each has load runs of its own, because a history cannot span the loss.
 */
final class DataLossFaults {
    private static final Duration TRAFFIC_TIME = Duration.ofSeconds(4);

    private DataLossFaults() {}

    /** Injects {@code kind} and ends it as an operator would. Throws {@link IllegalStateException} on a failure. */
    static Injection runFault(FaultKind kind, FaultTarget target, Supplier<LoadRun> loadStarter)
            throws IOException, InterruptedException {
        Injection injection;
        try (LoadRun run = loadStarter.get()) {
            injection = kind.injectFault(target);
            if (injection.isMissed()) {
                return injection;
            }
            if (!target.probe().waitUntilOperatorIsNeeded()) {
                throw new IllegalStateException("the cluster has resumed without accepted data loss, with %s violations"
                        .formatted(finishLoad(target, run).violationCount()));
            }
        }
        target.probe().acceptDataLossUntilRecovered();
        try (LoadRun run = loadStarter.get()) {
            LoadReport report = finishLoad(target, run);
            if (report.violationCount() > 0) {
                throw new IllegalStateException(
                        "traffic after accepted data loss has violations:\n" + report.toTable());
            }
        }
        return injection;
    }

    static Injection restoreOldBesideEmptyDisk(FaultTarget target) throws IOException {
        List<Integer> peerIds = target.probe().listPeerIds(target.getNodeId());
        int emptyId = peerIds.getFirst();
        int laggingId = peerIds.getLast();
        Path snapshotDirectory = DiskFaults.createSnapshot(target);
        target.probe().waitUntilRecovered();
        target.supervisor().killNode(laggingId);
        target.supervisor().superviseFor(TRAFFIC_TIME);
        target.supervisor().killNode(target.getNodeId());
        target.supervisor().killNode(emptyId);
        Directories.deleteTree(target.getDataDirectory());
        Files.move(snapshotDirectory, target.getDataDirectory());
        target.getCluster().deleteMarker(target.getNodeId());
        target.getCluster().wipeData(emptyId);
        target.supervisor().startAllNodes();
        return Injection.createHit("node %s empty, node %s lagging".formatted(emptyId, laggingId));
    }

    static Injection wipeReplicaSet(FaultTarget target) {
        if (target.getCluster().getNodes().size() == ClusterLayout.ZONE_COUNT) {
            return Injection.createMiss("without a fourth node, the cluster map would be lost too");
        }
        List<Integer> peerIds = target.probe().listPeerIds(target.getNodeId());
        List<Integer> nodeIds = List.of(target.getNodeId(), peerIds.getFirst(), peerIds.getLast());
        target.supervisor().superviseFor(TRAFFIC_TIME);
        nodeIds.forEach(target.supervisor()::killNode);
        nodeIds.forEach(target.getCluster()::wipeData);
        nodeIds.forEach(target.getCluster()::deleteMarker);
        target.supervisor().startAllNodes();
        return Injection.createHit("nodes %s empty".formatted(nodeIds));
    }

    private static LoadReport finishLoad(FaultTarget target, LoadRun run) throws InterruptedException {
        target.supervisor().superviseFor(TRAFFIC_TIME);
        run.stopTraffic();
        return run.awaitReport();
    }
}
