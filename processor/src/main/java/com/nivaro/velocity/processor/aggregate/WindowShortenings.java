package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.schema.AggregateHistory;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.Shortenings;
import com.nivaro.velocity.processor.window.TimeWindow;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The columns of one key that a version can give a shorter window in place, which needs neither a backfill nor memory. Such a
 * column has the same resolution as one that the version drops, and is as complete as that.
 */
public final class WindowShortenings implements Shortenings {
    private final KeyDefinition served;
    private final List<Column> declaredColumns;
    private final Set<Column> originalColumns;
    private final Map<Column, Column> previousByShortened = new HashMap<>();

    public WindowShortenings(KeyDefinition served, KeyDefinition declared, AggregateHistory history) {
        this.served = served;
        declaredColumns = KeyWindows.listColumns(declared.aggregates());
        originalColumns = listOriginalColumns(history.listEntries(declared));
        Set<Column> existing = Set.copyOf(KeyWindows.listColumns(history.listAggregates(declared)));
        // Running totals share their queue with the other columns of their window.
        Set<Column> available = KeyWindows.listColumns(served.aggregates()).stream()
                .filter(column ->
                        !declaredColumns.contains(column) && !(column.isReplayed() && originalColumns.contains(column)))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        // The longest windows have the fewest candidates.
        List<AggregateDefinition> aggregates = declared.aggregates().stream()
                .sorted(Comparator.comparingLong((AggregateDefinition aggregate) ->
                                aggregate.window().getTypicalLengthMillis())
                        .reversed())
                .toList();
        for (AggregateDefinition aggregate : aggregates) {
            for (Column column : Column.listColumns(aggregate)) {
                if (!existing.contains(column) && !previousByShortened.containsKey(column)) {
                    available.stream()
                            .filter(previous ->
                                    column.isShorteningOf(previous) && isAsCompleteAsServed(previous, aggregate))
                            .findFirst()
                            .ifPresent(previous -> previousByShortened.put(column, previous));
                    available.remove(previousByShortened.get(column));
                }
            }
        }
        if (declared.isSecondary()
                && previousByShortened.keySet().stream().anyMatch(column -> joinsOtherEvents(column, existing))) {
            previousByShortened.clear();
        }
    }

    /** Returns the columns of {@code key} that the revision of {@code schema} has shortened. */
    public static Collection<Column> listShortenedColumns(Schema schema, KeyDefinition key) {
        AggregateHistory.Entry latest = schema.getHistory().listEntries(key).getLast();
        return latest.revision() == schema.getRevision()
                ? mapShortenedColumns(latest).values()
                : List.of();
    }

    /** Returns the columns that {@code entry} has shortened, by their previous form. */
    static Map<Column, Column> mapShortenedColumns(AggregateHistory.Entry entry) {
        if (entry.shortenings().isEmpty()) {
            return Map.of();
        }
        List<Column> columns = KeyWindows.listColumns(entry.aggregates());
        Map<Column, Column> shortenedByPrevious = new HashMap<>();
        for (AggregateHistory.Shortening shortening : entry.shortenings()) {
            Column shortened = shortening.columnIndex() < columns.size() ? columns.get(shortening.columnIndex()) : null;
            if (shortened == null
                    || !(shortened.window() instanceof TimeWindow.Sliding window)
                    || window.lengthMillis() >= shortening.previousLengthMillis()) {
                throw new MalformedDataException("the history of aggregates has an invalid " + shortening);
            }
            shortenedByPrevious.put(shortened.withLength(shortening.previousLengthMillis()), shortened);
        }
        return shortenedByPrevious;
    }

    @Override
    public List<AggregateHistory.Shortening> listShortenings() {
        return declaredColumns.stream()
                .distinct()
                .filter(previousByShortened::containsKey)
                .map(column -> new AggregateHistory.Shortening(
                        declaredColumns.indexOf(column),
                        Objects.requireNonNull(previousByShortened.get(column))
                                .window()
                                .getTypicalLengthMillis()))
                .toList();
    }

    @Override
    public boolean needsNoBackfill(AggregateDefinition aggregate) {
        List<Column> columns = Column.listColumns(aggregate);
        return columns.stream()
                .allMatch(column -> isAsCompleteAsServed(previousByShortened.getOrDefault(column, column), aggregate));
    }

    @Override
    public boolean shortensServed(AggregateDefinition aggregate) {
        AggregateDefinition previous = served.findAggregate(aggregate.name());
        return previous != null
                && previous.function() == aggregate.function()
                && Column.listColumns(aggregate)
                        .getFirst()
                        .isShorteningOf(Column.listColumns(previous).getFirst());
    }

    /**
     * Returns whether an {@code avg} or a {@code stddev} could newly combine a shortened column with one that has other events.
     * A backfill omits erased ones, and labels its column only for the partners that it has at that time.
     */
    private boolean joinsOtherEvents(Column shortened, Set<Column> existing) {
        Column previous = Objects.requireNonNull(previousByShortened.get(shortened));
        return declaredColumns.stream()
                .filter(shortened::canCombineWith)
                .map(partner -> previousByShortened.getOrDefault(partner, partner))
                .filter(existing::contains)
                .anyMatch(partner -> !partner.window().equals(previous.window())
                        && !(originalColumns.contains(partner) && originalColumns.contains(previous)));
    }

    /** Returns the columns that a key has had ever since its stream was created, if with a longer window. */
    private static Set<Column> listOriginalColumns(List<AggregateHistory.Entry> keyEntries) {
        Set<Column> columns = new HashSet<>();
        for (AggregateHistory.Entry entry : keyEntries) {
            List<Column> entryColumns = KeyWindows.listColumns(entry.aggregates());
            if (entry.isInitial()) {
                columns.addAll(entryColumns);
            }
            mapShortenedColumns(entry).forEach((previous, shortened) -> {
                if (columns.contains(previous)) {
                    columns.add(shortened);
                }
            });
            columns.retainAll(Set.copyOf(entryColumns));
        }
        return columns;
    }

    private boolean isAsCompleteAsServed(Column column, AggregateDefinition aggregate) {
        AggregateDefinition previous = served.findAggregate(aggregate.name());
        return originalColumns.contains(column)
                || (previous != null
                        && shortensServed(aggregate)
                        && Column.listColumns(previous).contains(column));
    }
}
