package com.nivaro.velocity.testkit.scorer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Compares one answer with the model. An answer that names no offsets may cover any prefix, in each partition, of the events
 * that were in flight. All its values must be those of one such combination.
 */
final class AnswerComparison {
    /** With more combinations, only the monotonic features are checked, against their bounds. */
    private static final int MAX_COMBINATION_COUNT = 64;

    private static final double MAX_RELATIVE_ERROR = 1e-14;

    private final Map<String, FeatureDefinition> features;
    private final KeyAnswer answer;
    private final List<ModelEvent> possibleEvents;
    private final boolean lacksRequiredEvent;
    /** For each partition with an uncertain event: 0, and the offsets of those events. */
    private final Map<Integer, List<Long>> cutsByPartition = new TreeMap<>();

    /** {@code events} are all those of the key, in {@link ModelEvent#TIME_ORDER}. */
    AnswerComparison(Map<String, FeatureDefinition> features, KeyAnswer answer, List<ModelEvent> events) {
        this.features = features;
        this.answer = answer;
        possibleEvents = events.stream().filter(answer::mayCover).toList();
        lacksRequiredEvent = events.stream().anyMatch(event -> answer.mustCover(event) && !answer.mayCover(event));
        for (ModelEvent event : possibleEvents) {
            if (!answer.mustCover(event)) {
                cutsByPartition
                        .computeIfAbsent(event.partition(), _ -> new ArrayList<>(List.of(0L)))
                        .add(event.offset());
            }
        }
    }

    boolean isExact() {
        return countCombinations() <= MAX_COMBINATION_COUNT;
    }

    /** Describes a wrong value, if there is one. */
    Optional<String> findViolation() {
        if (!answer.values().keySet().equals(features.keySet())) {
            return Optional.of(
                    "the features %s, expected %s".formatted(answer.values().keySet(), features.keySet()));
        }
        if (lacksRequiredEvent) {
            return Optional.of("a staleness by which it would include its own event");
        }
        if (!isExact()) {
            return findValueOutOfBounds();
        }
        Optional<String> difference = findDifference(selectEvents(0));
        return difference.filter(_ -> IntStream.range(1, (int) countCombinations())
                .allMatch(
                        combination -> findDifference(selectEvents(combination)).isPresent()));
    }

    private double countCombinations() {
        return cutsByPartition.values().stream().mapToDouble(List::size).reduce(1, (product, count) -> product * count);
    }

    /** Combination 0 has no uncertain event. */
    private List<ModelEvent> selectEvents(int combination) {
        Map<Integer, Long> cutByPartition = new HashMap<>();
        int remainder = combination;
        for (Map.Entry<Integer, List<Long>> entry : cutsByPartition.entrySet()) {
            cutByPartition.put(
                    entry.getKey(),
                    entry.getValue().get(remainder % entry.getValue().size()));
            remainder /= entry.getValue().size();
        }
        return cutByPartition.isEmpty()
                ? possibleEvents
                : possibleEvents.stream()
                        .filter(event -> answer.mustCover(event)
                                || event.offset() <= cutByPartition.getOrDefault(event.partition(), 0L))
                        .toList();
    }

    private Optional<String> findDifference(List<ModelEvent> events) {
        for (Map.Entry<String, FeatureDefinition> feature : features.entrySet()) {
            Object expected = feature.getValue().computeValue(events, answer.asOfMillis());
            Object actual = answer.values().get(feature.getKey());
            boolean isEqual = (expected instanceof Double mean && actual instanceof Double actualMean)
                    ? Math.abs(mean - actualMean) <= MAX_RELATIVE_ERROR * mean
                    : Objects.equals(expected, actual);
            if (!isEqual) {
                return Optional.of("%s=%s, but the model has %s".formatted(feature.getKey(), actual, expected));
            }
        }
        return Optional.empty();
    }

    private Optional<String> findValueOutOfBounds() {
        List<ModelEvent> certainEvents = selectEvents(0);
        for (Map.Entry<String, FeatureDefinition> feature : features.entrySet()) {
            Object actual = answer.values().get(feature.getKey());
            if (feature.getValue().isMonotonic()
                    && feature.getValue().computeValue(certainEvents, answer.asOfMillis()) instanceof Long minimum
                    && feature.getValue().computeValue(possibleEvents, answer.asOfMillis()) instanceof Long maximum
                    && !(actual instanceof Long value && value >= minimum && value <= maximum)) {
                return Optional.of(
                        "%s=%s, but the model has %s to %s".formatted(feature.getKey(), actual, minimum, maximum));
            }
        }
        return Optional.empty();
    }
}
