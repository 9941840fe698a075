package com.nivaro.velocity.cli;

import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.faults.FaultKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/**
 * Runs of {@code fault-test} that together inject each kind of fault once. Each is a process with a zone lab, and so with
 * addresses and ports, of its own.
 */
final class FaultGroupRuns implements AutoCloseable {
    private static final int CPUS_PER_CLUSTER = 6;

    /** One cluster's CPUs are left to the tests in the foreground. */
    private static final int BACKGROUND_RUN_COUNT = Runtime.getRuntime().availableProcessors() / CPUS_PER_CLUSTER - 1;

    private static final Duration RUN_TIMEOUT = Duration.ofMinutes(15);

    /** The longest runs come first. */
    private static final List<String> FAULT_GROUPS = List.of(
            "clock-step,clock-offset,throttle",
            "clock-drift,kill,restart,pause",
            "clock-freeze,reboot,clean-reboot-during-outage",
            "replace-dead-node,kill-during-move,pause-during-move,cut-during-move",
            "wiped-disk,old-disk,old-disk-reboot,kill-all,kill-during-checkpoint",
            "zone-cut,zone-cut-nodes-only,one-way-cut,link-cut,follower-lag",
            "kill-during-transfer,wal-bit-flip,state-bit-flip,torn-tail",
            "lost-backfill",
            "old-and-empty-disk",
            "empty-replica-set");

    private final Map<FaultKind, FutureTask<CommandResult>> runsByKind = new LinkedHashMap<>();
    private final ExecutorService executor = Executors.newFixedThreadPool(Math.max(1, BACKGROUND_RUN_COUNT));

    FaultGroupRuns(Path directory) {
        for (String faultNames : FAULT_GROUPS) {
            FutureTask<CommandResult> run = new FutureTask<>(() -> runFaultGroup(faultNames, directory));
            for (String name : faultNames.split(",", -1)) {
                runsByKind.put(FaultKind.parseName(name), run);
            }
        }
    }

    /** Does nothing on a machine with few CPUs, where each run starts when its result is requested. */
    void startInBackground() {
        if (BACKGROUND_RUN_COUNT > 0) {
            runsByKind.values().stream().distinct().forEach(executor::execute);
        }
    }

    CommandResult awaitResult(FaultKind kind) throws InterruptedException, ExecutionException {
        FutureTask<CommandResult> run = Objects.requireNonNull(runsByKind.get(kind), "FAULT_GROUPS lacks " + kind);
        // This has no effect on a run that has started.
        run.run();
        return run.get();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
    }

    private static CommandResult runFaultGroup(String faultNames, Path parentDirectory)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(parentDirectory, "faults");
        String options = "fault-test --json --seed 1 --rate 500 --rounds 1 --duration 10m --warmup 0s --set ramp_up=2s"
                + " --set connection_count=9 --shards 1 --nodes %s --faults %s"
                        .formatted(faultNames.contains("empty-replica-set") ? 6 : 3, faultNames);
        List<String> command = Installation.findInstallation().createToolCommand(List.of(options.split(" ")));
        command.addAll(List.of("--data-directory", directory.toString()));
        Path outputFile = directory.resolve("report.json");
        Path progressFile = directory.resolve("progress.txt");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(outputFile.toFile()).redirectError(progressFile.toFile());
        if (Runtime.getRuntime().availableProcessors() >= CPUS_PER_CLUSTER) {
            // Unlike those of the other tests, these nodes use the optimizing compiler.
            builder.environment().put("VELOCITY_NODE_JAVA_OPTIONS", "-Xmx1g -XX:ActiveProcessorCount=4");
        }
        Process process = builder.start();
        try {
            process.waitFor(RUN_TIMEOUT);
        } finally {
            // SIGTERM lets a command that is still running delete its cluster.
            process.destroy();
            process.onExit().join();
        }
        String progress = Files.readString(progressFile);
        // CommandResult may be capturing the standard output.
        System.err.print(progress);
        return new CommandResult(process.exitValue(), Files.readString(outputFile), progress);
    }
}
