package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.aggregate.AggregateResults;
import com.nivaro.velocity.processor.aggregate.ColumnStore;
import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.EventStatistics;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.processor.window.TableClock;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.SchemaReadiness;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers {@code READ_SCHEMA_PROGRESS}. Deltas report the coverage of secondary keys, so it waits for them. */
public record SchemaProgressRead(PartitionWindows windows, RetentionHorizon horizon) implements PreparedRead {
    /** A guarded event that is this late just after a switch still finds its aggregates complete. */
    private static final long GUARD_DELAY_MILLIS = 5000;

    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public boolean isSecondaryKey() {
        return true;
    }

    @Override
    public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
        Schema schema = windows.getSchema();
        new SchemaProgress(
                        schema.getVersion(),
                        schema.getStreams().stream()
                                .map(stream -> describeStream(stream.id(), asOf))
                                .toList(),
                        getReadiness(asOf),
                        schema.getStreams().stream()
                                .filter(stream -> hasDeletedEvents(stream, asOf))
                                .map(StreamDefinition::id)
                                .toList(),
                        listAwaitedAggregates(asOf),
                        schema.getStreams().stream()
                                .map(stream -> new SchemaProgress.Expiry(
                                        asOf,
                                        horizon.getExpiredTime(stream, asOf),
                                        windows.getStatistics(stream.id()).getEarliestTime()))
                                .toList(),
                        Arrays.stream(windows.computeErasedTimes()).boxed().toList())
                .write(answer);
    }

    public SchemaReadiness getReadiness(long asOf) {
        Schema schema = windows.getSchema();
        List<SchemaReadiness.ColumnReference> damagedColumns = new ArrayList<>();
        for (StreamDefinition stream : schema.getStreams()) {
            for (KeyDefinition key : stream.keys()) {
                ColumnStore columns =
                        windows.getWindows(stream.id(), key.index()).getColumns();
                BitSet indexes = columns.selectColumns(Coverage::isDamaged);
                indexes.or(selectHeldColumns(columns, asOf));
                // A rebuild would take such a lifetime aggregate from the undamaged partitions too, and for ever.
                indexes.stream()
                        .filter(index -> !(columns.getColumns().get(index).window() instanceof TimeWindow.Lifetime
                                && hasDeletedEvents(stream, asOf)))
                        .forEach(index -> damagedColumns.add(
                                new SchemaReadiness.ColumnReference(stream.id(), key.index(), index)));
            }
        }
        return new SchemaReadiness(
                schema.getRevision(),
                schema.isPending() && listAwaitedAggregates(asOf).isEmpty(),
                damagedColumns);
    }

    /** Returns the columns that cannot count new events after log time was set back, since they have freed later ones. */
    private static BitSet selectHeldColumns(ColumnStore columns, long asOf) {
        BitSet selected = new BitSet();
        for (TableClock clock : columns.getStore().listClocks()) {
            for (int index = 0; index < columns.getColumns().size(); index++) {
                if (clock.dropsEventsOf(columns.getColumns().get(index).window(), asOf + Limits.MAX_FUTURE_MILLIS)) {
                    selected.set(index);
                }
            }
        }
        return selected;
    }

    private List<SchemaProgress.AwaitedAggregate> listAwaitedAggregates(long asOf) {
        List<SchemaProgress.AwaitedAggregate> awaited = new ArrayList<>();
        for (KeyDefinition key : windows.getSchema().listAwaitedKeys()) {
            String streamName =
                    windows.getSchema().getStreams().get(key.streamId()).name();
            ColumnStore columns =
                    windows.getWindows(key.streamId(), key.index()).getColumns();
            new AggregateResults(key, columns)
                    .listIncompleteAggregates(
                            columns.getStore().keepsExpiredEntries() ? asOf - GUARD_DELAY_MILLIS : asOf)
                    .forEach(aggregate -> awaited.add(new SchemaProgress.AwaitedAggregate(streamName, aggregate)));
        }
        return awaited;
    }

    private boolean hasDeletedEvents(StreamDefinition stream, long asOf) {
        return windows.getStatistics(stream.id()).getEarliestTime() <= horizon.getExpiredTime(stream, asOf);
    }

    private SchemaProgress.Stream describeStream(int streamId, long asOf) {
        EventStatistics statistics = windows.getStatistics(streamId);
        List<Coverage> coverages = windows.listCoverages(streamId);
        List<KeyWindows> keys = windows.listWindows(streamId);
        return new SchemaProgress.Stream(
                statistics.getCount(),
                statistics.getCount() == 0 ? 0 : statistics.getLatestTime() - statistics.getEarliestTime(),
                coverages.stream().anyMatch(Coverage::isBackfilling),
                coverages.stream()
                        .mapToLong(Coverage::getPendingEventCount)
                        .max()
                        .orElse(0),
                keys.stream()
                        .map(key -> key.getColumns().getStore().getKeyCount())
                        .toList(),
                keys.stream()
                        .flatMap(key -> key.listIncompleteAggregates(asOf).stream())
                        .toList());
    }
}
