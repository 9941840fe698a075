package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.aggregate.AggregateResults;
import com.nivaro.velocity.processor.aggregate.ColumnStore;
import com.nivaro.velocity.processor.aggregate.Coverage;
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
import com.nivaro.velocity.protocol.SchemaReadiness.ColumnReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes a replica's {@link SchemaReadiness}, which its shard reports ten times per second. It examines the columns again only after
 * a change that can affect the result, so a report costs the same for every schema.
 */
public final class ReadinessTracker {
    /** A guarded event that is this late just after a switch still finds its aggregates complete. */
    private static final long GUARD_DELAY_MILLIS = 5000;

    private final PartitionWindows windows;
    private final RetentionHorizon horizon;
    private long columnChangeCount = -1;

    /** The columns that were damaged or held at {@link #columnChangeCount}. Time only ever releases a column. */
    private List<ColumnReference> suspectColumns = List.of();

    /** The awaited keys before this index are complete. */
    private int awaitedIndex;

    private @Nullable AggregateResults awaitedResults;

    public ReadinessTracker(PartitionWindows windows, RetentionHorizon horizon) {
        this.windows = windows;
        this.horizon = horizon;
    }

    /** {@code asOf} decreases only when log time is set back. */
    public SchemaReadiness getReadiness(long asOf) {
        Schema schema = windows.getSchema();
        if (columnChangeCount != windows.getColumnChangeCount()) {
            columnChangeCount = windows.getColumnChangeCount();
            awaitedIndex = 0;
            awaitedResults = null;
            suspectColumns = listUnusableColumns(asOf);
        } else if (!suspectColumns.isEmpty()) {
            suspectColumns = listUnusableColumns(asOf);
        }
        return new SchemaReadiness(
                schema.getRevision(),
                schema.isPending() && areAwaitedKeysComplete(asOf),
                suspectColumns.stream()
                        .filter(column -> canRebuild(column, asOf))
                        .toList());
    }

    List<SchemaProgress.AwaitedAggregate> listAwaitedAggregates(long asOf) {
        List<SchemaProgress.AwaitedAggregate> awaited = new ArrayList<>();
        for (KeyDefinition key : windows.getSchema().listAwaitedKeys()) {
            String streamName =
                    windows.getSchema().getStreams().get(key.streamId()).name();
            new AggregateResults(key, getColumns(key))
                    .listIncompleteAggregates(getCheckTime(key, asOf))
                    .forEach(aggregate -> awaited.add(new SchemaProgress.AwaitedAggregate(streamName, aggregate)));
        }
        return awaited;
    }

    boolean hasDeletedEvents(StreamDefinition stream, long asOf) {
        return windows.getStatistics(stream.id()).getEarliestTime() <= horizon.getExpiredTime(stream, asOf);
    }

    private boolean areAwaitedKeysComplete(long asOf) {
        List<KeyDefinition> keys = windows.getSchema().listAwaitedKeys();
        for (; awaitedIndex < keys.size(); awaitedIndex++) {
            KeyDefinition key = keys.get(awaitedIndex);
            if (awaitedResults == null) {
                awaitedResults = new AggregateResults(key, getColumns(key));
            }
            if (awaitedResults.hasIncompleteAggregate(getCheckTime(key, asOf))) {
                return false;
            }
            awaitedResults = null;
        }
        return true;
    }

    private List<ColumnReference> listUnusableColumns(long asOf) {
        List<ColumnReference> unusable = new ArrayList<>();
        for (StreamDefinition stream : windows.getSchema().getStreams()) {
            for (KeyDefinition key : stream.keys()) {
                BitSet indexes = getColumns(key).selectColumns(Coverage::isDamaged);
                indexes.or(selectHeldColumns(getColumns(key), asOf));
                indexes.stream().forEach(index -> unusable.add(new ColumnReference(stream.id(), key.index(), index)));
            }
        }
        return unusable;
    }

    /** A rebuild would take a lifetime aggregate with deleted events from the undamaged partitions too, and for ever. */
    private boolean canRebuild(ColumnReference column, long asOf) {
        ColumnStore columns =
                windows.getWindows(column.streamId(), column.keyIndex()).getColumns();
        return !(columns.getColumns().get(column.index()).window() instanceof TimeWindow.Lifetime
                && hasDeletedEvents(windows.getSchema().getStreams().get(column.streamId()), asOf));
    }

    /** Returns the columns that cannot count new events after log time was set back, since they have freed later ones. */
    private static BitSet selectHeldColumns(ColumnStore columns, long asOf) {
        BitSet selected = new BitSet();
        long latestEventTime = asOf + Limits.MAX_FUTURE_MILLIS;
        if (columns.getStore().getLatestCompletionTime() <= latestEventTime) {
            return selected;
        }
        Set<TimeWindow> heldWindows = columns.getStore().listClocks().stream()
                .filter(clock -> clock.dropsEventsOf(clock.getWindow(), latestEventTime))
                .map(TableClock::getWindow)
                .collect(Collectors.toSet());
        for (int index = 0; index < columns.getColumns().size(); index++) {
            selected.set(
                    index, heldWindows.contains(columns.getColumns().get(index).window()));
        }
        return selected;
    }

    private long getCheckTime(KeyDefinition key, long asOf) {
        return getColumns(key).getStore().keepsExpiredEntries() ? asOf - GUARD_DELAY_MILLIS : asOf;
    }

    private ColumnStore getColumns(KeyDefinition key) {
        return windows.getWindows(key.streamId(), key.index()).getColumns();
    }
}
