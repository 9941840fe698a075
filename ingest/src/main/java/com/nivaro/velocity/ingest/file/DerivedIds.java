package com.nivaro.velocity.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.ingest.EventFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Gives ids to rows without one: a hash of some values, and of how many earlier rows of the same primary key have them.
 * Equal rows are thus separate events, and a repeated or overlapping file has the same ids.
 */
final class DerivedIds {
    private static final int MAX_DISTINCT_COUNT = 4_000_000;

    private final int[] columns;
    private final int primaryKeyColumn;

    /** By fingerprint. A collision only skips a number. */
    private final Map<Long, Integer> occurrenceCounts = new HashMap<>();

    DerivedIds(EventFormat format, List<String> columnNames) {
        primaryKeyColumn = format.getPrimaryKeyColumn();
        // An event's identity includes its primary key anyway.
        columns = columnNames.stream()
                .mapToInt(name -> format.getColumn("--id-from", name))
                .filter(column -> column != primaryKeyColumn)
                .sorted()
                .distinct()
                .toArray();
        for (int column : columns) {
            if (format.getField(column).sensitive()) {
                throw new IllegalArgumentException(
                        "--id-from names the sensitive field '%s', which could be recovered from the ids"
                                .formatted(format.getField(column).name()));
            }
        }
    }

    String createId(@Nullable Object[] values) {
        if (values[EventFormat.ID_COLUMN] != null) {
            throw EventFormat.createInputError("the row has an id, but --id-from is set");
        }
        StringBuilder content = new StringBuilder();
        for (int column : columns) {
            String text = Objects.toString(values[column], "");
            content.append(text.length()).append(':').append(text);
        }
        long fingerprint = computeHash(content + "/" + values[primaryKeyColumn]).getLeastSignificantBits();
        int occurrence = occurrenceCounts.merge(fingerprint, 1, Integer::sum);
        if (occurrenceCounts.size() > MAX_DISTINCT_COUNT) {
            throw new IllegalArgumentException(
                    "--id-from is limited to %s distinct rows; split the file by day".formatted(MAX_DISTINCT_COUNT));
        }
        return computeHash(content + "/" + occurrence).toString();
    }

    private static UUID computeHash(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    }
}
