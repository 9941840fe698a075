package com.nivaro.velocity.processor.schema;

import com.nivaro.velocity.processor.definition.AggregateDefinition;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.KeyDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The step from the streams that serve to those that a new version declares. */
record Transition(List<StreamDefinition> serving, List<StreamDefinition> declared) {
    /**
     * Returns the declared keys, with only those aggregates that must be complete before the version serves: the ones
     * that replace a served aggregate of their name, and the ones that a decision begins to read.
     */
    List<KeyDefinition> listAwaitedKeys(AggregateHistory history) {
        return declared.stream()
                .limit(serving.size())
                .flatMap(stream -> stream.keys().stream())
                .map(key -> key.withAggregates(key.aggregates().stream()
                        .filter(aggregate -> isRedefined(key, aggregate) || isNewlyRead(key, aggregate))
                        .filter(aggregate -> !history.isOriginal(key, aggregate))
                        .toList()))
                .filter(key -> !key.aggregates().isEmpty())
                .toList();
    }

    /** Returns whether the version can serve at once, because each awaited aggregate is a shorter window of a served one. */
    boolean awaitsOnlyShortenings(AggregateHistory history, Shortenings.Planner planner) {
        return listAwaitedKeys(history).stream().allMatch(awaited -> {
            Shortenings shortenings = findShortenings(awaited, history, planner);
            return shortenings != null
                    && awaited.aggregates().stream()
                            .allMatch(aggregate -> shortenings.needsNoBackfill(aggregate)
                                    && shortenings.shortensServed(aggregate)
                                    && (!isNewlyRead(awaited, aggregate) || wasNameRead(awaited, aggregate)));
        });
    }

    /** Returns null for a new key. */
    @Nullable
    Shortenings findShortenings(KeyDefinition key, AggregateHistory history, Shortenings.Planner planner) {
        int streamId = key.streamId();
        return streamId < serving.size()
                        && key.index() < serving.get(streamId).keys().size()
                ? planner.planShortenings(
                        serving.get(streamId).keys().get(key.index()),
                        declared.get(streamId).keys().get(key.index()),
                        history)
                : null;
    }

    /** Returns the streams that serve while the version is pending: the present behaviour, with all the declared ids. */
    List<StreamDefinition> listInterimStreams() {
        return mergeById(serving, declared, Transition::extendStream, stream -> stream);
    }

    private boolean isRedefined(KeyDefinition key, AggregateDefinition aggregate) {
        List<KeyDefinition> servedKeys = serving.get(key.streamId()).keys();
        AggregateDefinition served =
                key.index() < servedKeys.size() ? servedKeys.get(key.index()).findAggregate(aggregate.name()) : null;
        return served != null
                && !Computation.describeAggregate(served).equals(Computation.describeAggregate(aggregate));
    }

    private boolean isNewlyRead(KeyDefinition key, AggregateDefinition aggregate) {
        StreamDefinition before = serving.get(key.streamId());
        StreamDefinition after = declared.get(key.streamId());
        Computation computation = Computation.describeAggregate(aggregate);
        return IntStream.range(0, after.decisions().size())
                .anyMatch(id -> readsComputation(after, id, key.index(), computation)
                        && (!readsComputation(before, id, key.index(), computation)
                                || (id == after.requiredDecisionIndex() && id != before.requiredDecisionIndex())));
    }

    /** Returns whether no decision begins to depend on the served aggregate of that name, which may lack events. */
    private boolean wasNameRead(KeyDefinition key, AggregateDefinition aggregate) {
        StreamDefinition before = serving.get(key.streamId());
        StreamDefinition after = declared.get(key.streamId());
        Computation previous = Computation.describeAggregate(
                Objects.requireNonNull(before.keys().get(key.index()).findAggregate(aggregate.name())));
        return after.requiredDecisionIndex() == before.requiredDecisionIndex()
                && IntStream.range(0, after.decisions().size())
                        .filter(id ->
                                readsComputation(after, id, key.index(), Computation.describeAggregate(aggregate)))
                        .allMatch(id -> readsComputation(before, id, key.index(), previous));
    }

    private static boolean readsComputation(
            StreamDefinition stream, int decisionIndex, int keyIndex, Computation computation) {
        List<String> names = decisionIndex < stream.decisions().size()
                ? stream.decisions().get(decisionIndex).listAggregateNames(keyIndex)
                : List.of();
        return !names.isEmpty()
                && stream.keys().get(keyIndex).aggregates().stream()
                        .filter(aggregate -> names.contains(aggregate.name()))
                        .map(Computation::describeAggregate)
                        .anyMatch(computation::equals);
    }

    private static StreamDefinition extendStream(StreamDefinition before, StreamDefinition after) {
        return new StreamDefinition(
                before.id(),
                before.name(),
                extendFields(before.fields(), after.fields()),
                mergeById(
                        before.keys(),
                        after.keys(),
                        (served, key) -> key.withAggregates(served.aggregates()),
                        key -> key.withAggregates(List.of())),
                extendFields(before.stateFields(), after.stateFields()),
                mergeById(
                        before.decisions(),
                        after.decisions(),
                        (served, decision) ->
                                served.withParameters(extendFields(served.parameters(), decision.parameters())),
                        DecisionDefinition::toDropped),
                before.requiredDecisionIndex(),
                before.retentionMillis(),
                before.hashAlgorithm(),
                before.featureSets());
    }

    private static List<FieldDefinition> extendFields(List<FieldDefinition> before, List<FieldDefinition> after) {
        return mergeById(before, after, (served, _) -> served, field -> field);
    }

    private static <T> List<T> mergeById(
            List<T> before, List<T> after, BinaryOperator<T> mergeExisting, UnaryOperator<T> convertNew) {
        return IntStream.range(0, after.size())
                .mapToObj(id -> id < before.size()
                        ? mergeExisting.apply(before.get(id), after.get(id))
                        : convertNew.apply(after.get(id)))
                .toList();
    }
}
