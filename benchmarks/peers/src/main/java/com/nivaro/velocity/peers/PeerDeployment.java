package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.peer.PeerRun;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.List;

/** A peer's servers and one client in each zone, under the workload's authorizations alone. */
final class PeerDeployment implements Deployment {
    private final PeerLab lab;
    private final List<PeerRun.Zone> zones;

    PeerDeployment(CompareOptions options, Peer peer) {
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
    public StepResult.Traffic runWorkload(Workload workload, ResourceMeter meter) throws InterruptedException {
        PeerRun run = new PeerRun(workload, zones, System.out, lab.getSenderCpus());
        run.awaitMeasurementStart();
        meter.measureUsage(workload.duration());
        lab.checkServers();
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
