package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.testkit.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a workload and override its parameters, apart from the rate. */
final class WorkloadOptions {
    @Option(names = "--workload", paramLabel = "F", description = "A workload file. Default: workloads/peak.yaml.")
    private @Nullable Path workloadFile;

    @Option(names = "--duration", paramLabel = "60s", description = "The measured time.")
    private @Nullable String duration;

    @Option(names = "--warmup", paramLabel = "3s", description = "Traffic before that, which is not measured.")
    private @Nullable String warmup;

    @Option(names = "--preload", description = "First fill the window, as fast as the cluster answers.")
    private boolean preloads;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the traffic.")
    private @Nullable String seed;

    @Option(names = "--retention", paramLabel = "D", description = "The retention of the stream (default: none).")
    private @Nullable String retention;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Any parameter of workloads/peak.yaml.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    /** A null {@code rate} keeps the workload's. */
    Workload loadWorkload(@Nullable String rate) {
        addOverride("rate", rate);
        addOverride("duration", duration);
        addOverride("warmup", warmup);
        addOverride("preload", preloads ? "true" : null);
        addOverride("seed", seed);
        addOverride("retention", retention);
        return Workload.load(workloadFile, overrides);
    }

    /** Returns the arguments that give another command the last workload that was loaded. */
    List<String> listArguments() {
        List<String> arguments = new ArrayList<>();
        if (workloadFile != null) {
            arguments.add("--workload=" + workloadFile);
        }
        overrides.forEach((name, value) -> arguments.add("--set=" + name + "=" + value));
        return arguments;
    }

    /** Sets a parameter that the command line has not set. */
    void addDefault(String name, String value) {
        overrides.putIfAbsent(name, value);
    }

    private void addOverride(String name, @Nullable String value) {
        if (value != null) {
            overrides.put(name, value);
        }
    }
}
