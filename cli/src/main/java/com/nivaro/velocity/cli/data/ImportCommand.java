package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.client.VelocityClient;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.IngestCounts;
import com.nivaro.velocity.ingest.RetryPolicy;
import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.ingest.file.ExportLayout;
import com.nivaro.velocity.ingest.file.FileImporter;
import com.nivaro.velocity.ingest.file.ImportOptions;
import com.nivaro.velocity.offline.input.ExportCells;
import com.nivaro.velocity.offline.input.ImportableExport;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.storage.backup.StagingDirectory;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code velocity import}. */
@Command(name = "import", description = "Append the rows of a CSV or JSON Lines file. Safe to repeat.")
public final class ImportCommand extends ClientCommand {
    private static final int MAX_JSON_REJECTION_COUNT = 1_000;
    private static final int PREVIEW_ROW_COUNT = 10;
    private static final int READ_BUFFER_BYTES = 1 << 20;

    @Mixin
    private IngestOptions ingest = new IngestOptions();

    @Parameters(index = "1", paramLabel = "FILE", description = "- for standard input.")
    private Path file = Path.of("");

    @Mixin
    private FileOptions fileOptions = new FileOptions();

    @Option(
            names = "--recorded-outcomes",
            description =
                    "Store each row with the outcome of --decision in its columns recorded_outcome and decision_id. Needs the role admin.")
    private boolean hasRecordedOutcomes;

    @Option(names = "--dry-run", description = "Print how the first 10 rows would be stored, and store nothing.")
    private boolean isDryRun;

    @Option(names = "--max-rate", paramLabel = "N", description = "Rows per second (default: 0, no limit).")
    private long maxRowsPerSecond;

    @Override
    protected Output sendRequests(VelocityClient client) {
        ConfirmedSchema schema = new ConfirmedSchema(client, getTimeout());
        RetryPolicy retries = new RetryPolicy(System.err::println);
        SchemaDescriptor descriptor = schema.waitForSchema(retries);
        EventFormat format = createFormat(descriptor, ingest.createValueFormat());
        ImportOptions options = fileOptions.createOptions(maxRowsPerSecond);
        Runnable confirmSchema = () -> schema.waitForSchema(retries);
        try (var source = new InputSource(file)) {
            ExportLayout layout = ExportLayout.findLayout(source.getStream(), options);
            if (layout == null) {
                long sizeBytes = source.isRegularFile() ? Files.size(file) : 0;
                return importRows(client, format, options, source.getStream(), sizeBytes, confirmSchema);
            }
            try (var staging = new StagingDirectory()) {
                Path export = source.provideFile(staging.getPath().resolve("input"));
                ValueFormat values = ingest.createValueFormat().withVerbatimStrings();
                if (!values.integers().decimalsByName().isEmpty()) {
                    throw new IllegalArgumentException("--decimals does not apply to an export");
                }
                List<SchemaDescriptor.Field> droppedFields =
                        EventFormat.getStream(descriptor, format.getStreamName()).fields().stream()
                                .filter(field -> field.mutable() && !fileOptions.hasMutableValues())
                                .toList();
                StreamDefinition definition = droppedFields.isEmpty()
                        ? null
                        : schema.findDefinition(descriptor, format.getStreamName(), retries);
                new ImportableExport(droppedFields, definition, values)
                        .requirePlainEvents(ExportCells.fromText(export, layout, options));
                return importRows(
                        client,
                        createFormat(descriptor, values),
                        options,
                        Files.newInputStream(export),
                        Files.size(export),
                        confirmSchema);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** It closes {@code content}. {@code sizeBytes} is 0 for a pipe. */
    private Output importRows(
            VelocityClient client,
            EventFormat format,
            ImportOptions options,
            InputStream content,
            long sizeBytes,
            Runnable confirmSchema)
            throws IOException {
        try (BoundedInputStream input = BoundedInputStream.builder()
                .setInputStream(confirmSchemaAfterReads(content, confirmSchema))
                .get()) {
            Reporter reporter = new Reporter(input, sizeBytes);
            FileImporter importer = new FileImporter(
                    event -> client.appendAsync(format.getStreamName(), event),
                    client::getSchema,
                    format,
                    options,
                    reporter);
            return isDryRun
                    ? reporter.createPreview(importer.previewRows(input, PREVIEW_ROW_COUNT))
                    : reporter.createOutput(importer.importRows(input));
        }
    }

    private EventFormat createFormat(SchemaDescriptor schema, ValueFormat values) {
        if (fileOptions.hasMutableValues() && ingest.hasDecision() && !hasRecordedOutcomes) {
            throw new IllegalArgumentException("--mutable-values with --decision needs --recorded-outcomes");
        }
        EventFormat format = fileOptions.addColumns(ingest.createFormat(schema, values));
        return hasRecordedOutcomes ? format.withRecordedOutcomes() : format;
    }

    /** A row that was written after a field was added thus keeps that field, also if this client was cut off. */
    private static InputStream confirmSchemaAfterReads(InputStream input, Runnable confirmSchema) {
        return new BufferedInputStream(
                new ProxyInputStream(input) {
                    @Override
                    protected void afterRead(int byteCount) {
                        confirmSchema.run();
                    }
                },
                READ_BUFFER_BYTES);
    }

    /** Prints progress and every rejection on standard error. */
    private static final class Reporter implements FileImporter.Listener {
        private final long startNanos = System.nanoTime();
        private final ArrayNode rejections = JsonMapper.shared().createArrayNode();
        private final BoundedInputStream input;

        /** 0 for a pipe. */
        private final long fileSizeBytes;

        Reporter(BoundedInputStream input, long fileSizeBytes) {
            this.input = input;
            this.fileSizeBytes = fileSizeBytes;
        }

        @Override
        public void reportRejection(long lineNumber, VelocityException cause) {
            String code = cause.getCode().getExternalName();
            reportMessage("line %s: %s: %s".formatted(lineNumber, code, cause.getMessage()));
            if (rejections.size() < MAX_JSON_REJECTION_COUNT) {
                rejections.addObject().put("line", lineNumber).put("code", code).put("message", cause.getMessage());
            }
        }

        @Override
        public void reportProgress(IngestCounts counts) {
            String percentage = fileSizeBytes == 0 ? "" : 100 * input.getCount() / fileSizeBytes + "%: ";
            reportMessage(
                    percentage + IngestSummary.createSince(startNanos, counts).formatText());
        }

        @Override
        public void reportMessage(String message) {
            System.err.println(message);
        }

        Output createPreview(List<Map<String, Object>> rows) {
            ObjectNode json = JsonMapper.shared()
                    .createObjectNode()
                    .set("rows", JsonMapper.shared().valueToTree(rows));
            String text = json.get("rows").valueStream().map(row -> row + "\n").collect(Collectors.joining());
            return new Output(
                    json.set("rejections", rejections).toString(),
                    text,
                    rejections.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE);
        }

        Output createOutput(IngestCounts counts) {
            IngestSummary summary = IngestSummary.createSince(startNanos, counts);
            return new Output(
                    summary.createJson().set("rejections", rejections).toString(),
                    summary.formatText() + "\n",
                    counts.rejectedCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE);
        }
    }
}
