package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.FieldCodec;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.SchemaCodec;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.definition.TimeZoneTable;
import com.nivaro.velocity.protocol.SchemaReadiness.ColumnReference;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The aggregates that each key has computed over time. The layout of checkpoints and deltas follows from it, and it is
 * all that a partition needs of the versions before the latest. A revision that changes no aggregate adds nothing,
 * unless it renames one that returns strings: {@link HashAggregates} needs those names.
 */
public record AggregateHistory(List<Entry> entries) {
    static final AggregateHistory EMPTY = new AggregateHistory(List.of());

    /**
     * The aggregates that a key computes from {@code revision} on, including those of a pending version.
     *
     * @param isInitial whether the revision creates the stream, so that the aggregates have all its events
     * @param rebuiltColumns the indexes, before this entry, of the columns that start again without events
     * @param shortenings the new columns that take over the state of one that the entry drops
     */
    public record Entry(
            long revision,
            int streamId,
            int keyIndex,
            boolean isInitial,
            List<AggregateDefinition> aggregates,
            List<Integer> rebuiltColumns,
            List<Shortening> shortenings) {}

    /**
     * A column that had a sliding window of {@code previousLengthMillis} before its entry.
     *
     * @param columnIndex in the {@code KeyWindows#listColumns} of the entry's aggregates
     */
    public record Shortening(int columnIndex, long previousLengthMillis) {}

    boolean hasShortenings() {
        return entries.stream().anyMatch(entry -> !entry.shortenings.isEmpty());
    }

    /** Returns the entries of {@code key}, with the newest last. */
    public List<Entry> listEntries(KeyDefinition key) {
        return entries.stream()
                .filter(entry -> entry.streamId == key.streamId() && entry.keyIndex == key.index())
                .toList();
    }

    /** Returns the aggregates that {@code key} computes now. */
    public List<AggregateDefinition> listAggregates(KeyDefinition key) {
        return findLatest(entries, key.streamId(), key.index())
                .map(Entry::aggregates)
                .orElse(List.of());
    }

    /** Returns whether {@code key} has computed {@code aggregate} ever since its stream was created. */
    boolean isOriginal(KeyDefinition key, AggregateDefinition aggregate) {
        List<Entry> keyEntries = listEntries(key);
        Computation computation = Computation.describeAggregate(aggregate);
        return !keyEntries.isEmpty()
                && keyEntries.getFirst().isInitial
                && keyEntries.stream()
                        .allMatch(entry ->
                                Computation.describeAggregates(entry.aggregates).contains(computation));
    }

    /** Adds an entry for each key of {@code streams} that is new, or for which {@code aggregatesByKey} has changed. */
    AggregateHistory addRevision(
            long revision,
            List<StreamDefinition> streams,
            Function<KeyDefinition, List<AggregateDefinition>> aggregatesByKey) {
        return addRevision(revision, streams, aggregatesByKey, _ -> List.of());
    }

    AggregateHistory addRevision(
            long revision,
            List<StreamDefinition> streams,
            Function<KeyDefinition, List<AggregateDefinition>> aggregatesByKey,
            Function<KeyDefinition, List<Shortening>> shorteningsByKey) {
        List<Entry> nextEntries = new ArrayList<>(entries);
        for (StreamDefinition stream : streams) {
            boolean isInitial = findLatest(entries, stream.id(), 0).isEmpty();
            for (KeyDefinition key : stream.keys()) {
                List<AggregateDefinition> aggregates = aggregatesByKey.apply(key);
                if (findLatest(entries, stream.id(), key.index())
                        .filter(latest -> describeSet(latest.aggregates).equals(describeSet(aggregates)))
                        .filter(latest -> listTextNames(latest.aggregates).containsAll(listTextNames(aggregates)))
                        .isEmpty()) {
                    nextEntries.add(new Entry(
                            revision,
                            stream.id(),
                            key.index(),
                            isInitial,
                            aggregates,
                            List.of(),
                            shorteningsByKey.apply(key)));
                }
            }
        }
        return new AggregateHistory(List.copyOf(nextEntries));
    }

    AggregateHistory addRebuild(long revision, List<StreamDefinition> streams, Collection<ColumnReference> columns) {
        List<Entry> nextEntries = new ArrayList<>(entries);
        for (KeyDefinition key :
                streams.stream().flatMap(stream -> stream.keys().stream()).toList()) {
            List<Integer> indexes = columns.stream()
                    .filter(column -> column.streamId() == key.streamId() && column.keyIndex() == key.index())
                    .map(ColumnReference::index)
                    .distinct()
                    .toList();
            if (!indexes.isEmpty()) {
                nextEntries.add(new Entry(
                        revision, key.streamId(), key.index(), false, listAggregates(key), indexes, List.of()));
            }
        }
        return new AggregateHistory(List.copyOf(nextEntries));
    }

