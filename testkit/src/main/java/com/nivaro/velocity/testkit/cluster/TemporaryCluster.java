package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.testkit.lab.LabUnavailableException;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;

/** A local cluster that is deleted on close, or when the JVM shuts down. */
public final class TemporaryCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private String loopbackReason = "";

    /** Names a new directory under {@code parentDirectory}. */
    public TemporaryCluster(Path parentDirectory) {
        this(parentDirectory, Installation.findInstallation());
    }

    public TemporaryCluster(Path parentDirectory, Installation installation) {
        cluster = new LocalCluster(
                parentDirectory.resolve(
                        "velocity-" + UUID.randomUUID().toString().substring(0, 8)),
                installation);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::deleteCluster, "delete-cluster"));
    }

    /** Starts the cluster: on loopback if {@code settings} asks for a zone lab and none can be started. */
    public LocalCluster startCluster(ClusterSettings settings) {
        return startCluster(settings, Map.of());
    }

    /** As {@link #startCluster(ClusterSettings)}, and adds {@code nodeSettings} to every node's configuration file. */
    public LocalCluster startCluster(ClusterSettings settings, Map<String, String> nodeSettings) {
        try {
            cluster.startCluster(settings, nodeSettings);
        } catch (LabUnavailableException exception) {
            loopbackReason = " (%s)".formatted(exception.getMessage());
            cluster.startCluster(settings.withZoneRoundTrip(null), nodeSettings);
        }
        return cluster;
    }

    /** Returns the cluster, which may not have been created yet. */
    public LocalCluster getCluster() {
        return cluster;
    }

    /** Copies the nodes' logs into a directory that outlives the cluster, and returns it. */
    public Path copyLogs() throws IOException {
        Path logDirectory = Files.createDirectories(Path.of(cluster.getDirectory() + "-logs"));
        for (LocalNode node : cluster.getNodes()) {
            if (Files.exists(node.getLogFile())) {
                Files.copy(node.getLogFile(), logDirectory.resolve("node-%s.log".formatted(node.id())));
            }
        }
        return logDirectory;
    }

    public String describeNetwork() {
        ZoneLab lab = cluster.getState().lab();
        if (lab == null) {
            return "loopback, with no latency between zones" + loopbackReason;
        }
        String roundTripMillis = BigDecimal.valueOf(lab.roundTripMicros(), 3)
                .stripTrailingZeros()
                .toPlainString();
        return "a network namespace per zone, %s ms round trip (%s)"
                .formatted(roundTripMillis, lab.usesTun() ? "TUN delay line" : "veth and netem");
    }

    @Override
    public void close() {
        cluster.deleteCluster();
    }
}
