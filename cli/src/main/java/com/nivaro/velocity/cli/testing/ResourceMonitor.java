package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.os.DetachedProcess;
import com.nivaro.velocity.testkit.os.Directories;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Samples the CPU time, memory and disk use of a local cluster's processes and of this one. */
final class ResourceMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(30);
    private static final String WAL_DIRECTORY_NAME = "wal";

    private record Usage(long cpuNanos, long residentBytes, long walBytes, long stateBytes) {}

    private record Sample(long timeNanos, List<Usage> nodes, long generatorCpuNanos, long labCpuNanos) {
        long getNodeCpuNanos() {
            return nodes.stream().mapToLong(Usage::cpuNanos).sum();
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

    /** Returns the CPU time of all nodes together, per offered authorization. */
    double getMicrosPerAuthorization() {
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        return convertToMicrosPerAuthorization(getCores(last.getNodeCpuNanos() - first.getNodeCpuNanos(), first, last));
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
                        usage.cpuNanos() - previous.nodes().get(nodeIndex).cpuNanos(), previous, sample);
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
        Sample last = samples.getLast();
        return table.formatTable()
                + String.format(
                        Locale.ROOT,
                        "Cores: nodes %.2f, generator %.2f, delay line %.2f%n",
                        getCores(last.getNodeCpuNanos() - first.getNodeCpuNanos(), first, last),
                        getCores(last.generatorCpuNanos() - first.generatorCpuNanos(), first, last),
                        getCores(last.labCpuNanos() - first.labCpuNanos(), first, last));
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
        return new Usage(cpuNanos, process.getResidentBytes(), walBytes, stateBytes);
    }

    private static double getCores(long cpuNanos, Sample from, Sample to) {
        return (double) cpuNanos / (to.timeNanos() - from.timeNanos());
    }

    private double convertToMicrosPerAuthorization(double cores) {
        return cores * 1e6 / rate;
    }
}
