package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.client.internal.codec.ValueHasher;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.file.ImportOptions;
import com.nivaro.velocity.offline.replay.ExportFile;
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
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
            description = "How far a row may be behind an earlier one (default: 1m).")
    private Duration maxLateness = Duration.ofMinutes(1);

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
        try (BufferedInputStream input = openInput()) {
            RowSource source = createSource(input, schema, stream);
            try (TableFile file = output.openFile(format, null)) {
                var options = new ReplayOptions(
                        schema,
                        stream,
                        keys,
                        guardIndex,
                        keepsOutcomes,
                        hasher,
                        maxLateness.toMillis(),
                        file.getWorkDirectory());
                ReplayCounts counts;
                try (var replay = new Replay(options, source, format, file, new Reporter())) {
                    counts = replay.replayRows();
                } catch (IOException | RuntimeException failure) {
                    file.deletePartialFiles();
                    throw failure;
                }
                output.printResult(
                        describeCounts(counts), formatCounts(counts), counts.eventCount(), file.completeFile(), isJson);
                return counts.rejectedCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
            }
        }
    }

    private BufferedInputStream openInput() throws IOException {
        if (Files.isDirectory(inputFile)) {
            throw new IllegalArgumentException(inputFile + " is a directory");
        }
        if (Files.exists(inputFile)
                && Files.exists(output.getFile())
                && Files.isSameFile(inputFile, output.getFile())) {
            throw new IllegalArgumentException("--output must not be INPUT");
        }
        return new BufferedInputStream(
                inputFile.toString().equals("-") ? System.in : Files.newInputStream(inputFile), 1 << 20);
    }

    private RowSource createSource(BufferedInputStream input, Schema schema, StreamDefinition stream)
            throws IOException {
        TableFormat.Name format = ExportFile.detectFormat(input);
        if (format == TableFormat.Name.PARQUET && !Files.isRegularFile(inputFile)) {
            throw new IllegalArgumentException("a Parquet INPUT must be a regular file");
        }
        ImportOptions importOptions = fileOptions.createOptions(0);
        if (format != null) {
            if (!importOptions.sourceNames().isEmpty()
                    || !importOptions.idColumnNames().isEmpty()
                    || !decimals.createFormat().decimalsByName().isEmpty()) {
                throw new IllegalArgumentException(
                        "--column, --id-from and --decimals do not apply to an export or to Parquet");
            }
            return new ExportFile(inputFile, input, format, stream, decisionName != null);
        }
        if (keepsOutcomes) {
            throw new IllegalArgumentException("--recorded-outcomes needs an export as INPUT");
        }
        var eventFormat = new EventFormat(
                schema.getDescriptor(), stream.name(), values.createFormat(decimals.createFormat()), null);
        return new ImportableFile(
                input, schema, stream, fileOptions.addColumns(eventFormat), importOptions, System.err::println);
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
    }
}
