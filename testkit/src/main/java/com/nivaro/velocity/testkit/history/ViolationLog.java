package com.nivaro.velocity.testkit.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Counts all violations and keeps the first few of each kind. Thread-safe. */
public final class ViolationLog {
    private static final int MAX_EXAMPLES_PER_KIND = 10;

    private final Map<ViolationKind, Long> countByKind = new EnumMap<>(ViolationKind.class);
    private final List<Violation> examples = new ArrayList<>();

    public synchronized void add(ViolationKind kind, Supplier<String> detail) {
        if (countByKind.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(new Violation(kind, detail.get()));
        }
    }

    public synchronized long getCount() {
        return countByKind.values().stream().mapToLong(Long::longValue).sum();
    }

    public synchronized Map<ViolationKind, Long> getCountByKind() {
        return new EnumMap<>(countByKind);
    }

    /** Throws {@link IllegalStateException} with the examples if there is a violation. */
    public synchronized void requireEmpty(String subject) {
        if (!examples.isEmpty()) {
            throw new IllegalStateException(examples.stream()
                    .map(Violation::toString)
                    .collect(Collectors.joining(
                            "\n", "%s has the violations %s:%n".formatted(subject, countByKind), "")));
        }
    }

    public synchronized List<Violation> getExamples() {
        return List.copyOf(examples);
    }
}
