package com.nivaro.velocity.simulator.history;

import static com.nivaro.velocity.simulator.cluster.Scheduler.MILLISECOND;
import static com.nivaro.velocity.simulator.history.Invariant.P4_FEATURES_PRECEDE_EVENT;
import static com.nivaro.velocity.simulator.history.Invariant.P4_SECONDARY_FEATURES_EXCLUDE_EVENT;

import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.simulator.history.Model.Charge;
import com.nivaro.velocity.simulator.history.Operation.Append;
import com.nivaro.velocity.simulator.history.Operation.FeatureAppend;
import com.nivaro.velocity.simulator.history.Response.Appended;
import com.nivaro.velocity.simulator.history.Response.Features;
import com.nivaro.velocity.simulator.history.Response.KeyValues;
import com.nivaro.velocity.simulator.history.Response.ReadHeader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the answers to {@link FeatureAppend}s against the {@link Model}. */
final class FeatureSetChecker {
    /** Returns the highest offset of a partition that any client had seen before an instant. */
    interface SeenOffsets {
        long getSeenOffset(int partition, long beforeNanos);
    }

    private final Model model;
    private final ClockTolerance clocks;
    private final SeenOffsets seenOffsets;

    /** The appends that may have taken effect without a feature set, so that no values are kept for their retries. */
    private final Set<Append> appendsWithoutFeatures = new HashSet<>();

    private final Map<Append, Features> firstAnswers = new HashMap<>();

    /** {@code effectiveAttempts} are those that may have taken effect. */
    FeatureSetChecker(Model model, ClockTolerance clocks, SeenOffsets seenOffsets, List<Operation> effectiveAttempts) {
        this.model = model;
        this.clocks = clocks;
        this.seenOffsets = seenOffsets;
        effectiveAttempts.stream()
                .filter(operation -> !(operation instanceof FeatureAppend))
                .map(Operation::findAppend)
                .filter(Objects::nonNull)
                .forEach(appendsWithoutFeatures::add);
    }

    void checkAnswers(List<Exchange> exchanges) {
        for (Exchange exchange : exchanges) {
            if (exchange.operation() instanceof FeatureAppend request
                    && exchange.response() instanceof Appended answer) {
                Append append = request.append();
                Features features = Objects.requireNonNull(answer.features());
                Features first = firstAnswers.computeIfAbsent(append, _ -> features);
                Predicate<Append> isOfCard = other -> other.card().equals(append.card());
                Predicate<Append> isOfMerchant = other -> other.merchant().equals(append.merchant());
                checkOwnKey(features.card(), first.card(), isOfCard, answer, exchange);
                checkOwnKey(
                        features.cardMerchant(), first.cardMerchant(), isOfCard.and(isOfMerchant), answer, exchange);
                if (features.merchant() != null) {
                    checkMerchant(features.merchant(), model.listCharges(isOfMerchant), answer.original(), exchange);
                }
            }
        }
    }

    private void checkOwnKey(
            @Nullable KeyValues key,
            @Nullable KeyValues first,
            Predicate<Append> filter,
            Appended answer,
            Exchange exchange) {
        if (key == null) {
            P4_FEATURES_PRECEDE_EVENT.check(
                    answer.isDuplicate()
                            && first == null
                            && appendsWithoutFeatures.contains(
                                    exchange.operation().findAppend()),
                    "a primary or local key is missing",
                    exchange);
            return;
        }
        ReadHeader header = key.header();
        Position event = answer.original();
        long offset = event.offset() - 1;
        P4_FEATURES_PRECEDE_EVENT.check(
                header.position().equals(new Position(event.partition(), event.epoch(), offset))
                        && header.isStale() == answer.isDuplicate()
                        && (answer.isDuplicate() || header.asOf() == answer.asOf()),
                "a key has a wrong label",
                exchange);
        P4_FEATURES_PRECEDE_EVENT.check(
                first != null
                        && first.aggregates().equals(key.aggregates())
                        && first.header().asOf() == header.asOf(),
                "two answers differ",
                exchange,
                String.valueOf(first));
        // The age of a retry's values is measured in cluster time.
        P4_FEATURES_PRECEDE_EVENT.check(
                exchange.answeredNanos() >= clocks.firstFaultNanos()
                        || seenOffsets.getSeenOffset(event.partition(), computeFreshNanos(header, exchange)) <= offset,
                "a key is staler than its label",
                exchange);
        List<Charge> charges = model.listCharges(filter).stream()
                .filter(charge -> charge.position().offset() <= offset)
                .toList();
        Response.AggregateList expected =
                model.computeValues(charges, Map.of(event.partition(), offset), header.asOf(), false);
        P4_FEATURES_PRECEDE_EVENT.check(key.aggregates().matchesModel(expected), "wrong values", exchange, expected);
    }

    /** The answer names no offsets of its sources, so every combination that the rules allow is tried. */
    private void checkMerchant(KeyValues key, List<Charge> charges, Position event, Exchange exchange) {
        long freshNanos = computeFreshNanos(key.header(), exchange);
        Map<Integer, NavigableSet<Long>> cutsBySource = new TreeMap<>();
        for (Charge charge : charges) {
            NavigableSet<Long> cuts =
                    cutsBySource.computeIfAbsent(charge.position().partition(), _ -> new TreeSet<>(Set.of(0L)));
            model.streamEffectOffsets(charge).forEach(cuts::add);
        }
        cutsBySource.forEach((source, cuts) -> {
            cuts.headSet(Objects.requireNonNull(cuts.floor(seenOffsets.getSeenOffset(source, freshNanos))))
                    .clear();
            if (source == event.partition()) {
                cuts.tailSet(event.offset()).clear();
            }
        });
        P4_SECONDARY_FEATURES_EXCLUDE_EVENT.check(
                matchesAnyCut(key, charges, List.copyOf(cutsBySource.entrySet()), new HashMap<>()),
                "no allowed offsets give the merchant's values",
                exchange,
                cutsBySource);
    }

    /** Extends {@code offsets} by each cut of the first of {@code sources}. */
    private boolean matchesAnyCut(
            KeyValues key,
            List<Charge> charges,
            List<Map.Entry<Integer, NavigableSet<Long>>> sources,
            Map<Integer, Long> offsets) {
        if (!sources.isEmpty()) {
            return sources.getFirst().getValue().stream().anyMatch(cut -> {
                offsets.put(sources.getFirst().getKey(), cut);
                return matchesAnyCut(key, charges, sources.subList(1, sources.size()), offsets);
            });
        }
        List<Charge> reflected = charges.stream()
                .filter(charge -> charge.position().offset()
                        <= offsets.getOrDefault(charge.position().partition(), 0L))
                .toList();
        long asOf = key.header().asOf();
        return Model.computeTotals(reflected, asOf).equals(key.aggregates().totals())
                && key.aggregates().matchesModel(model.computeValues(reflected, offsets, asOf, true));
    }

    /** Any node can have measured the staleness, between the call and its answer. */
    private long computeFreshNanos(ReadHeader header, Exchange exchange) {
        if (!header.isStale()) {
            return exchange.sentNanos();
        }
        long stalenessNanos = Math.min(header.stalenessMillis(), Long.MAX_VALUE / 4 / MILLISECOND) * MILLISECOND;
        long spanNanos = exchange.answeredNanos() - exchange.sentNanos() + stalenessNanos;
        return clocks.computeFreshNanos(clocks.faultyNodeId(), exchange.answeredNanos(), spanNanos);
    }
}
