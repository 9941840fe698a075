package com.nivaro.velocity.testkit.load;

import com.nivaro.velocity.client.Aggregates;
import com.nivaro.velocity.testkit.history.ViolationKind;
import com.nivaro.velocity.testkit.history.ViolationLog;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Aggregates named {@code NAME_copy_N}, whose filter accepts every event. They have the value of {@code NAME}, but a
 * state of their own, so the value of a schema change or a backfill is checked without a model of either.
 */
public final class AggregateCopies {
    private static final String INFIX = "_copy_";
    private static final Pattern ORIGINAL_LINE = Pattern.compile(
            "(?m)^( +(?:%s|%s)): \\{((?:(?!where).)*)}$".formatted(PaymentsSchema.COUNT, PaymentsSchema.SPEND));

    private AggregateCopies() {}

    /**
     * Returns {@code schemaText} with copies of each count and spend that it declares on one line.
     *
     * @param filterByCopyId any number gives a filter of its own; an odd one reads a mutable field
     */
    public static String addCopies(String schemaText, Map<Integer, Integer> filterByCopyId) {
        return ORIGINAL_LINE
                .matcher(schemaText)
                .replaceAll(line -> Matcher.quoteReplacement(line.group()
                        + filterByCopyId.entrySet().stream()
                                .map(copy -> "\n%s%s%s: {%s, where: \"%s\"}"
                                        .formatted(
                                                line.group(1),
                                                INFIX,
                                                copy.getKey(),
                                                line.group(2),
                                                formatFilter(copy.getValue())))
                                .collect(Collectors.joining())));
    }

    /** A complete copy must equal its original. An incomplete one covers a subset of the events. */
    static void checkCopies(Aggregates aggregates, ViolationLog violations, Supplier<String> answerDescription) {
        for (String name : aggregates.getNames()) {
            int infixIndex = name.indexOf(INFIX);
            if (infixIndex > 0) {
                long expected = aggregates.getLong(name.substring(0, infixIndex));
                long actual = aggregates.getLong(name);
                if (actual != expected
                        && (actual > expected
                                || actual < 0
                                || !aggregates.getIncompleteNames().contains(name))) {
                    violations.add(
                            ViolationKind.WRONG_ADDED_AGGREGATE,
                            () -> "%s has %s=%s, expected %s"
                                    .formatted(answerDescription.get(), name, actual, expected));
                }
            }
        }
    }

    private static String formatFilter(int filter) {
        return "event.%s + %s >= 0"
                .formatted(filter % 2 == 0 ? PaymentsSchema.AMOUNT : PaymentsSchema.REFUNDED, Math.abs(filter));
    }
}
