package com.nivaro.velocity.testkit.faults;

import com.nivaro.velocity.testkit.load.AggregateCopies;
import com.nivaro.velocity.testkit.load.ExpiredConflictProbe;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The schemas that the suite applies. Each adds or redefines one of the {@link AggregateCopies}, and may drop another. The
 * first also adds a field, a decision and a stream with a retention. The later ones make that field a key and drop the decision, which gives the
 * final audit writes that can be refused.
 */
final class SchemaSequence {
    private static final int MAX_COPY_COUNT = 3;
    private static final String FIELD = "added_field: {type: string, optional: true}";
    private static final String KEY = "added_field: {count_1m: {function: count, window: 1m}}";
    private static final String DECISION =
            "added_decision: {target: event, require: [{condition: 'event.amount > 0', reason: no_amount}]}";

    private final String initialText;
    private final Map<Integer, Integer> filterByCopyId = new TreeMap<>();
    private int schemaCount;

    SchemaSequence(String initialText) {
        this.initialText = initialText;
    }

    String createNextText(SplittableRandom random) {
        if (random.nextInt(3) == 0) {
            filterByCopyId.remove(random.nextInt(MAX_COPY_COUNT));
        }
        filterByCopyId.put(random.nextInt(MAX_COPY_COUNT), ++schemaCount);
        String text = addDeclaration(AggregateCopies.addCopies(initialText, filterByCopyId), "fields", FIELD);
        text = addDeclaration(text, "streams", ExpiredConflictProbe.STREAM_DECLARATION);
        return schemaCount == 1 ? addDeclaration(text, "decisions", DECISION) : addDeclaration(text, "aggregates", KEY);
    }

    /** Inserts a line with the indentation of the first member of {@code section}. */
    private static String addDeclaration(String text, String section, String declaration) {
        return text.replaceFirst("(?m)^ *%s:\\n( +)".formatted(section), "$0%s\n$1".formatted(declaration));
    }
}
