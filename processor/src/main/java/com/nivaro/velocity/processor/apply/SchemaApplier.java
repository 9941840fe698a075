package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.EventStatistics;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.ScanPosition;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaSource;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Applies a new version of the schema, and the backfill of its aggregates. */
public final class SchemaApplier {
    private final PartitionComponents components;
    private final PartitionWindows windows;
    private final ApplyProgress progress;
    private final ByteWriter input = new ByteWriter();

    public SchemaApplier(PartitionComponents components) {
        this.components = components;
        windows = components.windows();
        progress = components.progress();
    }

    public static void writeSchemaCommand(Schema schema, ByteWriter entry) {
        int prefixOffset = CommandType.SCHEMA.beginCommand(entry);
        schema.getSource().withoutText().write(entry.writeVarLong(schema.getVersion()));
        SizePrefix.endContent(entry, prefixOffset);
    }

    /** Applies a {@link CommandType#SCHEMA}. */
    public void applySchema(ByteReader command) {
        long version = command.readVarLong();
        Schema previous = windows.getSchema();
        Schema schema = previous.resolveSuccessor(SchemaSource.read(command));
        if (schema.getVersion() != version || schema.getRevision() <= previous.getRevision()) {
            throw new IllegalStateException("schema version=%s with revision=%s does not follow revision=%s"
                    .formatted(version, schema.getRevision(), previous.getRevision()));
        }
        List<Coverage> existing = windows.listCoverages();
        List<Coverage> running =
                existing.stream().filter(Coverage::isBackfilling).toList();
        Set<Integer> changedRetentionStreamIds = new HashSet<>();
        for (StreamDefinition stream : previous.getStreams()) {
            StreamDefinition next = schema.getStreams().get(stream.id());
            if (stream.retentionMillis() != next.retentionMillis()) {
                progress.getHorizon().retainExpiredTime(stream, progress.getLogTime());
                changedRetentionStreamIds.add(stream.id());
            }
            if (next.hasRetention() && (!stream.hasRetention() || next.retentionMillis() < stream.retentionMillis())) {
                progress.getHorizon().recordShortenedRetention(stream.id());
            }
        }
        components.changeSchema(schema);
        if (schema.getStreams().size() > previous.getStreams().size()) {
            components.erasures().resolveStreams(schema);
        }
        windows.getRules().followSchema(progress.getLogTime());
        for (StreamDefinition stream : schema.getStreams()) {
            for (KeyWindows key : windows.listWindows(stream.id())) {
                for (Coverage coverage : key.getColumns().listCoverages()) {
                    if (!existing.contains(coverage)) {
                        coverage.recordAddition(progress.getOffset(), windows.getStatistics(stream.id()));
                        if (key.getDefinition().isSecondary()) {
                            components.inbox().getLossDetector().checkAddedColumn(coverage);
                        }
                    }
                    if (schema.backfillsAfter(previous.getRevision())) {
                        coverage.requestBackfill(progress.getLogTime());
                    }
                }
                announceCoverage(key);
            }
            // Deletion is delayed only from the start of a backfill, and under the current retention.
            windows.recordDeletedTime(
                    stream.id(),
                    getExpiredTime(stream),
                    coverage -> !running.contains(coverage) || changedRetentionStreamIds.contains(stream.id()));
        }
    }

