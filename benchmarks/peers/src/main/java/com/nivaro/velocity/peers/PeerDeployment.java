package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.peer.PeerRun;
import com.nivaro.velocity.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A peer's servers and one client in each zone, under the workload's authorizations alone. */
final class PeerDeployment implements Deployment {
    private final Peer peer;
    private final PeerLab lab;
    private final List<PeerRun.Zone> zones;
    private @Nullable Duration snapshotDelay;

    PeerDeployment(CompareOptions options, Peer peer) {
        this.peer = peer;
        lab = new PeerLab(options);
        peer.startServers(lab);
        zones = LabTopology.ZONES.stream()
                .map(zone -> new PeerRun.Zone(
                        zone, lab.callInZone(zone, () -> peer.connectClient(lab, zone)), lab.getThreadFactory(zone)))
                .toList();
    }

    @Override
    public ResourceMeter createMeter() {
        return lab.createMeter();
    }

    @Override
    public void enableSnapshots(Duration delay) {
        snapshotDelay = delay;
    }

    @Override
    public StepResult.Traffic runWorkload(Workload workload, ResourceMeter meter) throws InterruptedException {
        PeerRun run = new PeerRun(workload, zones, System.out, lab.getSenderCpus());
        run.awaitMeasurementStart();
        CompletableFuture<Void> snapshot = snapshotDelay == null
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(
                        () -> peer.takeSnapshot(lab),
                        CompletableFuture.delayedExecutor(snapshotDelay.toNanos(), TimeUnit.NANOSECONDS));
        meter.measureUsage(workload.duration());
        lab.checkServers();
        snapshot.join();
        PeerRun.Report report = run.awaitReport();
        return new StepResult.Traffic(
                report.achievedRate(),
                report.authorization().p50Ms(),
                report.authorization().p99Ms(),
                report.authorization().p999Ms(),
                report.checkedAnswerCount(),
                report.wrongAnswerCount(),
                report.limitHeld(),
                !report.valid());
    }
}
