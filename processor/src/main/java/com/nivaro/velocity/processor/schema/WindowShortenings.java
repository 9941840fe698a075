package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.aggregate.Column;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import java.util.Comparator;
import java.util.HashMap;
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
final class WindowShortenings {
    private final KeyDefinition served;
    private final List<Column> declaredColumns;
    private final Set<Column> originalColumns;
    private final Map<Column, Column> previousByShortened = new HashMap<>();

    WindowShortenings(KeyDefinition served, KeyDefinition declared, AggregateHistory history) {
        this.served = served;
        declaredColumns = KeyWindows.listColumns(declared.aggregates());
        originalColumns = history.listOriginalColumns(declared);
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

    List<AggregateHistory.Shortening> listShortenings() {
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

    /** Returns whether a declared aggregate lacks no event that the served one of its name has. */
    boolean needsNoBackfill(AggregateDefinition aggregate) {
        List<Column> columns = Column.listColumns(aggregate);
        return columns.stream()
                .allMatch(column -> isAsCompleteAsServed(previousByShortened.getOrDefault(column, column), aggregate));
    }

    /** Returns whether {@code aggregate} only shortens the served one of its name. */
    boolean shortensServed(AggregateDefinition aggregate) {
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

    private boolean isAsCompleteAsServed(Column column, AggregateDefinition aggregate) {
        AggregateDefinition previous = served.findAggregate(aggregate.name());
        return originalColumns.contains(column)
                || (previous != null
                        && shortensServed(aggregate)
                        && Column.listColumns(previous).contains(column));
    }
}
