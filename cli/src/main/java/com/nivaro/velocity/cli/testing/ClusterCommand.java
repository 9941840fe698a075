package com.nivaro.velocity.cli.testing;

import com.nivaro.velocity.cli.admin.InitCommand;
import com.nivaro.velocity.cli.common.ClusterShapeOptions;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.testkit.cluster.ClusterSettings;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalNode;
import com.nivaro.velocity.testkit.lab.LabTopology;
import com.nivaro.velocity.testkit.lab.ZoneLab;
import com.nivaro.velocity.testkit.lab.ZoneLab.CutScope;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code velocity cluster}. */
@Command(
        name = "cluster",
        description = "Initialize a cluster, or run one of local processes and inject network faults into it.",
        subcommands = InitCommand.class)
public final class ClusterCommand {
    static final Duration DEFAULT_ZONE_ROUND_TRIP = Duration.ofMillis(2);

    /** The option that every subcommand requires. */
    static final class DirectoryOption {
        @Option(names = "--directory", paramLabel = "D", required = true, description = "The cluster's directory.")
        private Path directory = Path.of("");

        LocalCluster openCluster() {
            return new LocalCluster(directory);
        }
    }

    @Command(name = "start", description = "Start the nodes that are not running, and wait until every node serves.")
    void startCluster(
            @Mixin DirectoryOption directory,
            @Mixin ClusterShapeOptions shape,
            @Option(names = "--network-namespaces", description = "Put each zone in its own namespace. Needs root.")
                    boolean usesNamespaces,
            @Option(names = "--zone-rtt", paramLabel = "DURATION", description = "Between zones (default: 2ms).")
                    @Nullable
                    Duration zoneRoundTrip) {
        if (zoneRoundTrip != null && !usesNamespaces) {
            throw new IllegalArgumentException("--zone-rtt needs --network-namespaces");
        }
        LocalCluster cluster = directory.openCluster();
        ClusterSettings settings = (cluster.isCreated() ? shape.getUncheckedSettings() : shape.getSettings())
                .withZoneRoundTrip(
                        usesNamespaces ? Objects.requireNonNullElse(zoneRoundTrip, DEFAULT_ZONE_ROUND_TRIP) : null);
        cluster.startCluster(settings);
        TextTable table = new TextTable("node", "zone", "pid", "address", "http_url");
        for (LocalNode node : cluster.getNodes()) {
            table.addRow(node.id(), node.zone(), node.pid(), node.address(), node.httpUrl());
        }
        System.out.print(table.formatTable());
    }

    @Command(name = "stop", description = "Stop the nodes and keep the data.")
    void stopCluster(@Mixin DirectoryOption directory) {
        directory.openCluster().stopCluster();
        System.out.println("stopped");
    }

    @Command(name = "cut", description = "Cut ZONE off from both other zones, or only from OTHER_ZONE.")
    void cutNetwork(
            @Mixin DirectoryOption directory,
            @Parameters(index = "0", paramLabel = "ZONE") String zone,
            @Parameters(index = "1", arity = "0..1", paramLabel = "OTHER_ZONE") @Nullable String otherZone,
            @Option(names = "--one-way", description = "Drop only what ZONE sends.") boolean isOneWay,
            @Option(names = "--nodes-only", description = "Let clients through.") boolean isNodesOnly) {
        LocalCluster cluster = directory.openCluster();
        ZoneLab lab = cluster.getLab();
        CutScope scope = isNodesOnly ? CutScope.NODES : CutScope.NODES_AND_CLIENTS;
        for (String peer : otherZone == null ? LabTopology.getOtherZones(zone) : List.of(otherZone)) {
            if (isOneWay) {
                lab.cutOneWay(zone, peer, scope);
            } else {
                lab.cutLink(zone, peer, scope);
            }
        }
    }

    @Command(name = "delay", description = "Add DELAY to the replication that reaches ZONE.")
    void delayReplication(
            @Mixin DirectoryOption directory,
            @Parameters(index = "0", paramLabel = "ZONE") String zone,
            @Parameters(index = "1", paramLabel = "DELAY") Duration delay) {
        directory.openCluster().getLab().setReplicationDelay(zone, delay);
    }

    @Command(name = "heal", description = "Remove every cut and added delay.")
    void healNetwork(@Mixin DirectoryOption directory) {
        directory.openCluster().getLab().healNetwork();
    }
}
