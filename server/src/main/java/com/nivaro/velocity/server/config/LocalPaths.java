package com.nivaro.velocity.server.config;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Parses the paths of arguments and settings. */
public final class LocalPaths {
    /**
     * Matches {@code s3://bucket}, the {@code s3:/bucket} that remains after normalization, and {@code [user@]host:directory}, but not
     * a name with a time, such as {@code backup-03:00}.
     */
    private static final Pattern REMOTE_PREFIX = Pattern.compile("[^/]+:(?![0-9])|[^/]+@[^/]+:");

    private LocalPaths() {}

    /** Throws {@link IllegalArgumentException} for a URL, which would otherwise name a relative directory such as {@code s3:}. */
    public static Path parsePath(String text) {
        if (REMOTE_PREFIX.matcher(text).lookingAt()) {
            // The message omits the value, because a URL can contain a password.
            throw new IllegalArgumentException(
                    "the value is a URL or a remote location, but a local path is expected; start a local name that has a colon with ./");
        }
        return Path.of(text);
    }
}
