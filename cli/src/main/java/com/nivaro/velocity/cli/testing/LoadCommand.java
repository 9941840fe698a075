package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.common.ClusterOptions;
import com.nivaro.velocity.testkit.load.LoadOptions;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.report.LoadReport;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the card-traffic generator against an existing cluster. */
@Command(name = "load", description = "Send card traffic, measure it and verify the answers. Exits 1 on a violation.")
public final class LoadCommand implements Callable<Integer> {
    @Option(names = "--rate", paramLabel = "N", description = "Authorizations per second.")
    private @Nullable String rate;

    @Option(names = "--zone", paramLabel = "Z", description = "Run clients of this zone only. Default: of every zone.")
    private @Nullable String zone;

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws InterruptedException {
        Workload workload = workloadOptions.loadWorkload(rate);
        List<String> zones = zone == null ? cluster.getZones() : List.of(zone);
        Map<String, ThreadFactory> threadFactoryByZone =
                zones.stream().collect(Collectors.toMap(Function.identity(), cluster::getThreadFactory));
        LoadReport report = LoadRun.execute(
                workload,
                new LoadOptions(
                        cluster.getServers(),
                        cluster.createClientTls(),
                        cluster.createCredential(),
                        threadFactoryByZone,
                        System.err));
        System.out.println(cluster.isJson() ? report.toJson() : report.toTable().stripTrailing());
        return report.violationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
