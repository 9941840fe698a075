package com.nivaro.velocity.protocol.input;

import java.util.regex.Pattern;

/**
 * The two spellings of an idempotency key: {@code r1}, and {@code "r1"}, a string of RFC 8941, which the IETF draft of
 * the {@code Idempotency-Key} header prescribes.
 */
public final class IdempotencyKeys {
    private static final Pattern QUOTED_STRING = Pattern.compile("\"(?:[^\"\\\\]++|\\\\[\"\\\\])*+\"");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    private IdempotencyKeys() {}

    public static boolean isQuoted(String key) {
        return key.startsWith("\"") && QUOTED_STRING.matcher(key).matches();
    }

    /** Returns the spelling under which a new decision is stored. It is never a quoted one. */
    public static String removeQuotes(String key) {
        return isQuoted(key)
                ? removeQuotes(
                        ESCAPE.matcher(key.substring(1, key.length() - 1)).replaceAll("$1"))
                : key;
    }

    /** Returns the quoted spelling, which is {@code key} itself if that is quoted. */
    public static String addQuotes(String key) {
        return isQuoted(key) ? key : '"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    /** Returns the quoted spelling of an unquoted {@code key}, and the unquoted spelling of a quoted one. */
    public static String getOtherSpelling(String key) {
        return isQuoted(key) ? removeQuotes(key) : addQuotes(key);
    }

    /** Returns false for a list, which a proxy makes of a repeated header, and for a malformed quoted string. */
    public static boolean isSingleHeaderValue(String value) {
        return value.startsWith("\"") ? isQuoted(value) : !value.contains(",");
    }
}