    /** An aggregate is its index + 1 in the key's previous entry, or 0 and its definition. */
    void write(TimeZoneTable zones, boolean hasShortenings, ByteWriter writer) {
        writer.writeVarLong(entries.size());
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            List<AggregateDefinition> previous = findLatest(entries.subList(0, index), entry.streamId, entry.keyIndex)
                    .map(Entry::aggregates)
                    .orElse(List.of());
            List<Computation> computations = Computation.describeAggregates(previous);
            writer.writeVarLong(entry.revision).writeVarLong(entry.streamId).writeVarLong(entry.keyIndex);
            writer.writeBoolean(entry.isInitial).writeList(entry.aggregates, (aggregate, out) -> {
                int sameIndex = computations.indexOf(Computation.describeAggregate(aggregate));
                boolean needsName = sameIndex >= 0
                        && HashAggregates.returnsText(aggregate)
                        && !previous.get(sameIndex).name().equals(aggregate.name());
                int previousIndex = needsName ? -1 : sameIndex;
                out.writeVarLong(previousIndex + 1L);
                if (previousIndex < 0) {
                    SchemaCodec.writeAggregate(aggregate, zones, out);
                }
            });
            writer.writeList(entry.rebuiltColumns, (column, out) -> out.writeVarLong(column));
            if (hasShortenings) {
                writer.writeList(
                        entry.shortenings,
                        (shortening, out) ->
                                out.writeVarLong(shortening.columnIndex).writeVarLong(shortening.previousLengthMillis));
            }
        }
    }

    static AggregateHistory read(
            ByteReader reader, List<StreamDefinition> streams, TimeZoneTable zones, boolean hasShortenings) {
        List<Entry> entries = new ArrayList<>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            long revision = reader.readVarLong();
            StreamDefinition stream = FieldCodec.readReference(reader, streams);
            int keyIndex = FieldCodec.readReference(reader, stream.keys()).index();
            boolean isInitial = reader.readBoolean();
            // Keys first appear in the order of their ids, and only together with their stream as initial ones.
            boolean followsLowerKey = keyIndex > 0
                    ? findLatest(entries, stream.id(), keyIndex - 1).isPresent()
                    : stream.id() == 0
                            || findLatest(entries, stream.id() - 1, 0).isPresent();
            Optional<Entry> latest = findLatest(entries, stream.id(), keyIndex);
            FieldCodec.requireValid(
                    followsLowerKey
                            && !(isInitial && latest.isPresent())
                            && revision >= (entries.isEmpty() ? 1 : entries.getLast().revision),
                    "history of aggregates");
            List<AggregateDefinition> previous = latest.map(Entry::aggregates).orElse(List.of());
            List<AggregateDefinition> aggregates = reader.readList(input -> {
                int reference = input.readVarInt();
                FieldCodec.requireValid(reference <= previous.size(), "reference to an aggregate");
                return reference == 0
                        ? SchemaCodec.readAggregate(input, stream.fields(), zones)
                        : previous.get(reference - 1);
            });
            entries.add(new Entry(
                    revision,
                    stream.id(),
                    keyIndex,
                    isInitial,
                    aggregates,
                    reader.readList(ByteReader::readVarInt),
                    hasShortenings
                            ? reader.readList(input -> new Shortening(input.readVarInt(), input.readVarLong()))
                            : List.of()));
        }
        return new AggregateHistory(List.copyOf(entries));
    }

    /** Returns whether every key of {@code streams} has an entry, and computes all its aggregates. */
    boolean coversStreams(List<StreamDefinition> streams) {
        return streams.stream()
                .flatMap(stream -> stream.keys().stream())
                .allMatch(key -> findLatest(entries, key.streamId(), key.index())
                        .filter(latest -> describeSet(latest.aggregates).containsAll(describeSet(key.aggregates())))
                        .isPresent());
    }

    private static List<String> listTextNames(List<AggregateDefinition> aggregates) {
        return aggregates.stream()
                .filter(HashAggregates::returnsText)
                .map(AggregateDefinition::name)
                .toList();
    }

    private static Set<Computation> describeSet(List<AggregateDefinition> aggregates) {
        return Set.copyOf(Computation.describeAggregates(aggregates));
    }

    private static Optional<Entry> findLatest(List<Entry> entries, int streamId, int keyIndex) {
        return entries.reversed().stream()
                .filter(entry -> entry.streamId == streamId && entry.keyIndex == keyIndex)
                .findFirst();
    }
}
