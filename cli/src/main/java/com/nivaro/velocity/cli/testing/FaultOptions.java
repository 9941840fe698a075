package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.testkit.faults.BenchmarkFault;
import com.nivaro.velocity.testkit.faults.FaultBenchmark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code benchmark} that inject faults. */
final class FaultOptions {
    @Option(
            names = "--faults",
            paramLabel = "KIND[=DURATION]",
            split = ",",
            description =
                    "Repeat these faults during the measurement, such as kill,pause=30ms; docs/internals/benchmarks.md lists them.")
    private List<String> names = new ArrayList<>();

    @Option(
            names = "--fault-count",
            paramLabel = "N",
            description = "Of each kind, within --duration (default: 20 within 10m).")
    private int count = 20;

    @Option(
            names = "--pause-share",
            paramLabel = "S",
            description = "Of each node's time, for background-pauses (default: 0.01).")
    private double pauseShare = 0.01;

    /** Returns null without {@code --faults}. */
    FaultBenchmark.@Nullable Plan createPlan() {
        return names.isEmpty()
                ? null
                : new FaultBenchmark.Plan(
                        names.stream()
                                .distinct()
                                .map(BenchmarkFault::parseFault)
                                .toList(),
                        count,
                        pauseShare);
    }
}
