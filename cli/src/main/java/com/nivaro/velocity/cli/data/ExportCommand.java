package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClusterOptions;
import com.nivaro.velocity.cli.common.StoreOptions;
import com.nivaro.velocity.client.HistoryReader;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.client.internal.codec.ValueHasher;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.RetryPolicy;
import com.nivaro.velocity.ingest.TimeFormat;
import com.nivaro.velocity.offline.export.ClusterSource;
import com.nivaro.velocity.offline.export.ExportColumns;
import com.nivaro.velocity.offline.export.ExportPosition;
import com.nivaro.velocity.offline.export.Exporter;
import com.nivaro.velocity.offline.export.HistorySource;
import com.nivaro.velocity.offline.export.StoreSource;
import com.nivaro.velocity.offline.table.Column;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.server.config.ClusterSecret;
import com.nivaro.velocity.server.restore.NodeRestore;
import com.nivaro.velocity.server.restore.StoredBackups;
import com.nivaro.velocity.server.storage.StoredPartition;
import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.StagingDirectory;
import com.nivaro.velocity.storage.checkpoint.CheckpointOptions;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code velocity export}. */
@Command(
        name = "export",
        description = "Write the events and decisions of a stream to a file, in log order. Repeat it to resume.")
public final class ExportCommand implements Callable<Integer> {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    @Parameters(index = "0", paramLabel = "STREAM")
    private String streamName = "";

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Option(names = "--from", paramLabel = "TIME", description = "Leave out the events and decisions before this time.")
    private @Nullable String fromTime;

    @Option(names = "--to", paramLabel = "TIME", description = "Leave out those at or after this time.")
    private @Nullable String toTime;

    @Option(names = "--max-rate", paramLabel = "N", description = "Rows per second (default: 0, no limit).")
    private long maxRowsPerSecond;

    @Option(
            names = "--backup",
            paramLabel = "LOCATION",
            converter = StoreOptions.LocationConverter.class,
            description = "Read a backup instead of a cluster. It is restored beside FILE for the time of the export.")
    private @Nullable String backupLocation;

    @Option(names = "--id", paramLabel = "ID", description = "Of the backup (default: the newest).")
    private @Nullable String backupId;

    @Option(
            names = "--allow-unread-erasures",
            description =
                    "With --backup: go on although a recorded erasure cannot be read, so that its key can appear.")
    private boolean allowsUnreadErasures;

    @Option(
            names = "--secret-file",
            paramLabel = "F",
            description = "With --backup: the cluster's secret, without which hashes lack its tag.")
    private @Nullable Path secretFile;

    @Mixin
    private StoreOptions store = new StoreOptions();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    /** Opens the source once the file has accepted the export. */
    private interface SourceUser {
        ExportPosition useSource(TableFile file, IOFunction<HistorySource, ExportPosition> export) throws IOException;
    }

    @Override
    public Integer call() throws IOException {
        output.getFormatName();
        if (maxRowsPerSecond < 0) {
            throw new IllegalArgumentException("--max-rate=%s must not be negative".formatted(maxRowsPerSecond));
        }
        if (backupLocation != null) {
            exportBackup(backupLocation);
        } else if (backupId != null || secretFile != null || store.hasKey() || allowsUnreadErasures) {
            throw new IllegalArgumentException(
                    "--allow-unread-erasures, --id, --secret-file and --key-file need --backup");
        } else {
            exportCluster();
        }
        return ExitCode.OK;
    }

    private void exportCluster() throws IOException {
        try (VelocityClient client = cluster.connectClient(REQUEST_TIMEOUT)) {
            var schemas = new ConfirmedSchema(client, REQUEST_TIMEOUT);
            var retries = new RetryPolicy(System.err::println);
            var reader = new HistoryReader(client);
            int streamId = getStreamId(schemas.waitForSchema(retries));
            var source = new ClusterSource(reader, streamId, System.err::println);
            SchemaDescriptor schema = schemas.waitForSchema(retries);
            writeFile(
                    schema,
                    schemas.waitForDefinitions(schema, retries),
                    reader.getHashPrefix(streamName),
                    "cluster " + reader.getLayout().getClusterId(),
                    (_, export) -> export.apply(source));
        }
    }

