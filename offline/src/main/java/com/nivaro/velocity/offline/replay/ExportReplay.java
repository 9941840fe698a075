package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.ingest.ValueFormat;
import com.nivaro.velocity.offline.input.ExportCells;
import com.nivaro.velocity.offline.input.ExportCells.LazyCells;
import com.nivaro.velocity.offline.input.ExportValues;
import com.nivaro.velocity.offline.table.TableFile;
import com.nivaro.velocity.offline.table.TableFormat;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.input.PlausibleTimes;
import com.nivaro.velocity.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;

/**
 * Replays an export. A pass in the order of the file gives the features that the cluster has served. If the file has
 * {@linkplain ExportTimeline displaced} events, a pass in the order of time first gives theirs. Each pass applies the rows
 * of the other too. See {@code journal/design/replay-of-history.md}.
 */
public final class ExportReplay {
    private static final int BATCH_SIZE = 16_384;
    private static final int MAX_BATCH_BYTES = 12 << 20;

    private final ReplayOptions options;
    private final ExportCells cells;
    private final TableFormat format;
    private final TableFile file;
    private final Replay.Listener listener;
    private final ExportRowParser parser;
    private final ExportTimeline timeline;

    /** By row number, the outcome of each displaced event that has got another than its recorded one. */
    private final Map<Long, String> changedReasons = new HashMap<>();

    private long unknownStateCount;

    public ExportReplay(
            ReplayOptions options,
            ExportCells cells,
            ValueFormat values,
            TableFormat format,
            TableFile file,
            Replay.Listener listener) {
        this.options = options;
        this.cells = cells;
        this.format = format;
        this.file = file;
        this.listener = listener;
        parser = new ExportRowParser(options.stream(), new ExportValues(values), options.replacesGuards());
        timeline = new ExportTimeline(options);
    }

    /** Writes the events of the export. It does not complete the file. */
    public ReplayCounts replayRows() throws IOException {
        readInParallel(parser.listTimeColumnNames(), List.of("time"), parser::parseTimes, row -> {
            // The row's pass refuses it.
            if (PlausibleTimes.isEventTime(row.logTime) && (row.idempotencyKey != null || row.time > 0)) {
                timeline.addRow(row, cells.getRowNoun());
            }
        });
        ReplayCounts counts = timeline.getDisplacedCount() == 0 ? ReplayCounts.NONE : replayDisplacedEvents();
        var unexplained = new UnexplainedStates(options.stream());
        counts = runPass(new ExportFile(cells, parser, this::prepareLoggedRow), "file-order", counts, row -> {
            requireApplication(row);
            unexplained.addRow(row);
            unknownStateCount += row.hasUnknownState ? 1 : 0;
        });
        unexplained.requireNone(cells.getRowNoun());
        if (unknownStateCount > 0) {
            listener.reportMessage(
                    "%s rows have kept their recorded key state, because they depend on events that the export may lack"
                            .formatted(unknownStateCount));
        }
        return counts;
    }

    private ReplayCounts replayDisplacedEvents() throws IOException {
        listener.reportMessage(
                "%s events were logged later than --max-lateness allows, or after a later row; they get the features of their own time, and are written first"
                        .formatted(timeline.getDisplacedCount()));
        Path directory = options.workDirectory().resolve("sorted");
        var sorted = new SortedRows(directory, cells.getRowNoun());
        readInParallel(
                parser.listColumnNames(),
                parser.listRequiredNames(),
                row -> prepareSortedRow(parser.parseRow(row)).map(SortedRows.Entry::encodeRow),
                entry -> entry.ifPresent(present -> Uncheck.run(() -> sorted.addEntry(present))));
        ReplayCounts counts = runPass(sorted, "time-order", ReplayCounts.NONE, row -> {
            if (row.isWritten && row.rejection != null) {
                throw createFailure(row.number, row.rejection);
            }
            requireApplication(row);
            if (row.isWritten && !row.reason.equals(Objects.requireNonNullElse(row.recordedReason, ""))) {
                changedReasons.put(row.number, row.reason.intern());
            }
        });
        Directories.deleteRecursively(directory);
        return counts;
    }

    private Optional<InputRow> prepareSortedRow(InputRow row) {
        row.isWritten = timeline.isDisplaced(row);
        row.lowestEventTime = timeline.getLowestEventTime();
        // The cluster has not decided history at its time, and the other pass decides the rest.
        if (!options.replacesGuards() && (timeline.isHistory(row) || !row.isWritten)) {
            row.keptReason = row.findPossibleReason(options.stream());
        }
        row.logTime = timeline.findTime(row);
        // In this order, such a decision could find the event that it has not found.
        boolean hadNoEvent =
                row.idempotencyKey != null && DecisionDefinition.EVENT_NOT_FOUND.equals(row.recordedReason);
        return hadNoEvent || row.logTime > timeline.getLastDisplacedTime() ? Optional.empty() : Optional.of(row);
    }

    private InputRow prepareLoggedRow(InputRow row) {
        row.lowestEventTime = timeline.getLowestEventTime();
        if (timeline.isDisplaced(row)) {
            row.isWritten = false;
            row.keptReason =
                    changedReasons.getOrDefault(row.number, Objects.requireNonNullElse(row.recordedReason, ""));
        }
        return row;
    }

    private ReplayCounts runPass(
            RowSource source, String name, ReplayCounts earlierCounts, Consumer<ReplayRow> observer)
            throws IOException {
        Path directory = options.workDirectory().resolve(name);
        try (var replay = new Replay(options.forPass(directory), source, format, file, listener)) {
            return replay.replayRows(earlierCounts, observer);
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    /** The cluster has applied every row. Only a guard that {@code --decision} names may refuse one, as it would online. */
    private void requireApplication(ReplayRow row) {
        if (row.rejection != null && !(options.replacesGuards() && row.isTooLateForGuard())) {
            throw createFailure(row.number, row.rejection);
        }
    }

    /** Calls {@code parse} on several threads, and {@code consumer} on this one, in the order of the file. */
    private <T> void readInParallel(
            List<String> names, List<String> requiredNames, Function<LazyCells, T> parse, Consumer<T> consumer)
            throws IOException {
        List<LazyCells> batch = new ArrayList<>();
        long[] batchBytes = {0};
        Runnable processBatch = () -> {
            List<Runnable> steps = batch.parallelStream()
                    .<Runnable>map(row -> {
                        try {
                            T result = parse.apply(row);
                            return () -> consumer.accept(result);
                        } catch (VelocityException rejection) {
                            return () -> {
                                throw createFailure(row.number(), rejection);
                            };
                        }
                    })
                    .toList();
            steps.forEach(Runnable::run);
            batch.clear();
            batchBytes[0] = 0;
        };
        cells.readRows(names, requiredNames, row -> {
            batch.add(row);
            batchBytes[0] += row.byteCount();
            if (batch.size() == BATCH_SIZE || batchBytes[0] >= MAX_BATCH_BYTES) {
                processBatch.run();
            }
        });
        processBatch.run();
    }

    private IllegalArgumentException createFailure(long number, VelocityException cause) {
        return new IllegalArgumentException(
                "%s %s: %s: %s. Without this row of the export, later features would be wrong; correct the schema or the row, or remove the row"
                        .formatted(cells.getRowNoun(), number, cause.getCode().getExternalName(), cause.getMessage()),
                cause);
    }
}
