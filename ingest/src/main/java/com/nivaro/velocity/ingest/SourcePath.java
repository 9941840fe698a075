package com.nivaro.velocity.ingest;

import org.jspecify.annotations.Nullable;

/**
 * Where {@code --column} or {@code --map} says that a value is.
 *
 * @param isExpected whether the user named it without a trailing '?', so that its absence suggests a mistake
 */
public record SourcePath(String path, boolean isExpected) {
    public static SourcePath parse(String text) {
        return text.endsWith("?")
                ? new SourcePath(text.substring(0, text.length() - 1), false)
                : new SourcePath(text, true);
    }

    /** Rejects a row that lacks the time that this source should hold, which would count as a current event. */
    public void requireTime(@Nullable String time) {
        if (time == null && isExpected) {
            throw EventFormat.createInputError(
                    "time is absent from '%s'; write '%s?' if it is optional".formatted(path, path));
        }
    }
}
