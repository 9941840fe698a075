package com.nivaro.velocity.storage.wal;

import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One use of a segment file. Recycling renames the file, which gives it a new number and salt. */
record Segment(int number, long salt, Path path, long sizeBytes) {
    private static final Pattern FILE_NAME = Pattern.compile("([01][0-9]{9})-([0-9a-f]{16})\\.wal");

    static Segment create(Path directory, int number, long salt, long sizeBytes) {
        String name = String.format(Locale.ROOT, "%010d-%016x.wal", number, salt);
        return new Segment(number, salt, directory.resolve(name), sizeBytes);
    }

    static @Nullable Segment parse(Path path, long sizeBytes) {
        Matcher matcher = FILE_NAME.matcher(path.getFileName().toString());
        return matcher.matches()
                ? new Segment(
                        Integer.parseInt(matcher.group(1)),
                        Long.parseUnsignedLong(matcher.group(2), 16),
                        path,
                        sizeBytes)
                : null;
    }

    /** Returns the segment with a size of at least {@code writtenBytes}. */
    Segment growTo(long writtenBytes) {
        return new Segment(number, salt, path, Math.max(sizeBytes, writtenBytes));
    }
}
