package com.nivaro.velocity.cli;

import com.nivaro.velocity.testkit.load.LoadOptions;
import com.nivaro.velocity.testkit.load.LoadReport;
import com.nivaro.velocity.testkit.load.LoadRun;
import com.nivaro.velocity.testkit.load.Workload;
import java.nio.file.Path;
import java.util.LinkedHashMap;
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
final class LoadCommand implements Callable<Integer> {
    @Option(names = "--workload", paramLabel = "F", description = "A workload file. Default: workloads/peak.yaml.")
    private @Nullable Path workloadFile;

    @Option(names = "--rate", paramLabel = "N", description = "Authorizations per second.")
    private @Nullable String rate;

    @Option(names = "--duration", paramLabel = "60s", description = "The measured time.")
    private @Nullable String duration;

    @Option(names = "--warmup", paramLabel = "3s", description = "Traffic before that, which is not measured.")
    private @Nullable String warmup;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the traffic.")
    private @Nullable String seed;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Any parameter of workloads/peak.yaml.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws InterruptedException {
        addOverride("rate", rate);
        addOverride("duration", duration);
        addOverride("warmup", warmup);
        addOverride("seed", seed);
        Workload workload = Workload.load(workloadFile, overrides);
        Map<String, ThreadFactory> threadFactoryByZone =
                cluster.getZones().stream().collect(Collectors.toMap(Function.identity(), cluster::getThreadFactory));
        LoadReport report =
                LoadRun.execute(workload, new LoadOptions(cluster.getServers(), threadFactoryByZone, System.err));
        System.out.println(cluster.isJson() ? report.toJson() : report.toTable().stripTrailing());
        return report.violationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void addOverride(String name, @Nullable String value) {
        if (value != null) {
            overrides.put(name, value);
        }
    }
}
