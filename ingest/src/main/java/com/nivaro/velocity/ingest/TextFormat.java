package com.nivaro.velocity.ingest;

import static com.nivaro.velocity.ingest.EventFormat.createInputError;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes absent values, and refuses text that a tool has damaged, which would be stored as another key or value.
 *
 * @param nullValues the spellings of an absent value; null for the defaults
 * @param trims whether to drop the spaces around a string instead of refusing them in a key
 * @param isVerbatim whether to take every string as it is written
 */
public record TextFormat(@Nullable Set<String> nullValues, boolean trims, boolean isVerbatim) {
    public static final TextFormat DEFAULTS = new TextFormat(null, false, false);

    private static final Set<String> DEFAULT_NULL_VALUES =
            Set.of("null", "NULL", "\\N", "(null)", "(NULL)", "<null>", "<NULL>", "[NULL]", "<NA>", "<nil>", "NaT");

    /** These can also be names. "NA" is always text in a string, because it is a country code. */
    private static final Set<String> AMBIGUOUS_NULL_VALUES =
            Set.of("Null", "None", "NaN", "nan", "N/A", "n/a", "nil", "undefined");

    private static final int MAX_NULL_LENGTH = "undefined".length();
    private static final char END_OF_FILE_CHARACTER = 0x1a;

    /** What a spreadsheet or a data frame writes for a number: 4.11E+15, 4,11E+15, 4.11E15 or 5411.0. */
    private static final Pattern FLOATING_POINT = Pattern.compile(
            "[0-9]([.,][0-9]+[Ee]\\+?|[Ee]\\+)[0-9]{1,3}|[0-9]{3,}\\.0|[0-9]{12,}[.,]0+|[0-9]{1,3}(,[0-9]{3}){3,}");

    private static final Pattern FLOATING_POINT_KEY = Pattern.compile("-?[0-9]+\\.0+|" + FLOATING_POINT);
    private static final Pattern SPREADSHEET_ERROR =
            Pattern.compile("#(N/A|NAME\\?|(REF|VALUE|NUM|NULL|DIV/0)!|#{2,})");
    private static final Pattern TOTALS_LABEL = Pattern.compile("(?i)((grand |sub[- ]?)?totals?|sum):?");
    private static final Pattern SPREADSHEET_TEXT_MARKER = Pattern.compile("'[0-9]+");

    /** Unlike {@link String#strip}, also removes no-break and zero-width spaces, and byte order marks. */
    public static String stripSpaces(String text) {
        int startIndex = 0;
        int endIndex = text.length();
        while (startIndex < endIndex && isSpace(text.charAt(startIndex))) {
            startIndex++;
        }
        while (startIndex < endIndex && isSpace(text.charAt(endIndex - 1))) {
            endIndex--;
        }
        return text.substring(startIndex, endIndex);
    }

    /** Returns the text of a cell like {@code ="007"}, which keeps a spreadsheet from converting it; or null for another cell. */
    public static @Nullable String findFormulaText(String cell) {
        return cell.length() >= 3 && cell.startsWith("=\"") && cell.endsWith("\"")
                ? cell.substring(2, cell.length() - 1).replace("\"\"", "\"")
                : null;
    }

    /** Returns whether {@code text} is an absent number, boolean or timestamp. */
    boolean isAbsentScalar(String text) {
        return text.isEmpty()
                || (nullValues == null ? resemblesNull(text) || text.equals("NA") : nullValues.contains(text));
    }

    /**
     * Returns the string, or null if it is absent.
     *
     * @param isKey whether it is an id or part of a key
     * @param isCell whether it is from a CSV file, which has no types and no null
     */
    @Nullable
    String parseString(String name, String rawText, boolean isKey, boolean isCell) {
        String text = trims ? stripSpaces(rawText) : rawText;
        if (nullValues != null && nullValues.contains(text)) {
            return null;
        }
        if (isVerbatim || text.isEmpty() || !(isKey || isCell)) {
            return text;
        }
        if (nullValues == null && resemblesNull(text)) {
            if (isCell && DEFAULT_NULL_VALUES.contains(text)) {
                return null;
            }
            throw createInputError(name + " is a word for an absent value, such as null, None or N/A;"
                    + " list it in --null-values if it means absent, or set --verbatim");
        }
        String damage = findDamage(text, isKey);
        if (damage == null && isCell) {
            damage = findCellDamage(name, text);
        }
        if (damage != null) {
            throw createInputError("%s %s, or set --verbatim if it is correct".formatted(name, damage));
        }
        return text;
    }

    private static @Nullable String findDamage(String text, boolean isKey) {
        char first = text.charAt(0);
        if (isSpace(first) || isSpace(text.charAt(text.length() - 1))) {
            return "starts or ends with a space, a line break or a byte order mark; set --trim to drop it";
        }
        if (first <= '9'
                && (text.indexOf('.') > 0 || text.indexOf(',') > 0 || text.indexOf('+') > 0)
                && (isKey ? FLOATING_POINT_KEY : FLOATING_POINT).matcher(text).matches()) {
            return "was saved as a floating-point number, which can lose digits; export it as text from its original source";
        }
        if (first == '#' && SPREADSHEET_ERROR.matcher(text).matches()) {
            return "is a spreadsheet error, such as #N/A; list it in --null-values if it means absent";
        }
        if (first == '\'' && SPREADSHEET_TEXT_MARKER.matcher(text).matches()) {
            return "starts with the apostrophe that marks text in a spreadsheet; remove it";
        }
        if (isKey && first > '9' && Character.isDigit(first) && text.chars().allMatch(Character::isDigit)) {
            return "is a number in digits other than 0 to 9; convert them";
        }
        return isKey && (text.indexOf(0) >= 0 || text.indexOf(0x1b) >= 0)
                ? "contains a NUL character or a terminal's escape sequence; check its encoding and its source"
                : null;
    }

    private static @Nullable String findCellDamage(String name, String text) {
        if (name.equals("id") && TOTALS_LABEL.matcher(text).matches()) {
            return "is the label of a row of totals; remove that row";
        }
        char last = text.charAt(text.length() - 1);
        if (last == END_OF_FILE_CHARACTER) {
            return "ends with Ctrl-Z, which Windows tools append to a file; remove it";
        }
        return text.length() > 1 && text.charAt(0) == '\'' && last == '\''
                ? "is enclosed in single quotes, which CSV takes for part of the value; use double quotes"
                : null;
    }

    /** Returns whether some tool writes {@code text} for an absent value. */
    public static boolean resemblesNull(String text) {
        return text.length() <= MAX_NULL_LENGTH
                && (DEFAULT_NULL_VALUES.contains(text) || AMBIGUOUS_NULL_VALUES.contains(text));
    }

    private static boolean isSpace(char character) {
        return Character.isWhitespace(character)
                || Character.isSpaceChar(character)
                || character == 0x200b
                || character == 0xfeff;
    }
}
