package com.nivaro.velocity.ingest.file;

import com.nivaro.velocity.ingest.TextFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Recognizes a later CSV header that shares no name with the first, by how it differs from the rows above it. It ignores
 * one with another number of cells, because the rows below that are rejected and not misread.
 */
final class UnknownHeaderDetector {
    /** A letter before any digit, and at most one short number, as in {@code address2} or {@code DE42}. */
    private static final Pattern NAME = Pattern.compile("[^\\p{L}\\d]*+\\p{L}\\D*+\\d{0,3}+\\D*+");

    private static final Pattern DIGITS = Pattern.compile("\\d+");

    /** A column is numbered if this many consecutive rows have had a digit in it. */
    private static final int MIN_NUMBERED_ROW_COUNT = 20;

    private final long[] numberedRowCounts;
    private final List<String> previousCells = new ArrayList<>();

    UnknownHeaderDetector(int cellCount) {
        numberedRowCounts = new long[cellCount];
    }

    /** Records a line that is not a header. */
    void addRow(List<String> cells) {
        if (cells.size() == numberedRowCounts.length) {
            previousCells.clear();
            for (int index = 0; index < cells.size(); index++) {
                previousCells.add(cells.get(index));
                numberedRowCounts[index] = hasDigit(cells.get(index)) ? numberedRowCounts[index] + 1 : 0;
            }
        }
    }

    /**
     * Returns whether {@code cells} are distinct names that resemble no value above them, and either are an invalid row or
     * lack the digits of two numbered columns.
     */
    boolean isHeader(List<String> cells, BooleanSupplier isValidRow) {
        int cellCount = numberedRowCounts.length;
        if (cells.size() != cellCount && cells.size() != 2 * cellCount - 1) {
            return false;
        }
        // After a file without a final line break, the first name continues the last value.
        int offset = cells.size() - cellCount;
        int firstIndex = offset == 0 ? 0 : 1;
        if (hasNumber(cells, offset + firstIndex)) {
            return false;
        }
        Set<String> names = new HashSet<>();
        int unnumberedCount = 0;
        for (int index = firstIndex; index < cellCount; index++) {
            String cell = cells.get(offset + index);
            if (!cell.isEmpty()) {
                if (!isNewName(cell, index) || !names.add(cell)) {
                    return false;
                }
                unnumberedCount += numberedRowCounts[index] >= MIN_NUMBERED_ROW_COUNT && !hasDigit(cell) ? 1 : 0;
            }
        }
        return 2 * names.size() > cellCount - firstIndex && (unnumberedCount >= 2 || !isValidRow.getAsBoolean());
    }

    private boolean isNewName(String cell, int index) {
        return NAME.matcher(cell).matches()
                && !TextFormat.resemblesNull(cell)
                && (previousCells.isEmpty() || !removeDigits(cell).equals(removeDigits(previousCells.get(index))));
    }

    /** Rules out nearly every row without a pattern match. */
    private static boolean hasNumber(List<String> cells, int firstIndex) {
        for (int index = firstIndex; index < cells.size(); index++) {
            if (HeaderMatcher.startsWithNumber(cells.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasDigit(String cell) {
        for (int index = cell.length() - 1; index >= 0; index--) {
            if (Character.isDigit(cell.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    private static String removeDigits(String cell) {
        return DIGITS.matcher(cell).replaceAll("");
    }
}
