package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.os.Directories;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Measures the bytes at rest of a local cluster's partitions. */
final class StoredBytes {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    /** Directories that hold several kinds of file. */
    private static final String PARENT_NAME_PATTERN = "(partition|store)-[0-9]+";

    private StoredBytes() {}

    /** Writes a checkpoint, and describes the bytes per replica of each of {@code eventCount} events, by kind of file. */
    static String measureAfterCheckpoint(LocalCluster cluster, long eventCount) {
        try (VelocityClient client = cluster.connectClient(CONNECT_TIMEOUT)) {
            client.checkpoint();
        } catch (VelocityException failure) {
            return "not measured, because a checkpoint failed: " + failure.getMessage();
        }
        Map<String, Double> bytesByKind = new TreeMap<>();
        double replicaEventCount = Math.max(1.0, (double) eventCount * ClusterLayout.ZONE_COUNT);
        for (LocalNode node : cluster.getNodes()) {
            addFiles(Path.of(node.dataDirectory(), "state").toFile(), replicaEventCount, bytesByKind);
        }
        bytesByKind.remove("trash");
        return String.format(
                Locale.ROOT,
                "%.1f B per retained event and replica (%s)",
                bytesByKind.values().stream().mapToDouble(Double::doubleValue).sum(),
                ResourceMonitor.formatShares(bytesByKind, "%s %.1f"));
    }

    /** A file's kind is the first word of its name, or of the name of its directory. */
    private static void addFiles(File directory, double divisor, Map<String, Double> bytesByKind) {
        File[] files = directory.listFiles();
        for (File file : files == null ? new File[0] : files) {
            if (file.getName().matches(PARENT_NAME_PATTERN)) {
                addFiles(file, divisor, bytesByKind);
            } else {
                String kind = file.getName().split("[-.]", 2)[0];
                bytesByKind.merge(kind, Directories.getTreeBytes(file.toPath()) / divisor, Double::sum);
            }
        }
    }
}
