package com.nivaro.velocity.cli.data;

import com.nivaro.velocity.cli.common.ClientCommand;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The file that {@code export} and {@code replay} write, and their progress. */
final class OutputOptions {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "Ends with .parquet, .csv or .jsonl.")
    private Path file = Path.of("");

    @Option(names = "--format", paramLabel = "parquet|csv|jsonl", description = "For a FILE with another ending.")
    private TableFormat.@Nullable Name format;

    @Option(names = "--overwrite", description = "Replace an existing FILE, and start anew.")
    private boolean overwrites;

    private final long startNanos = System.nanoTime();
    private long nextProgressNanos = startNanos + PROGRESS_INTERVAL_NANOS;

    Path getFile() {
        return file;
    }

    TableFormat.Name getFormatName() {
        if (file.toString().equals("-")) {
            throw new IllegalArgumentException("--output must be a file, not standard output");
        }
        TableFormat.Name name = format == null ? TableFormat.Name.findByExtension(file) : format;
        if (name == null) {
            throw new IllegalArgumentException(
                    "--output must end with .parquet, .csv or .jsonl, unless --format is given");
        }
        return name;
    }

    /** Returns the description of the partial file that {@link #openFile} would continue, or null. */
    @Nullable
    String findDescription() throws IOException {
        return overwrites ? null : TableFile.findDescription(file);
    }

    /** Continues a partial file that has {@code description}, unless that is null. */
    TableFile openFile(TableFormat tableFormat, @Nullable String description) throws IOException {
        if (Files.exists(file) && !overwrites) {
            throw new IllegalArgumentException(file + " exists; give --overwrite to replace it");
        }
        return new TableFile(
                file, tableFormat, getFormatName() + " " + description, description != null && !overwrites);
    }

    /** Prints {@code message} on standard error, unless it has printed one recently. */
    synchronized void reportProgress(Supplier<String> message) {
        if (System.nanoTime() - nextProgressNanos >= 0) {
            nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
            System.err.println(message.get());
        }
    }

    /** Prints the result: {@code json} with the size and the rate, or {@code text} with them. */
    void printResult(ObjectNode json, String text, long newEventCount, long byteCount, boolean isJson) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long eventsPerSecond = Math.round(newEventCount / seconds);
        json.put("file", file.toString())
                .put("bytes", byteCount)
                .put("elapsed_ms", Math.round(seconds * 1000))
                .put("events_per_second", eventsPerSecond);
        new ClientCommand.Output(
                        json.toString(),
                        String.format(
                                Locale.ROOT,
                                "%s in %.1f s (%s events/s); %s has %s bytes%n",
                                text,
                                seconds,
                                eventsPerSecond,
                                file,
                                byteCount))
                .printResult(isJson);
    }
}