    private void exportBackup(String location) throws IOException {
        try (ObjectStore objects = store.openStore(location)) {
            NodeRestore backup = new StoredBackups(objects).openBackup(backupId);
            backup.checkErasures(allowsUnreadErasures, System.err::println);
            Schema schema = backup.getSchema();
            String hashPrefix = findHashPrefix(backup, schema.getStreams().get(getStreamId(schema.getDescriptor())));
            writeFile(
                    schema.getDescriptor(),
                    schema,
                    hashPrefix,
                    "backup " + backup.getSummary().id(),
                    (file, export) -> {
                        Directories.deleteRecursively(file.getWorkDirectory());
                        int partitionCount = backup.getPartitionCount();
                        var restoredCount = new AtomicInteger();
                        try (var staging = new StagingDirectory(Files.createDirectories(file.getWorkDirectory()));
                                var storage = new CheckpointStorage(
                                        staging.getPath().resolve("state"),
                                        CheckpointOptions.createUnpaced(partitionCount))) {
                            Map<Integer, StoredPartition> partitions = backup.restoreStores(storage, _ -> {
                                int count = restoredCount.incrementAndGet();
                                output.reportProgress(() ->
                                        "read %s of %s partitions of the backup".formatted(count, partitionCount));
                            });
                            List<PartitionStore> stores = new TreeMap<>(partitions)
                                    .values().stream()
                                            .map(StoredPartition::store)
                                            .toList();
                            try (var source = new StoreSource(schema, stores)) {
                                return export.apply(source);
                            }
                        } finally {
                            Directories.deleteRecursively(file.getWorkDirectory());
                        }
                    });
        }
    }

    private String findHashPrefix(NodeRestore backup, StreamDefinition stream) throws IOException {
        ClusterSecret secret = secretFile == null ? null : ClusterSecret.readFile(secretFile);
        if (secret != null && !backup.hasSecret(secret)) {
            throw new IllegalArgumentException(secretFile + " is not the secret of the backup's cluster");
        }
        int tag = secret == null ? 0 : secret.deriveHashTag(streamName);
        return ValueHasher.create(new StreamHashing(streamName, stream.hashAlgorithm(), tag, null, List.of()))
                .formatHash("");
    }

    private void writeFile(
            SchemaDescriptor schema, Schema definitions, String hashPrefix, String sourceName, SourceUser sourceUser)
            throws IOException {
        var options = new Exporter.Options(
                getStreamId(schema),
                parseTime("--from", fromTime, 0),
                parseTime("--to", toTime, Long.MAX_VALUE),
                maxRowsPerSecond);
        if (options.fromTime() < 0 || options.fromTime() > options.toTime()) {
            throw new IllegalArgumentException("--from must be from 1970 on, and not after --to");
        }
        // A partial file keeps its columns. Its rows precede every later version of the schema.
        String earlierDescription = output.findDescription();
        var columns = new ExportColumns(
                schema.streams().get(options.streamId()),
                definitions.getDeclaredStreams().get(options.streamId()),
                hashPrefix,
                options.fromTime(),
                name -> earlierDescription == null || Column.isListed(name, earlierDescription));
        TableFormat format = output.getFormatName().createFormat(columns.getColumns());
        String description = List.of(
                        sourceName, streamName, options.fromTime(), options.toTime(), hashPrefix, columns.getColumns())
                .toString();
        try (TableFile file = output.openFile(format, description)) {
            long earlierEventCount = ExportPosition.countEvents(file);
            if (file.findPosition() != null) {
                System.err.printf("resuming after %s events%n", earlierEventCount);
            }
            ExportPosition end = sourceUser.useSource(
                    file,
                    source -> new Exporter(
                                    source, options, columns, format, file, this::reportProgress, System.err::println)
                            .exportRows());
            output.printResult(
                    JsonMapper.shared()
                            .createObjectNode()
                            .put("event_count", end.eventCount())
                            .put("decision_count", end.decisionCount()),
                    formatCounts(end),
                    Math.max(0, end.eventCount() - earlierEventCount),
                    file.completeFile(),
                    cluster.isJson());
        }
    }

    private void reportProgress(ExportPosition position, long logTime) {
        output.reportProgress(
                () -> "%s, logged up to %s".formatted(formatCounts(position), Instant.ofEpochMilli(logTime)));
    }

    private int getStreamId(SchemaDescriptor schema) {
        return schema.streams().indexOf(EventFormat.getStream(schema, streamName));
    }

    private static String formatCounts(ExportPosition position) {
        return "%s events and %s decisions".formatted(position.eventCount(), position.decisionCount());
    }

    private static long parseTime(String option, @Nullable String text, long defaultMillis) {
        return text == null ? defaultMillis : new TimeFormat(null, ZoneOffset.UTC, List.of()).parseMillis(option, text);
    }
}
