package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Directories;
import com.nivaro.velocity.testkit.os.ThreadUsage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Samples the CPU time, memory and disk use of a local cluster's processes and of this one. */
final class ResourceMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(30);
    /** Smaller parts of a total are not listed. */
    private static final double MIN_LISTED_SHARE = 0.005;

    private static final String WAL_DIRECTORY_NAME = "wal";

    private record Usage(
            long pid,
            long cpuNanos,
            long residentBytes,
            long walBytes,
            long stateBytes,
            long writtenBytes,
            ThreadUsage threads) {
        /** Returns the counters from which {@code later} has grown: these, or zeros if the node was restarted. */
        Usage getBaseOf(Usage later) {
            return pid == later.pid ? this : new Usage(later.pid, 0, 0, 0, 0, 0, new ThreadUsage(Map.of()));
        }
    }

    private record Sample(long timeNanos, List<Usage> nodes, long generatorCpuNanos, long labCpuNanos) {}

    /**
     * The whole measurement.
     *
     * @param cpuMicros of all nodes together, per offered authorization
     * @param writtenBytes per event and replica
     * @param residentMebibytes of each node at the end
     */
    record Summary(
            double cpuMicros,
            Map<String, Double> cpuMicrosByThread,
            double nodeCores,
            double generatorCores,
            double delayLineCores,
            double writtenBytes,
            List<Long> residentMebibytes) {
        String formatLines() {
            return String.format(
                    Locale.ROOT,
                    "CPU us       %.2f (%s)%nCores        nodes %.2f, generator %.2f, delay line %.2f%n"
                            + "Written      %.1f B per event and replica%nResident     %s MiB%n",
                    cpuMicros,
                    formatShares(cpuMicrosByThread, "%s %.2f"),
                    nodeCores,
                    generatorCores,
                    delayLineCores,
                    writtenBytes,
                    residentMebibytes.stream().map(String::valueOf).collect(Collectors.joining(", ")));
        }
    }

    private final LocalCluster cluster;
    private final double rate;
    private final List<Sample> samples = new ArrayList<>();

    /** {@code rate} is in authorizations per second. */
    ResourceMonitor(LocalCluster cluster, double rate) {
        this.cluster = cluster;
        this.rate = rate;
    }

    /** Blocks for {@code duration}, and samples at its start, at every interval and at its end. */
    void recordSamples(Duration duration) throws InterruptedException {
        samples.add(takeSample());
        long startNanos = samples.getFirst().timeNanos();
        long elapsedNanos = 0;
        while (elapsedNanos < duration.toNanos()) {
            elapsedNanos = Math.min(elapsedNanos + SAMPLE_INTERVAL.toNanos(), duration.toNanos());
            Thread.sleep(Duration.ofNanos(startNanos + elapsedNanos - System.nanoTime()));
            samples.add(takeSample());
        }
    }

    /** A node that is stopped loses what it has used since the last sample, so take one just before. */
    void recordSample() {
        samples.add(takeSample());
    }

    String formatSamples() {
        TextTable table =
                new TextTable("second", "node", "cores", "us/authorization", "resident MiB", "WAL MiB", "state MiB");
        Sample first = samples.getFirst();
        for (int index = 1; index < samples.size(); index++) {
            Sample previous = samples.get(index - 1);
            Sample sample = samples.get(index);
            for (int nodeIndex = 0; nodeIndex < sample.nodes().size(); nodeIndex++) {
                Usage usage = sample.nodes().get(nodeIndex);
                double cores = getCores(
                        usage.cpuNanos()
                                - previous.nodes()
                                        .get(nodeIndex)
                                        .getBaseOf(usage)
                                        .cpuNanos(),
                        previous,
                        sample);
                table.addRow(
                        Math.round((sample.timeNanos() - first.timeNanos()) / 1e9),
                        nodeIndex + 1,
                        TextTable.formatDecimal(cores),
                        TextTable.formatDecimal(convertToMicrosPerAuthorization(cores)),
                        usage.residentBytes() >> 20,
                        usage.walBytes() >> 20,
                        usage.stateBytes() >> 20);
            }
        }
        return table.formatTable();
    }

    Summary summarizeSamples() {
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        double eventCount = rate * (double) (last.timeNanos() - first.timeNanos()) / 1e9;
        Map<String, Double> microsByGroup = new TreeMap<>();
        long nodeCpuNanos = 0;
        long writtenBytes = 0;
        for (int index = 1; index < samples.size(); index++) {
            for (int nodeIndex = 0; nodeIndex < last.nodes().size(); nodeIndex++) {
                Usage end = samples.get(index).nodes().get(nodeIndex);
                Usage start = samples.get(index - 1).nodes().get(nodeIndex).getBaseOf(end);
                nodeCpuNanos += Math.max(0, end.cpuNanos() - start.cpuNanos());
                writtenBytes += Math.max(0, end.writtenBytes() - start.writtenBytes());
                end.threads()
                        .getCpuNanosSince(start.threads())
                        .forEach((group, cpuNanos) ->
                                microsByGroup.merge(group, cpuNanos / 1e3 / eventCount, Double::sum));
            }
        }
        long replicaCount = ClusterLayout.ZONE_COUNT
                * last.nodes().stream().filter(node -> node.residentBytes() > 0).count()
                / last.nodes().size();
        double nodeCores = getCores(nodeCpuNanos, first, last);
        return new Summary(
                convertToMicrosPerAuthorization(nodeCores),
                microsByGroup,
                nodeCores,
                getCores(last.generatorCpuNanos() - first.generatorCpuNanos(), first, last),
                getCores(last.labCpuNanos() - first.labCpuNanos(), first, last),
                (double) writtenBytes / eventCount / (double) replicaCount,
                last.nodes().stream().map(node -> node.residentBytes() >> 20).toList());
    }

    /** Lists the parts of a total, largest first. {@code format} takes a name and a value. */
    static String formatShares(Map<String, Double> valueByName, String format) {
        double total =
                valueByName.values().stream().mapToDouble(Double::doubleValue).sum();
        return valueByName.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_LISTED_SHARE * total)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(entry -> String.format(Locale.ROOT, format, entry.getKey(), entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    private Sample takeSample() {
        ZoneLab lab = cluster.getState().lab();
        return new Sample(
                System.nanoTime(),
                cluster.getNodes().stream().map(ResourceMonitor::measureNode).toList(),
                DetachedProcess.getCurrentProcess().getCpuTime().toNanos(),
                lab == null ? 0 : lab.getSupervisor().getCpuTime().toNanos());
    }

    private static Usage measureNode(LocalNode node) {
        DetachedProcess process = node.getProcess();
        long cpuNanos = process.getCpuTime().toNanos();
        Path dataDirectory = Path.of(node.dataDirectory());
        long walBytes = Directories.getTreeBytes(dataDirectory.resolve(WAL_DIRECTORY_NAME));
        long stateBytes = Math.max(0, Directories.getTreeBytes(dataDirectory) - walBytes);
        return new Usage(
                process.pid(),
                cpuNanos,
                process.getResidentBytes(),
                walBytes,
                stateBytes,
                process.getWrittenBytes(),
                ThreadUsage.measureProcess(process.pid()));
    }

    private static double getCores(long cpuNanos, Sample from, Sample to) {
        return (double) cpuNanos / (to.timeNanos() - from.timeNanos());
    }

    private double convertToMicrosPerAuthorization(double cores) {
        return cores * 1e6 / rate;
    }
}
