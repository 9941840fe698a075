package com.nivaro.velocity.client.internal.codec;

import java.util.Collection;
import java.util.StringJoiner;

/** Formats the known names for an error message. A batch has one message per element, so the length is bounded. */
final class NameLists {
    private static final int MAX_LENGTH = 256;

    private NameLists() {}

    static String formatNames(Collection<String> names) {
        StringJoiner text = new StringJoiner(", ", "[", "]");
        int omittedCount = names.size();
        for (String name : names) {
            if (text.length() + name.length() > MAX_LENGTH) {
                text.add("and " + omittedCount + " more");
                break;
            }
            text.add(name);
            omittedCount--;
        }
        return text.toString();
    }
}
