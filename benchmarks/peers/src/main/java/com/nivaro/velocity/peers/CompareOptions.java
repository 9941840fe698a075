package com.nivaro.velocity.peers;

import com.nivaro.velocity.testkit.Durations;
import com.nivaro.velocity.testkit.cluster.Installation;
import com.nivaro.velocity.testkit.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code benchmarks/compare}, which also passes them to each {@link SystemRun}. */
final class CompareOptions {
    @Option(names = "--systems", split = ",", paramLabel = "S", description = "Default: ${COMPLETION-CANDIDATES}.")
    List<SystemName> systems = List.of(SystemName.values());

    @Option(names = "--rounds", paramLabel = "N", description = "Runs of each system (default: 3).")
    int roundCount = 3;

    @Option(names = "--rates", paramLabel = "SYSTEM=N,N", description = "Authorizations per second, in rising order.")
    private Map<SystemName, String> ratesBySystem = new HashMap<>();

    @Option(names = "--warmup", paramLabel = "2s", description = "Unmeasured time at each rate, for every system.")
    private @Nullable String warmup;

    @Option(names = "--duration", paramLabel = "10s", description = "Measured time at each rate, for every system.")
    private @Nullable String duration;

    @Option(
            names = "--max-misses",
            paramLabel = "N",
            description = "Stop a system after N consecutive misses (default: 2).")
    int maxMissCount = 2;

    // Shows the stall of a snapshot, without which Aeron can never truncate its log.
    // Off by default: the stall makes every step miss the limit. Turn on for one rate, in a run of its own.
    // Journal entry: journal/measurements/peers.md, "Aeron Cluster".
    @Option(
            names = "--snapshot-at",
            paramLabel = "3s",
            description = "Aeron takes a snapshot this long into the measured time at each rate.")
    private @Nullable String snapshotDelay;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Any parameter of workloads/peak.yaml.")
    private Map<String, String> workloadOverrides = new HashMap<>();

    @Option(names = "--tune", paramLabel = "SYSTEM.NAME=VALUE", description = "Any setting of compare.properties.")
    private Map<String, String> settingOverrides = new HashMap<>();

    @Option(names = "--cpus-per-zone", paramLabel = "N", description = "For the servers of each zone (default: 4).")
    int cpusPerZone = 4;

    @Option(names = "--zone-rtt", paramLabel = "2ms", description = "The round trip between zones.")
    private String zoneRoundTrip = "2ms";

    // Removes the wake-up time of halted virtual CPUs from the latency tail.
    // Off by default: it keeps every CPU busy. Turn on in a virtual machine that runs nothing else.
    // Measurements: journal/design/zone-lab.md.
    @Option(names = "--poll-idle-cpus", description = "Keep idle CPUs from halting.")
    boolean pollsIdleCpus;

    @Option(
            names = "--data-directory",
            paramLabel = "D",
            description = "Holds the servers' files (default: clusters/).")
    private @Nullable Path dataDirectory;

    @Option(names = "--csv", paramLabel = "F", description = "Also write the rows to this file.")
    @Nullable
    Path csvFile;

    Duration getZoneRoundTrip() {
        return Durations.parseDuration(zoneRoundTrip);
    }

    /** Returns the time of the snapshot within each measured interval, if {@code system} takes one. */
    Optional<Duration> findSnapshotDelay(SystemName system) {
        return Optional.ofNullable(system == SystemName.AERON ? snapshotDelay : null)
                .map(Durations::parseDuration);
    }

    /** Throws if {@code --snapshot-at} is given but no measured interval would contain a snapshot. */
    void checkSnapshotDelay() {
        findSnapshotDelay(SystemName.AERON).ifPresent(delay -> {
            if (!systems.contains(SystemName.AERON)) {
                throw new IllegalArgumentException("snapshot-at needs aeron, but systems=" + systems);
            }
            Settings settings = getSettings(SystemName.AERON);
            if (delay.compareTo(settings.getDuration("duration")) >= 0) {
                throw new IllegalArgumentException("snapshot-at=%s must be less than duration=%s"
                        .formatted(snapshotDelay, settings.getText("duration")));
            }
        });
    }

    Path getDataDirectory() {
        return Objects.requireNonNullElseGet(
                        dataDirectory,
                        () -> Installation.findInstallation().homeDirectory().resolve("clusters"))
                .toAbsolutePath()
                .normalize();
    }

    Settings getSettings(SystemName system) {
        Map<String, String> overrides = new HashMap<>(settingOverrides);
        ratesBySystem.forEach((name, rates) -> overrides.put(name + ".rates", rates));
        if (warmup != null) {
            overrides.putIfAbsent(system + ".warmup", warmup);
        }
        if (duration != null) {
            overrides.putIfAbsent(system + ".duration", duration);
        }
        return new Settings(system.toString(), overrides);
    }

    Workload createPrimingWorkload(SystemName system, int round) {
        Settings settings = getSettings(system);
        return createWorkload(settings.getText("priming_rate"), "0s", settings.getText("priming_duration"), -round);
    }

    /** Every system gets the same traffic at the same rate in the same round. */
    List<Workload> createWorkloads(SystemName system, int round) {
        Settings settings = getSettings(system);
        return settings.getList("rates").stream()
                .map(rate -> createWorkload(
                        rate, settings.getText("warmup"), settings.getText("duration"), Objects.hash(rate, round)))
                .toList();
    }

    private Workload createWorkload(String rate, String warmupText, String durationText, int seed) {
        Map<String, String> overrides = new HashMap<>(Map.of("ramp_up", "1s", "seed", Integer.toString(seed)));
        overrides.putAll(workloadOverrides);
        overrides.putAll(Map.of("rate", rate, "warmup", warmupText, "duration", durationText));
        return Workload.load(null, overrides);
    }
}