    /** Applies a {@link CommandType#BACKFILL}. Each column takes only the events that it lacks, so a repeat does nothing. */
    public void applyBackfill(ByteReader command) {
        StreamDefinition stream = windows.getSchema().getStreams().get(command.readVarInt());
        ScanPosition start = ScanPosition.read(command);
        Predicate<Coverage> continuesHere = coverage ->
                coverage.isBackfilling() && coverage.getScanPosition().hasReached(start);
        EventAggregator aggregator = new EventAggregator(stream, components);
        FieldValues values = new FieldValues(stream.fields());
        long logTime = progress.getLogTime();
        Map<Coverage, Long> fedCounts = new HashMap<>();
        windows.listCoverages(stream.id()).stream()
                .filter(windows::countsBackfilledEvents)
                .forEach(coverage -> fedCounts.put(coverage, 0L));
        for (int tag = command.readByte(); tag != BackfillBatch.TAG_END; tag = command.readByte()) {
            byte[] recordKey = command.readSizedBytes();
            EventRecord event = EventRecord.decode(command.readSizedBytes());
            if (windows.getTombstones().containsKeyOf(recordKey)) {
                continue;
            }
            if (tag == BackfillBatch.TAG_FIRST_VERSION) {
                windows.recordMissedUpdate(stream.id(), coverage -> !coverage.includesEvent(recordKey, event.offset()));
            }
            fedCounts.replaceAll(
                    (coverage, count) -> count + (coverage.includesEvent(recordKey, event.offset()) ? 0 : 1));
            aggregator.backfillEvent(
                    recordKey,
                    event,
                    event.loadFields(values),
                    coverage -> continuesHere.test(coverage)
                            && !coverage.includesEvent(recordKey, event.offset())
                            && event.time() > coverage.getCutoff(logTime));
        }
        aggregator.applyQueuedInputs();
        ScanPosition end = ScanPosition.read(command);
        long passedEventCount = command.readVarLong();
        if (end.isEnd()) {
            windows.recordDeletedTime(stream.id(), windows.getLookupCutoff(stream, getExpiredTime(stream), logTime));
        }
        for (KeyWindows key : windows.listWindows(stream.id())) {
            List<Coverage> advancing = key.getColumns().listCoverages().stream()
                    .filter(continuesHere)
                    .filter(coverage -> !coverage.getScanPosition().hasReached(end))
                    .toList();
            advancing.forEach(
                    coverage -> coverage.advanceBackfill(end, fedCounts.getOrDefault(coverage, passedEventCount)));
            if (end.isEnd() && !advancing.isEmpty()) {
                advancing.forEach(coverage -> coverage.completeBackfill(
                        logTime,
                        fedCounts.containsKey(coverage) && coverage.hasPassedAllEvents()
                                ? EventStatistics.NO_TIME
                                : Math.max(findDeletedTime(stream), findErasedTime(key, coverage))));
                announceCoverage(key);
            }
        }
    }

    private long getExpiredTime(StreamDefinition stream) {
        return progress.getHorizon().getExpiredTime(stream, progress.getLogTime());
    }

    /**
     * A backfill omits erased events, which the older columns of a secondary key still count. If an {@code avg} or a {@code
     * stddev} can combine such a column with that of {@code coverage}, this returns the time up to which they can differ.
     * A later version can add that aggregate without adding a column, so it need not be declared yet.
     */
    private long findErasedTime(KeyWindows key, Coverage coverage) {
        KeyDefinition definition = key.getDefinition();
        if (!definition.isSecondary() || !key.getColumns().canCombineWithOtherEvents(coverage)) {
            return EventStatistics.NO_TIME;
        }
        long erasedTime = windows.computeErasedTimes()[definition.streamId()];
        return erasedTime == SchemaProgress.NO_ERASURE ? EventStatistics.NO_TIME : erasedTime;
    }

    /** Returns the time up to which the stream's retention may have deleted events. */
    private long findDeletedTime(StreamDefinition stream) {
        long expiredTime = getExpiredTime(stream);
        return windows.getStatistics(stream.id()).getEarliestTime() <= expiredTime
                ? expiredTime
                : EventStatistics.NO_TIME;
    }

    /**
     * A secondary key's holders get the announcement as a delta, and so after the deltas that it describes. It is sent
     * even if empty: a current read then waits for the new version, and cannot show a dropped aggregate that lacks events.
     */
    private void announceCoverage(KeyWindows key) {
        List<Coverage> coverages = key.getColumns().listCoverages();
        if (!key.getDefinition().isSecondary()) {
            coverages.forEach(coverage -> coverage.recordMissingTime(0, coverage.getOwnMissingTime()));
        } else {
            input.clear();
            key.writeCoverageInput(components.outbox().getPartition(), input);
            components.outbox().broadcastDelta(progress.getOffset(), input);
        }
    }
}
