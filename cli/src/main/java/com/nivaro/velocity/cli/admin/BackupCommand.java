package com.nivaro.velocity.cli.admin;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.cli.common.ClusterOptions;
import com.nivaro.velocity.cli.common.StoreOptions;
import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.server.archive.ArchiveFollower;
import com.nivaro.velocity.server.backup.BackupRun;
import com.nivaro.velocity.server.backup.BackupSummary;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.storage.backup.BackupTarget;
import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity backup}. */
@Command(
        name = "backup",
        description = "Back a running cluster up to TARGET, and copy only the files that TARGET lacks.",
        subcommands = UnfollowCommand.class)
public final class BackupCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--rate", paramLabel = "MIB_PER_S", description = "From each node (default: 64).")
    private int mebibytesPerSecond = 64;

    @Option(
            names = "--max-age",
            paramLabel = "DURATION",
            description =
                    "Report a status problem if no backup follows within this time; 0s keeps the previous limit, if any (default: 26h).")
    private Duration maxAge = BackupRun.Options.DEFAULT_MAX_AGE;

    @Mixin
    private StoreOptions store = new StoreOptions();

    @Option(names = "--follow", description = "Keep running, and archive every write in TARGET.")
    private boolean follows;

    @Option(
            names = "--retain",
            paramLabel = "DURATION",
            description = "With --follow: how far back a restore can go (default: 1h).")
    private Duration retention = Duration.ofHours(1);

    @Option(
            names = "--max-lag",
            paramLabel = "DURATION",
            description = "With --follow: report a status problem if the archive is further behind (default: 10s).")
    private Duration maxLag = Duration.ofSeconds(10);

    @Option(
            names = "--base-after",
            paramLabel = "MIB",
            description = "With --follow: the log after which a new base shortens a restore (default: 1024).")
    private int maxLogMebibytes = 1024;

    @Option(names = "--no-encryption", description = "Write to a bucket without --key-file.")
    private boolean allowsPlaintext;

    @Parameters(
            paramLabel = "TARGET",
            arity = "0..1",
            converter = StoreOptions.LocationConverter.class,
            description = "A directory, which is created if absent, or s3://BUCKET/PATH.")
    private @Nullable String target;

    /** The arguments of every command that reads existing backups. */
    static final class TargetOptions {
        @Parameters(
                paramLabel = "TARGET",
                converter = StoreOptions.LocationConverter.class,
                description = "The directory or s3://BUCKET/PATH of the backups.")
        private String target = "";

        @Mixin
        private StoreOptions store = new StoreOptions();

        @Option(names = "--json", description = "Print the result as JSON.")
        private boolean isJson;

        StoredBackups openBackups() throws IOException {
            return new StoredBackups(store.openStore(target));
        }

        void printResult(ObjectNode result) {
            BackupCommand.printResult(result, isJson);
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (target == null) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(), "Missing required parameter: 'TARGET'");
        }
        if (mebibytesPerSecond < 1) {
            throw new IllegalArgumentException("rate=%s must be at least 1".formatted(mebibytesPerSecond));
        }
        if (StoreOptions.isBucket(target) && !store.hasKey() && !allowsPlaintext) {
            throw new IllegalArgumentException(
                    "a backup to a bucket needs --key-file, or else --no-encryption; create a key with `openssl rand -base64 32`");
        }
        if (maxLogMebibytes < 1 || retention.isNegative() || !maxLag.isPositive()) {
            throw new IllegalArgumentException("--base-after and --max-lag must be positive, and --retain at least 0s");
        }
        if (!follows
                && Stream.of("--retain", "--max-lag", "--base-after")
                        .anyMatch(Objects.requireNonNull(spec).commandLine().getParseResult()::hasMatchedOption)) {
            throw new IllegalArgumentException("--retain, --max-lag and --base-after need --follow");
        }
        var options = new BackupRun.Options(
                cluster.createClientTls(), (long) mebibytesPerSecond << 20, maxAge, System.err::println);
        Supplier<VelocityClient> connector = () -> cluster.connectClient(Duration.ofSeconds(10));
        try (ObjectStore objects = store.openStore(target);
                VelocityClient client = follows
                        ? ArchiveFollower.waitForCluster(connector, options.progressListener())
                        : connector.get()) {
            if (follows) {
                new ArchiveFollower(
                                client,
                                new BackupTarget(objects),
                                new ArchiveFollower.Options(options, retention, maxLag, (long) maxLogMebibytes << 20))
                        .followCluster();
                return ExitCode.OK;
            }
            BackupRun.Result result = new BackupRun(client, new BackupTarget(objects), options).takeBackup();
            printResult(
                    describeBackup("complete", result.backup()).put("copied_bytes", result.copiedBytes()),
                    cluster.isJson());
        }
        return ExitCode.OK;
    }

    @Command(name = "list", description = "List the complete backups in TARGET, oldest first.")
    void listBackups(@Mixin TargetOptions options) throws IOException {
        List<BackupSummary> backups = options.openBackups().listBackups(System.err::println);
        if (options.isJson) {
            ObjectNode result = JsonNodeFactory.instance.objectNode();
            result.putArray("backups")
                    .addAll(backups.stream()
                            .map(backup -> describeBackup("complete", backup))
                            .toList());
            options.printResult(result);
        } else {
            TextTable table = new TextTable("id", "cluster_id", "partitions", "bytes");
            backups.forEach(backup ->
                    table.addRow(backup.id(), backup.clusterId(), backup.partitionCount(), backup.byteCount()));
            System.out.print(table.formatTable());
        }
    }

    @Command(name = "verify", description = "Read every file of the backups, and name each damaged or missing one.")
    int verifyBackups(
            @Mixin TargetOptions options,
            @Option(names = "--id", paramLabel = "ID", description = "Default: all backups.") @Nullable String id)
            throws IOException {
        StoredBackups.Verification verification = options.openBackups().verifyBackups(id);
        boolean isIntact = verification.problems().isEmpty();
        ObjectNode result = JsonNodeFactory.instance
                .objectNode()
                .put("status", isIntact ? "intact" : "damaged")
                .put("file_count", verification.fileCount())
                .put("bytes", verification.byteCount());
        verification.ids().forEach(result.putArray("ids")::add);
        verification.problems().forEach(result.putArray("problems")::add);
        if (!verification.warnings().isEmpty()) {
            verification.warnings().forEach(result.putArray("warnings")::add);
        }
        options.printResult(result);
        return isIntact ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Command(
            name = "prune",
            description = "Verify the newest N backups, and delete the older and the interrupted ones.")
    void pruneBackups(
            @Mixin TargetOptions options, @Option(names = "--keep", paramLabel = "N", required = true) int keptCount)
            throws IOException {
        StoredBackups.Pruning pruning = options.openBackups().pruneBackups(keptCount);
        ObjectNode result =
                JsonNodeFactory.instance.objectNode().put("status", "pruned").put("freed_bytes", pruning.freedBytes());
        pruning.deletedIds().forEach(result.putArray("deleted_ids")::add);
        if (!pruning.problems().isEmpty()) {
            pruning.problems().forEach(result.putArray("problems")::add);
        }
        options.printResult(result);
    }

    @Command(name = "schema", description = "Print the schema of a backup.")
    void printSchema(
            @Mixin TargetOptions options,
            @Option(names = "--id", paramLabel = "ID", description = "Default: the newest backup.") @Nullable String id)
            throws IOException {
        String schemaText = options.openBackups().openBackup(id).getSchemaText();
        if (options.isJson) {
            options.printResult(JsonNodeFactory.instance.objectNode().put("schema", schemaText));
        } else {
            System.out.print(schemaText);
        }
    }

    static ObjectNode describeBackup(String status, BackupSummary backup) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("status", status)
                .put("id", backup.id())
                .put("cut_time", backup.cutTime().toEpochMilli())
                .put("cluster_id", backup.clusterId().toString())
                .put("partition_count", backup.partitionCount())
                .put("bytes", backup.byteCount());
    }

    static void printResult(ObjectNode result, boolean isJson) {
        new ClientCommand.Output(result.toString()).printResult(isJson);
    }
}
