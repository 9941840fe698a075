package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.client.internal.codec.ValueHasher;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.ingest.file.ExportLayout;
import com.nivaro.velocity.ingest.file.ImportOptions;
import com.nivaro.velocity.offline.input.ExportCells;
import com.nivaro.velocity.offline.parquet.ParquetTable;
import com.nivaro.velocity.offline.replay.ExportReplay;
import com.nivaro.velocity.offline.replay.FeatureColumns;
import com.nivaro.velocity.offline.replay.ImportableFile;
import com.nivaro.velocity.offline.replay.Replay;
import com.nivaro.velocity.offline.replay.ReplayCounts;
import com.nivaro.velocity.offline.replay.ReplayOptions;
import com.nivaro.velocity.offline.replay.RowSource;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.FeatureSetDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import com.nivaro.velocity.server.config.ClusterSecret;
import com.nivaro.velocity.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity replay}. */
@Command(
        name = "replay",
        description = "Write the features and the outcome that each event of a file would have had. Needs no cluster.")
public final class ReplayCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_REJECTION_COUNT = 1_000;
    private static final Duration DEFAULT_LATENESS = Duration.ofMinutes(1);

    /** A scorer retries for this long, and has then been served the features of the log time. */
    private static final Duration DEFAULT_GUARDED_LATENESS = Duration.ofMinutes(5);

    @Parameters(
            index = "0",
            paramLabel = "INPUT",
            description = "An export, a Parquet file or a file for import; - for standard input.")
    private Path inputFile = Path.of("");

    @Option(
            names = "--schema",
            required = true,
            paramLabel = "FILE",
            description = "It may differ from that of the export.")
    private Path schemaFile = Path.of("");

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description = "Default: the only stream, or the only one with the feature set.")
    private @Nullable String streamName;

    @Option(names = "--features", paramLabel = "NAME", description = "A feature set (default: all keys).")
    private @Nullable String featureSetName;

    @Option(
            names = "--decision",
            paramLabel = "NAME",
            description = "Guard every event with this decision (default: the recorded one).")
    private @Nullable String decisionName;

    @Option(names = "--recorded-outcomes", description = "Keep the outcome that each event of an export has had.")
    private boolean keepsOutcomes;

    @Option(
            names = "--max-lateness",
            paramLabel = "DURATION",
            description =
                    "How far a row may be behind an earlier one, or an exported event behind its log time (default: 1m; 5m for an exported event with a guard).")
    private @Nullable Duration maxLateness;

    @Option(
            names = "--secret-file",
            paramLabel = "F",
            description = "Hash clear sensitive values as that cluster does (default: a random key).")
    private @Nullable Path secretFile;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean isJson;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Mixin
    private FileOptions fileOptions = new FileOptions();

    @Mixin
    private DecimalOptions decimals = new DecimalOptions();

    @Mixin
    private ValueOptions values = new ValueOptions();

    @Override
    public Integer call() throws IOException {
        Schema schema = Schema.parse(TextFiles.readText(schemaFile), schemaFile.toString());
        StreamDefinition stream = selectStream(schema);
        List<KeyDefinition> keys = selectKeys(stream);
        int guardIndex = findGuardIndex(stream);
        ValueHasher hasher = createHasher(stream);
        TableFormat format = output.getFormatName().createFormat(new FeatureColumns(stream, keys, "").getColumns());
        if (Files.exists(inputFile)
                && Files.exists(output.getFile())
                && Files.isSameFile(inputFile, output.getFile())) {
            throw new IllegalArgumentException("--output must not be INPUT");
        }
        try (var input = new InputSource(inputFile);
                TableFile file = output.openFile(format, null)) {
            var options = new ReplayOptions(
                    schema,
                    stream,
                    keys,
                    guardIndex,
                    keepsOutcomes,
                    hasher,
                    Objects.requireNonNullElse(maxLateness, DEFAULT_LATENESS).toMillis(),
                    Objects.requireNonNullElse(maxLateness, DEFAULT_GUARDED_LATENESS)
                            .toMillis(),
                    file.getWorkDirectory());
            ReplayCounts counts;
            try {
                counts = replayInput(input, options, format, file);
                if (counts.eventCount() == 0 && counts.rejectedCount() > 0) {
                    throw new IllegalArgumentException("no row of the input is a valid event");
                }
            } catch (IOException | RuntimeException failure) {
                file.deletePartialFiles();
                throw failure;
            }
            output.printResult(
                    describeCounts(counts), formatCounts(counts), counts.eventCount(), file.completeFile(), isJson);
            return counts.rejectedCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    private ReplayCounts replayInput(InputSource input, ReplayOptions options, TableFormat format, TableFile file)
            throws IOException {
        ImportOptions importOptions = fileOptions.createOptions(0);
        ValueFormat valueFormat = values.createFormat(decimals.createFormat());
        Path copy = file.getWorkDirectory().resolve("input");
        ParquetTable table = ParquetTable.isParquet(input.getStream())
                ? new ParquetTable(input.provideFile(copy), valueFormat.times().zone())
                : null;
        ExportCells export = null;
        if (table != null && table.getColumnNames().stream().anyMatch(ExportLayout::isExportColumn)) {
            export = ExportCells.fromTable(table);
        } else if (table == null) {
            ExportLayout layout = ExportLayout.findLayout(input.getStream(), importOptions);
            export = layout == null ? null : ExportCells.fromText(input.provideFile(copy), layout, importOptions);
        }
        if (export != null) {
            if (!importOptions.sourceNames().isEmpty()
                    || !importOptions.idColumnNames().isEmpty()
                    || !valueFormat.integers().decimalsByName().isEmpty()) {
                throw new IllegalArgumentException("--column, --id-from and --decimals do not apply to an export");
            }
            return new ExportReplay(options, export, valueFormat, format, file, new Reporter()).replayRows();
        }
        if (keepsOutcomes) {
            throw new IllegalArgumentException("--recorded-outcomes needs an export as INPUT");
        }
        EventFormat eventFormat = fileOptions.addColumns(new EventFormat(
                options.schema().getDescriptor(), options.stream().name(), valueFormat, null));
        RowSource source = table == null
                ? new ImportableFile(input.getStream(), options, eventFormat, importOptions, System.err::println)
                : new ImportableFile(table, options, eventFormat, importOptions, System.err::println);
        try (var replay = new Replay(options, source, format, file, new Reporter())) {
            return replay.replayRows();
        }
    }

    private StreamDefinition selectStream(Schema schema) {
        List<StreamDefinition> streams = schema.getStreams();
        List<StreamDefinition> candidates = streams.stream()
                .filter(stream -> streamName != null
                        ? stream.name().equals(streamName)
                        : streams.size() == 1
                                || featureSetName == null
                                || stream.findFeatureSet(featureSetName) != null)
                .toList();
        if (candidates.size() != 1) {
            throw new IllegalArgumentException("set --stream to one of "
                    + streams.stream().map(StreamDefinition::name).toList());
        }
        return candidates.getFirst();
    }

    private List<KeyDefinition> selectKeys(StreamDefinition stream) {
        if (featureSetName == null) {
            return stream.keys().stream()
                    .filter(key -> !key.aggregates().isEmpty())
                    .toList();
        }
        FeatureSetDefinition set = stream.findFeatureSet(featureSetName);
        if (set == null) {
            throw new IllegalArgumentException("unknown feature set '%s'; stream '%s' has %s"
                    .formatted(
                            featureSetName,
                            stream.name(),
                            stream.featureSets().stream()
                                    .map(FeatureSetDefinition::name)
                                    .toList()));
        }
        return set.keyIndexes().stream().map(stream.keys()::get).toList();
    }

    private int findGuardIndex(StreamDefinition stream) {
        if (decisionName == null) {
            return StreamDefinition.NO_DECISION;
        }
        List<String> guardNames = stream.decisions().stream()
                .filter(decision -> decision.target() == DecisionTarget.APPEND)
                .map(DecisionDefinition::name)
                .toList();
        if (!guardNames.contains(decisionName)) {
            throw new IllegalArgumentException(
                    "--decision must have target: append; stream '%s' has %s".formatted(stream.name(), guardNames));
        }
        return stream.decisions().stream()
                .map(DecisionDefinition::name)
                .toList()
                .indexOf(decisionName);
    }

    private ValueHasher createHasher(StreamDefinition stream) throws IOException {
        ClusterSecret secret = secretFile == null ? ClusterSecret.generateSecret() : ClusterSecret.readFile(secretFile);
        return ValueHasher.create(new StreamHashing(
                stream.name(),
                stream.hashAlgorithm(),
                secret.deriveHashTag(stream.name()),
                secret.deriveHashKey(stream.name(), stream.hashAlgorithm()),
                List.of()));
    }

    private static ObjectNode describeCounts(ReplayCounts counts) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("event_count", counts.eventCount())
                .put("declined_count", counts.declinedCount())
                .put("decision_count", counts.decisionCount())
                .put("changed_count", counts.changedCount())
                .put("duplicate_count", counts.duplicateCount())
                .put("rejected_count", counts.rejectedCount());
    }

    private static String formatCounts(ReplayCounts counts) {
        return "%s events (%s declined), %s decisions, %s changed outcomes, %s duplicate, %s rejected"
                .formatted(
                        counts.eventCount(),
                        counts.declinedCount(),
                        counts.decisionCount(),
                        counts.changedCount(),
                        counts.duplicateCount(),
                        counts.rejectedCount());
    }

    private final class Reporter implements Replay.Listener {
        private long rejectionCount;

        @Override
        public void reportRejection(String location, VelocityException cause) {
            if (++rejectionCount <= MAX_PRINTED_REJECTION_COUNT) {
                System.err.printf("%s: %s: %s%n", location, cause.getCode().getExternalName(), cause.getMessage());
            } else if (rejectionCount == MAX_PRINTED_REJECTION_COUNT + 1) {
                System.err.println("further rejections are only counted");
            }
        }

        @Override
        public void reportProgress(ReplayCounts counts) {
            output.reportProgress(() -> formatCounts(counts));
        }

        @Override
        public void reportMessage(String message) {
            System.err.println(message);
        }
    }
}
