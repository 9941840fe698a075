package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.TextTable;
import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.file.FileImporter;
import com.nivaro.velocity.ingest.file.ImportOptions;
import com.nivaro.velocity.processor.aggregate.AggregateMemory;
import com.nivaro.velocity.processor.aggregate.EventStatistics;
import com.nivaro.velocity.processor.aggregate.WindowSample;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.window.TimeWindow;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The options of {@code schema check} that estimate the memory of each aggregate from a file of events. */
public final class SampleOptions {
    @Option(
            names = "--sample",
            paramLabel = "EVENTS",
            description = "Estimate each aggregate's memory from a CSV or JSON Lines file with ids and times.")
    private @Nullable Path file;

    @Option(names = "--stream", paramLabel = "NAME", description = "Of the sample (default: the only stream).")
    private @Nullable String streamName;

    @Option(
            names = "--column",
            paramLabel = "FIELD=NAME",
            description = "The sample's name for id, time or a field. Repeatable.")
    private List<String> sourceNames = new ArrayList<>();

    @Mixin
    private ValueOptions values = new ValueOptions();

    /** Adds the estimate to {@code json} and returns its text, or does nothing without a sample. */
    public String describeMemory(Schema schema, ObjectNode json) {
        Path sampleFile = file;
        if (sampleFile == null) {
            return "";
        }
        StreamDefinition stream = selectStream(schema);
        EventFormat format = new EventFormat(schema.getDescriptor(), stream.name(), values.createFormat(), null);
        ImportOptions options = new ImportOptions(
                StandardCharsets.UTF_8,
                FieldArguments.splitArguments("--column", sourceNames),
                /* ignoresUnknownColumns= */ true,
                /* hasQuotes= */ true,
                /* hasTrailingSeparator= */ false,
                List.of(),
                0);
        try (WindowSample sample = new WindowSample(schema, stream);
                InputStream input = Files.newInputStream(sampleFile)) {
            FileImporter.readRows(input, format, options, row -> addRow(row, format, sample));
            if (sample.getStatistics().getCount() == 0) {
                throw new IllegalArgumentException("--sample %s has no event".formatted(sampleFile));
            }
            return describeSample(sample, json);
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read --sample %s".formatted(sampleFile), failure);
        }
    }

    private StreamDefinition selectStream(Schema schema) {
        List<StreamDefinition> candidates = schema.getStreams().stream()
                .filter(stream -> streamName == null || stream.name().equals(streamName))
                .toList();
        if (candidates.size() != 1) {
            throw new IllegalArgumentException("set --stream to one of "
                    + schema.getStreams().stream().map(StreamDefinition::name).toList());
        }
        return candidates.getFirst();
    }

    private static void addRow(@Nullable Object[] row, EventFormat format, WindowSample sample) {
        if (!(row[EventFormat.TIME_COLUMN] instanceof Long time) || time < 0 || time > WindowSample.MAX_TIME) {
            throw EventFormat.createInputError("a sample needs a time from 1970 on; set --column time=NAME");
        }
        sample.addEvent(
                String.valueOf(row[EventFormat.ID_COLUMN]), time, name -> row[format.getColumn("--sample", name)]);
    }

    private static String describeSample(WindowSample sample, ObjectNode json) {
        EventStatistics statistics = sample.getStatistics();
        long spanMillis = statistics.getLatestTime() - statistics.getEarliestTime() + 1;
        ArrayNode entries = json.put("sample_event_count", statistics.getCount())
                .put("sample_span_ms", spanMillis)
                .putArray("memory");
        TextTable table = new TextTable("KEY", "AGGREGATE", "KEYS", "BYTES", "PER KEY", "FULL WINDOW");
        long totalBytes = 0;
        for (AggregateMemory memory : sample.measureAggregates()) {
            TimeWindow window = memory.aggregate().window();
            Long fullBytes = window instanceof TimeWindow.Lifetime
                    ? null
                    : Math.round(memory.bytes() * Math.max(1, (double) window.getTypicalLengthMillis() / spanMillis));
            entries.addObject()
                    .put("key", memory.key())
                    .put("aggregate", memory.aggregate().name())
                    .put("key_count", memory.keyCount())
                    .put("bytes", memory.bytes())
                    .put("full_window_bytes", fullBytes);
            table.addRow(
                    memory.key(),
                    memory.aggregate().name(),
                    memory.keyCount(),
                    memory.bytes(),
                    memory.bytes() / Math.max(1, memory.keyCount()),
                    fullBytes == null ? "grows with the keys" : fullBytes);
            totalBytes += memory.bytes();
        }
        return """
                %s events in %s hours take %s bytes of windows in each zone.
                %sFULL WINDOW is an upper estimate for the sample's traffic, once it has lasted as long as the window.
                """.formatted(
                statistics.getCount(), TextTable.formatDecimal(spanMillis / 3.6e6), totalBytes, table.formatTable());
    }
}
