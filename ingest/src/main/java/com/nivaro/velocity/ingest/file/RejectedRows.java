package com.nivaro.velocity.ingest.file;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rejected rows of a file with derived ids, by as much of their identifying values as could be read. */
final class RejectedRows {
    private static final int MAX_UNREADABLE_COUNT = 100;
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]+");

    /** By the columns that were valid, and then by the fingerprint of their values. */
    private final Map<BitSet, Map<Long, Long>> lineNumbers = new HashMap<>();

    /** By line number, the letters and digits of the rows that could not be split into columns. */
    private final Map<Long, String> unreadableTexts = new LinkedHashMap<>();

    private int rowCount;

    int getRowCount() {
        return rowCount;
    }

    void addRow(long lineNumber, BitSet validColumns, long fingerprint) {
        Map<Long, Long> rows = lineNumbers.computeIfAbsent(validColumns, _ -> new HashMap<>());
        rowCount += rows.putIfAbsent(fingerprint, lineNumber) == null ? 1 : 0;
    }

    void addUnreadableRow(long lineNumber, String text) {
        if (unreadableTexts.size() == MAX_UNREADABLE_COUNT) {
            throw new IllegalArgumentException(
                    "--id-from is limited to %s malformed rows; correct them".formatted(MAX_UNREADABLE_COUNT));
        }
        unreadableTexts.put(lineNumber, removePunctuation(text));
    }

    boolean isEmpty() {
        return rowCount == 0 && unreadableTexts.isEmpty();
    }

    /** Returns the line of a rejected row that, once corrected, may have the values that {@code texts} spell. */
    @Nullable
    Long findEqualRow(ToLongFunction<BitSet> computeFingerprint, List<String> texts) {
        for (Map.Entry<BitSet, Map<Long, Long>> rows : lineNumbers.entrySet()) {
            Long lineNumber = rows.getValue().get(computeFingerprint.applyAsLong(rows.getKey()));
            if (lineNumber != null) {
                return lineNumber;
            }
        }
        if (unreadableTexts.isEmpty()) {
            return null;
        }
        List<String> parts = texts.stream().map(RejectedRows::removePunctuation).toList();
        return unreadableTexts.entrySet().stream()
                .filter(row -> parts.stream().allMatch(row.getValue()::contains))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private static String removePunctuation(String text) {
        return PUNCTUATION.matcher(text).replaceAll("");
    }
}
