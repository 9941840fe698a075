package com.nivaro.velocity.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * The string form of a composite key's value, which the client, URLs and the command line share: the values of its
 * fields, separated by commas. A comma or a backslash within a value is preceded by a backslash.
 */
public final class CompositeKeys {
    private CompositeKeys() {}

    /** Returns the string form of {@code values}, which are in the order of the key's declaration. */
    public static String joinValues(String... values) {
        StringJoiner joined = new StringJoiner(",");
        for (String value : values) {
            joined.add(value.replace("\\", "\\\\").replace(",", "\\,"));
        }
        return joined.toString();
    }

    /** The inverse of {@link #joinValues}. */
    public static List<String> splitValues(String joined) {
        List<String> values = new ArrayList<>();
        StringBuilder value = new StringBuilder();
        for (int index = 0; index < joined.length(); index++) {
            char character = joined.charAt(index);
            if (character == ',') {
                values.add(value.toString());
                value.setLength(0);
            } else if (character != '\\') {
                value.append(character);
            } else if (++index < joined.length() && (joined.charAt(index) == ',' || joined.charAt(index) == '\\')) {
                value.append(joined.charAt(index));
            } else {
                throw new VelocityException(
                        ErrorCode.INVALID_INPUT, "a backslash in a composite key must precede a comma or a backslash");
            }
        }
        values.add(value.toString());
        return values;
    }
}
