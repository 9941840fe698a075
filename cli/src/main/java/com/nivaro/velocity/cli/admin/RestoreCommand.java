package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClusterShapeOptions;
import com.nivaro.velocity.cli.common.StoreOptions;
import com.nivaro.velocity.server.backup.BackupSummary;
import com.nivaro.velocity.server.config.ClusterSecret;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.RestoreRequirements;
import com.nivaro.velocity.server.restore.RestoreSelection;
import com.nivaro.velocity.server.restore.RestoreSelection.Fencing;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.testkit.cluster.LocalCluster;
import com.nivaro.velocity.testkit.cluster.RestoredCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code velocity restore}. */
@Command(
        name = "restore",
        description = "Make a new cluster from a backup in SOURCE: a local one, or one node of any cluster.",
        subcommands = RestoreAcceptCommand.class)
public final class RestoreCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--directory", paramLabel = "D", description = "Create and start a local cluster in D.")
    private @Nullable Path directory;

    @Option(names = "--config", paramLabel = "F", description = "Fill the empty data directory of the node in F.")
    private @Nullable Path configFile;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "Default: the newest backup, or the latest cut of an archive.")
    private @Nullable String id;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description = "Take the last cut or backup up to TIME, such as 2027-01-10T08:00:00Z.")
    private @Nullable Instant until;

    @Option(names = "--no-fence", description = "Restore a copy, and leave the archive to its cluster.")
    private boolean skipsFence;

    @Option(names = "--fence-running", description = "Fence an archive although its cluster still writes to it.")
    private boolean fencesRunning;

    @Option(
            names = "--secret-file",
            paramLabel = "F",
            description = "With --directory: the secret of the cluster that was backed up.")
    private @Nullable Path secretFile;

    @Option(
            names = "--allow-new-decision-ids",
            description =
                    "Restore a backup of a cluster from release 0.1.0, although a repeated decision can get another id.")
    private boolean allowsNewDecisionIds;

    @Option(
            names = "--allow-unread-erasures",
            description = "Go on although a recorded erasure cannot be read, so that its key can return.")
    private boolean allowsUnreadErasures;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean isJson;

    @Mixin
    private ClusterShapeOptions shape = new ClusterShapeOptions();

    @Mixin
    private StoreOptions store = new StoreOptions();

    @Parameters(
            paramLabel = "SOURCE",
            arity = "0..1",
            converter = StoreOptions.LocationConverter.class,
            description = "The directory or s3://BUCKET/PATH of the backups.")
    private @Nullable String source;

    @Override
    public Integer call() throws IOException {
        if (source == null || (directory == null) == (configFile == null)) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(), "give SOURCE and one of --directory and --config");
        }
        if (skipsFence && fencesRunning) {
            throw new IllegalArgumentException("give only one of --no-fence and --fence-running");
        }
        Fencing fencing = fencesRunning ? Fencing.ALWAYS : Fencing.IF_STOPPED;
        NodeConfig config = configFile == null ? null : NodeConfig.load(configFile);
        NodeRestore restore = new StoredBackups(store.openStore(source))
                .openSelection(new RestoreSelection(
                        id,
                        until,
                        skipsFence ? Fencing.NONE : fencing,
                        requirements -> checkConfiguration(requirements, config)));
        restore.checkErasures(allowsUnreadErasures, System.err::println);
        UUID clusterId = config == null
                ? restoreLocalCluster(restore, Objects.requireNonNull(directory))
                : restoreNode(restore, config);
        BackupSummary backup = restore.getSummary();
        BackupCommand.printResult(
                BackupCommand.describeBackup("restored", backup)
                        .put("cluster_id", clusterId.toString())
                        .put("lost_since", restore.getLostSince().toEpochMilli()),
                isJson);
        System.err.printf(
                "Writes between %s and now (%s) may be lost. Decisions are refused, and Kafka connectors wait, until you run"
                        + " `velocity restore accept %s` with --schema FILE or --schema-is-latest.%n",
                restore.getLostSince(),
                Instant.now().truncatedTo(ChronoUnit.MILLIS),
                directory == null ? "--servers HOST:PORT" : "--directory " + directory);
        if (restore.hasFence()) {
            System.err.println(
                    "The archive is fenced. Continue it with `velocity backup --follow` on the restored cluster."
                            + describeResumption(restore));
        }
        return ExitCode.OK;
    }

    private static String describeResumption(NodeRestore restore) {
        if (restore.resumesDecisions()) {
            return " Archived decisions then resume without `restore accept`, unless the old cluster itself waited for that.";
        }
        return restore.hasProtectedDecisions()
                ? " Archived decisions need `restore accept` too, because the archive does not prove that this cut has them all."
                : "";
    }

    /** {@code config} is null for a local cluster. */
    private void checkConfiguration(RestoreRequirements requirements, @Nullable NodeConfig config) throws IOException {
        if (!allowsNewDecisionIds) {
            requirements.requireStableDecisionIds();
        }
        if (config != null) {
            requirements.requireNode(config);
            return;
        }
        Path clusterDirectory = Objects.requireNonNull(directory);
        RestoreRequirements.requireWritable(clusterDirectory);
        RestoredCluster.requireRestorable(clusterDirectory, shape.getSettings(), requirements.getPartitionCount());
        requirements.requireSecret(secretFile == null ? null : ClusterSecret.readFile(secretFile));
    }

    private UUID restoreLocalCluster(NodeRestore restore, Path clusterDirectory) throws IOException {
        UUID clusterId = restore.createClusterId();
        new LocalCluster(clusterDirectory)
                .restoreCluster(
                        shape.getSettings(),
                        new RestoredCluster(
                                clusterId, restore.getSummary().partitionCount(), restore.getSchemaText(), secretFile),
                        nodeConfigFile -> restoreNode(restore, NodeConfig.load(nodeConfigFile)));
        return clusterId;
    }

    private static UUID restoreNode(NodeRestore restore, NodeConfig config) {
        try {
            restore.restoreNode(config, System.err::println);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return config.layout().getClusterId();
    }
}
