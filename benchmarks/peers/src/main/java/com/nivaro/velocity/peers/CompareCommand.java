package com.nivaro.velocity.peers;

import com.nivaro.velocity.cli.common.PathConverter;
import com.nivaro.velocity.peers.valkey.ValkeyPeer;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.os.CpuSet;
import com.nivaro.velocity.testkit.os.IdlePoller;
import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of {@code benchmarks/compare}. Each system and round gets a new generator JVM. */
@Command(
        name = "benchmarks/compare",
        description = "Run each system at rising rates, and print the latencies and the sustained rates.",
        sortOptions = false,
        usageHelpWidth = 120)
public final class CompareCommand implements Callable<Integer> {
    private final List<String> arguments;

    @Mixin
    private CompareOptions options = new CompareOptions();

    @Option(names = "--help", usageHelp = true, description = "Print this text.")
    @SuppressWarnings("UnusedVariable")
    private boolean printsHelp;

    private CompareCommand(List<String> arguments) {
        this.arguments = arguments;
    }

    public static void main(String[] arguments) {
        executeCommand(new CompareCommand(List.of(arguments)), arguments);
    }

    static void executeCommand(Callable<Integer> command, String[] arguments) {
        System.exit(new CommandLine(command)
                .registerConverter(Path.class, new PathConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, _, _) -> {
                    System.err.println("compare: " + exception);
                    return ExitCode.SOFTWARE;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkPrerequisites();
        Path resultFile = options.csvFile == null ? createTemporaryFile() : options.csvFile;
        if (Files.exists(resultFile) && Files.size(resultFile) > 0) {
            throw new IllegalArgumentException(
                    "--csv=%s is not empty; name another file, or delete it".formatted(resultFile));
        }
        Files.writeString(resultFile, StepResult.CSV_HEADER + "\n");
        List<String> failedRuns = new ArrayList<>();
        CpuSet allCpus = CpuSet.getAllowedCpus();
        try (IdlePoller _ = options.pollsIdleCpus ? new IdlePoller() : null) {
            for (int round = 1; round <= options.roundCount; round++) {
                for (SystemName system : options.systems) {
                    if (!runSystem(system, round, resultFile)) {
                        failedRuns.add(system + " in round " + round);
                    }
                }
            }
        }
        List<StepResult> results = Files.readAllLines(resultFile).stream()
                .skip(1)
                .map(StepResult::parseCsvRow)
                .toList();
        System.out.printf(
                "%n3 x %s of %s CPUs, %s us round trip; rates in 1000/s, latencies in ms%n%s",
                options.cpusPerZone,
                allCpus.getCount(),
                options.getZoneRoundTrip().toNanos() / 1000,
                ResultTable.formatResults(results, options.systems, options.roundCount));
        failedRuns.forEach(run -> System.out.println("failed: " + run));
        return failedRuns.isEmpty()
                        && results.stream().allMatch(result -> result.traffic().wrongAnswerCount() == 0)
                ? ExitCode.OK
                : ExitCode.SOFTWARE;
    }

    private void checkPrerequisites() {
        for (SystemName system : options.systems) {
            options.createPrimingWorkload(system, 1);
            options.createWorkloads(system, 1);
        }
        options.checkSnapshotDelay();
        if (!ZoneLab.isRoot()) {
            throw new IllegalStateException("the zone lab needs root");
        }
        int cpuCount = CpuSet.getAllowedCpus().getCount();
        if (options.cpusPerZone < 1 || LabTopology.ZONES.size() * options.cpusPerZone >= cpuCount) {
            throw new IllegalArgumentException(
                    "cpus-per-zone=%s must be positive and leave one of %s CPUs to the generator"
                            .formatted(options.cpusPerZone, cpuCount));
        }
        if (options.systems.contains(SystemName.VALKEY)) {
            ValkeyPeer.findServerProgram();
        }
    }

    private static Path createTemporaryFile() throws IOException {
        Path file = Files.createTempFile("velocity-compare-", ".csv");
        file.toFile().deleteOnExit();
        return file;
    }

    /** Aeron's jar contains another version of Agrona, which Velocity's nodes must not load. */
    private static String getClassPath(SystemName system) {
        String classPath = System.getProperty("java.class.path");
        return system == SystemName.AERON ? System.getProperty("aeron.class.path") + ":" + classPath : classPath;
    }

    /** Returns whether the run ended without a failure. */
    private boolean runSystem(SystemName system, int round, Path resultFile) throws IOException, InterruptedException {
        Path homeDirectory = Installation.findInstallation().homeDirectory();
        // The run gets SIGTERM when this process ends in any way, and then removes its servers, lab and files.
        List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "TERM"));
        command.addAll(Programs.createJavaCommand(
                List.of(
                        "@" + homeDirectory.resolve("benchmarks/peers/jvm.options"),
                        "-Xms2g",
                        "-XX:SoftMaxHeapSize=2g",
                        "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                        "-Dvelocity.home=" + homeDirectory),
                getClassPath(system),
                SystemRun.class.getName()));
        command.addAll(List.of(system.toString(), Integer.toString(round), resultFile.toString()));
        command.addAll(arguments);
        return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
    }
}
