package com.nivaro.velocity.ingest.file;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Recognizes the later headers in concatenated CSV files. */
final class HeaderMatcher {
    private final List<String> headerNames;
    private final Set<String> knownNames;
    private final BitSet firstCharacters = new BitSet();

    /** {@code sourceNames} are the names under which columns are read, whether or not {@code header} has them. */
    HeaderMatcher(CsvHeader header, List<String> sourceNames) {
        headerNames = header.names().stream().map(HeaderMatcher::normalizeCell).toList();
        knownNames = new HashSet<>(headerNames);
        sourceNames.forEach(name -> knownNames.add(normalizeCell(name)));
        knownNames.remove("");
        knownNames.forEach(name -> firstCharacters.set(name.charAt(0)));
        "\"-=".chars().forEach(firstCharacters::set);
    }

    boolean isSameHeader(List<String> cells) {
        return cells.size() == headerNames.size() && hasHeaderNames(cells, 0);
    }

    /** Returns whether {@code cells} are, or end with, a header under which the following rows would be misread. */
    boolean hasOtherHeader(List<String> cells) {
        // After a file without a final line break, the first name continues the last value.
        int lastIndex = headerNames.size() - 1;
        if (cells.size() == 2 * lastIndex + 1 && hasHeaderNames(cells.subList(lastIndex + 1, cells.size()), 1)) {
            return false;
        }
        return isHeader(cells, 0)
                || (cells.size() > headerNames.size() && isHeader(cells.subList(lastIndex + 1, cells.size()), 1));
    }

    /** Returns whether {@code cells} are the header's names from {@code firstIndex} on. */
    private boolean hasHeaderNames(List<String> cells, int firstIndex) {
        for (int index = 0; index < cells.size(); index++) {
            if (!normalizeCell(cells.get(index)).equals(headerNames.get(firstIndex + index))) {
                return false;
            }
        }
        return true;
    }

    /** A value can equal a name, as the country ID does. A row with a number therefore needs a majority of names. */
    private boolean isHeader(List<String> cells, int firstIndex) {
        Set<String> names = new HashSet<>();
        int valueCount = 0;
        boolean hasNumber = false;
        for (String cell : cells) {
            if (!cell.isEmpty()) {
                valueCount++;
                hasNumber |= startsWithNumber(cell);
                // Most values are ruled out by their first character.
                String name = firstCharacters.get(Character.toLowerCase(cell.charAt(0))) ? normalizeCell(cell) : "";
                if (knownNames.contains(name)) {
                    names.add(name);
                }
            }
        }
        if (hasNumber) {
            return (names.size() >= 3 && 2 * names.size() > valueCount)
                    || (valueCount > 1 && names.size() == valueCount);
        }
        return names.size() >= 2
                || (cells.stream().allMatch(cell -> cell.chars().noneMatch(Character::isDigit))
                        && IntStream.range(0, Math.min(cells.size(), headerNames.size() - firstIndex))
                                .anyMatch(index -> names.contains(headerNames.get(firstIndex + index))
                                        && normalizeCell(cells.get(index))
                                                .equals(headerNames.get(firstIndex + index))));
    }

    /** Returns whether a digit precedes every letter, as it does after a sign or a currency symbol. */
    static boolean startsWithNumber(String cell) {
        for (int index = 0; index < cell.length(); index++) {
            if (Character.isLetterOrDigit(cell.charAt(index))) {
                return Character.isDigit(cell.charAt(index));
            }
        }
        return false;
    }

    /** After a byte order mark, the parser keeps the quotes of the first name. */
    private static String normalizeCell(String cell) {
        return CsvHeader.normalizeName(CsvRowReader.convertCell(cell).replace("\"", ""));
    }
}
