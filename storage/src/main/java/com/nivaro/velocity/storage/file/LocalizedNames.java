package com.nivaro.velocity.storage.file;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Migrates file names whose numbers release 0.1.0 wrote in the digits of the default locale, such as Persian. */
public final class LocalizedNames {
    private static final Pattern LOCALIZED_DIGIT = Pattern.compile("[\\p{Nd}&&[^0-9]]");

    private LocalizedNames() {}

    /** Returns the sibling of {@code path} whose name has only ASCII digits, which may be {@code path} itself. */
    public static Path normalizeDigits(Path path) {
        String name = path.getFileName().toString();
        String normalizedName = LOCALIZED_DIGIT
                .matcher(name)
                .replaceAll(
                        digit -> Integer.toString(Character.digit(digit.group().codePointAt(0), 10)));
        return normalizedName.equals(name) ? path : path.resolveSibling(normalizedName);
    }
}
