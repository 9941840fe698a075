package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.cluster.ClusterPlan;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.LocalSecrets;
import com.nivaro.velocity.testkit.cluster.TemporaryCluster;
import com.nivaro.velocity.testkit.load.CutAudit;
import com.nivaro.velocity.testkit.load.HistoryCut;
import com.nivaro.velocity.testkit.load.LoadRun;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Runs {@code velocity backup --follow} beside a benchmark, and can end that with the loss of all nodes. */
public final class ArchiveBenchmark implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    private final LocalCluster cluster;
    private final List<String> storeArguments;
    private final NodeSupervisor supervisor;
    private final OperatorCommand follower;

    /** Returns once the archive has a cut. {@code storeArguments} are the target and its options. */
    public ArchiveBenchmark(LocalCluster cluster, List<String> storeArguments) throws IOException {
        this.cluster = cluster;
        this.storeArguments = storeArguments;
        supervisor = new NodeSupervisor(cluster);
        follower = startFollower(supervisor);
    }

    /**
     * Kills the follower and all nodes during the traffic, deletes their data, restores the archive and audits the result.
     * With {@code hasArchivedRefunds}, no acknowledged refund may be lost, and the restore is not accepted.
     *
     * @throws IllegalStateException on a violation
     */
    public String destroyAndRestore(LoadRun run, boolean hasArchivedRefunds) throws IOException, InterruptedException {
        follower.close();
        supervisor.killAllNodes();
        long destructionMillis = System.currentTimeMillis();
        run.stopTraffic();
        run.awaitTrafficEnd();
        cluster.getNodes().forEach(node -> cluster.wipeData(node.id()));
        ClusterPlan plan = cluster.getState().plan();
        try (var temporary = new TemporaryCluster(
                Objects.requireNonNull(cluster.getDirectory().getParent()))) {
            LocalCluster restored = temporary.getCluster();
            long startNanos = System.nanoTime();
            JsonNode result = OperatorCommand.runCommand(
                    supervisor,
                    TIMEOUT,
                    addStoreArguments(
                            "restore",
                            "--directory=" + restored.getDirectory(),
                            "--nodes=" + plan.nodeCount(),
                            "--shards=" + plan.shardCount(),
                            "--secret-file=" + new LocalSecrets(cluster.getDirectory()).getSecretFile()));
            double restoreSeconds = (System.nanoTime() - startNanos) / 1e9;
            HistoryCut cut = run.createCut(result.path("lost_since").asLong());
            var restoredSupervisor = new NodeSupervisor(restored);
            try (OperatorCommand _ = startFollower(restoredSupervisor);
                    var probe = new ClusterProbe(restoredSupervisor);
                    CutAudit audit = run.startCutAudit(
                            cut, restored.createLoadOptions(new PrintStream(OutputStream.nullOutputStream())))) {
                double followSeconds = (System.nanoTime() - startNanos) / 1e9;
                long keptCount = audit.checkKeptWrites();
                long lostRefundCount = audit.countLostRefunds();
                if (!hasArchivedRefunds) {
                    probe.acceptRestore();
                } else if (lostRefundCount > 0) {
                    throw new IllegalStateException("%s acknowledged refunds are lost".formatted(lostRefundCount));
                }
                audit.checkStateAfterRepetition();
                return String.format(
                        Locale.ROOT,
                        "Destruction  lost the last %s ms and %s of %s refunds; a base of %s MiB serves after %.1f s, and has a new cut after"
                                + " %.1f s; %s of %s verified events kept, no violation%n",
                        destructionMillis - cut.keptBeforeMillis(),
                        lostRefundCount,
                        cut.refundCount(),
                        result.path("bytes").asLong() >> 20,
                        restoreSeconds,
                        followSeconds,
                        keptCount,
                        cut.eventCount());
            }
        }
    }

    /** Returns what the follower has printed. */
    public String getMessages() {
        return follower.getErrorOutput();
    }

    @Override
    public void close() {
        follower.close();
    }

    private OperatorCommand startFollower(NodeSupervisor nodes) throws IOException {
        var command = new OperatorCommand(
                nodes,
                addStoreArguments(
                        "backup",
                        "--follow",
                        "--directory=" + nodes.getCluster().getDirectory()));
        if (!nodes.superviseUntil(
                        TIMEOUT,
                        () -> !command.isRunning() || command.getErrorOutput().contains("following:"))
                || !command.isRunning()) {
            command.close();
            throw new IllegalStateException(
                    "`velocity backup --follow` has written no cut: " + command.getErrorOutput());
        }
        return command;
    }

    private Object[] addStoreArguments(String... arguments) {
        return Stream.concat(Stream.of(arguments), storeArguments.stream()).toArray();
    }
}
