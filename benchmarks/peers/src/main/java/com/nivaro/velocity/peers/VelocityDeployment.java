package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.cluster.ToolCpus;
import com.nivaro.velocity.testkit.load.LoadOptions;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;

/** Three Velocity nodes with default settings, under the whole workload. */
final class VelocityDeployment implements Deployment {
    private final LocalCluster cluster;
    private final ToolCpus toolCpus;

    VelocityDeployment(CompareOptions options) {
        TemporaryCluster temporaryCluster = new TemporaryCluster(options.getDataDirectory());
        cluster = temporaryCluster.startCluster(ClusterSettings.DEFAULTS
                .withZoneRoundTrip(options.getZoneRoundTrip())
                .withCpusPerNode(options.cpusPerZone));
        if (cluster.getState().lab() == null) {
            throw new IllegalStateException("the cluster runs on " + temporaryCluster.describeNetwork());
        }
        toolCpus = ToolCpus.divideCpus(cluster.getRemainingCpus());
        toolCpus.otherThreads().pinCurrentProcess();
    }

    @Override
    public ResourceMeter createMeter() {
        return new ResourceMeter(
                cluster.getNodes().stream().map(LocalNode::getProcess).toList(), cluster.getLab());
    }

    @Override
    public StepResult.Traffic runWorkload(Workload workload, ResourceMeter meter) throws InterruptedException {
        LoadOptions options = cluster.createLoadOptions(System.out).withSenderCpus(toolCpus.senders());
        try (LoadRun run = LoadRun.start(workload, options)) {
            run.awaitMeasurementStart();
            meter.measureUsage(workload.duration());
            run.awaitTrafficEnd();
            cluster.waitUntilServing();
            LoadReport report = run.awaitReport();
            report.violations().forEach(System.out::println);
            return new StepResult.Traffic(
                    report.achievedRate(),
                    report.authorization().p50Ms(),
                    report.authorization().p99Ms(),
                    report.authorization().p999Ms(),
                    report.verification().cardAnswerCount(),
                    report.violationCount(),
                    report.limitHeld(),
                    !report.valid());
        }
    }
}
