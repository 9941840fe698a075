package com.nivaro.velocity.processor.change;

import com.nivaro.velocity.processor.aggregate.Column;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.WindowShortenings;
import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FeatureSetDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.SchemaProgress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists what differs between two consecutive versions of a schema, for an operator. */
public final class SchemaChanges {
    /**
     * One difference.
     *
     * @param action {@code add}, {@code change} or {@code drop}
     * @param kind such as {@code aggregate}
     * @param name qualified by its stream, and by its key if it is an aggregate
     * @param memoryBytes the estimated window state that it adds in each zone
     */
    public record Change(String action, String kind, String name, long memoryBytes) {}

    private final List<SchemaProgress> partitions;
    private final List<Change> changes = new ArrayList<>();
    private final Schema beforeSchema;
    private final Schema afterSchema;

    /** {@code partitions} describes the stored data, and is empty if there is no cluster. */
    public SchemaChanges(Schema before, Schema after, List<SchemaProgress> partitions) {
        this.partitions = partitions;
        beforeSchema = before;
        afterSchema = after;
        for (StreamDefinition stream : after.getDeclaredStreams()) {
            if (stream.id() < before.getStreams().size()) {
                compareStreams(before.getStreams().get(stream.id()), stream);
            } else {
                addChange("add", "stream", stream.name());
            }
        }
    }

    public long getMemoryBytes() {
        return changes.stream().mapToLong(Change::memoryBytes).sum();
    }

    public List<Change> getChanges() {
        return List.copyOf(changes);
    }

    private void compareStreams(StreamDefinition before, StreamDefinition after) {
        compareFields("field", before.fields(), after.fields(), after);
        compareFields("state field", before.stateFields(), after.stateFields(), after);
        for (KeyDefinition key : after.keys()) {
            String keyName = after.name() + "." + key.name();
            addDifference(
                    "key",
                    keyName,
                    key.index() >= before.keys().size() || before.hasDroppedKey(key.index()) ? null : keyName,
                    after.hasDroppedKey(key.index()) ? null : keyName);
            compareKeys(findElement(before.keys(), key.index()), key, after);
        }
        for (int id = 0; id < after.decisions().size(); id++) {
            DecisionDefinition decision = after.decisions().get(id);
            DecisionDefinition previous = findElement(before.decisions(), id);
            if (previous != null && previous.hasSameCompiledForm(decision)) {
                continue;
            }
            addDifference(
                    "decision",
                    after.name() + "." + decision.name(),
                    previous == null || previous.isDropped() ? null : previous.fingerprint(),
                    decision.isDropped() ? null : decision.fingerprint());
        }
        Stream.concat(before.featureSets().stream(), after.featureSets().stream())
                .map(FeatureSetDefinition::name)
                .distinct()
                .forEach(name -> addDifference(
                        "feature set",
                        after.name() + "." + name,
                        before.findFeatureSet(name),
                        after.findFeatureSet(name)));
        addDifference("required_decision", after.name(), before.requiredDecisionIndex(), after.requiredDecisionIndex());
        addDifference("retention", after.name(), before.retentionMillis(), after.retentionMillis());
    }

    private void compareFields(
            String kind, List<FieldDefinition> before, List<FieldDefinition> after, StreamDefinition stream) {
        for (FieldDefinition field : after) {
            FieldDefinition previous = findElement(before, field.id());
            if (previous == null
                    || previous.min() != field.min()
                    || previous.max() != field.max()
                    || !previous.hasSameDefault(field)) {
                addChange(previous == null ? "add" : "change", kind, stream.name() + "." + field.name());
            }
        }
    }

    private void compareKeys(@Nullable KeyDefinition before, KeyDefinition after, StreamDefinition stream) {
        String keyName = stream.name() + "." + after.name();
        Set<Column> countedColumns =
                new HashSet<>(KeyWindows.listColumns(beforeSchema.getHistory().listAggregates(after)));
        countedColumns.addAll(WindowShortenings.listShortenedColumns(afterSchema, after));
        MemoryEstimate estimate = MemoryEstimate.create(stream.id(), before, partitions);
        for (String name : after.aggregateNames()) {
            List<Column> columns = findColumns(after, name);
            String action = findAction(before == null ? null : findColumns(before, name), columns);
            if (action != null) {
                List<Column> requiredColumns = Objects.requireNonNullElse(columns, List.of());
                long memoryBytes = requiredColumns.stream()
                        .filter(countedColumns::add)
                        .mapToLong(estimate::estimateBytes)
                        .sum();
                changes.add(new Change(action, "aggregate", keyName + "." + name, memoryBytes));
            }
        }
    }

    private void addDifference(String kind, String name, @Nullable Object before, @Nullable Object after) {
        String action = findAction(before, after);
        if (action != null) {
            addChange(action, kind, name);
        }
    }

    private void addChange(String action, String kind, String name) {
        changes.add(new Change(action, kind, name, 0));
    }

    private static @Nullable String findAction(@Nullable Object before, @Nullable Object after) {
        if (Objects.equals(before, after)) {
            return null;
        }
        return before == null ? "add" : after == null ? "drop" : "change";
    }

    private static @Nullable List<Column> findColumns(KeyDefinition key, String aggregateName) {
        AggregateDefinition aggregate = key.findAggregate(aggregateName);
        return aggregate == null ? null : Column.listColumns(aggregate);
    }

    private static <T> @Nullable T findElement(List<T> elements, int index) {
        return index < elements.size() ? elements.get(index) : null;
    }
}
