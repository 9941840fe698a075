package com.nivaro.velocity.offline.replay;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes an export that a tool has reordered, by offsets that go back within a partition. They also do so where the exports of
 * consecutive ranges are joined, but the time by which {@code --from} selects a row then rises.
 */
final class LogOrder {
    private static final BinaryOperator<InputRow> HIGHER_ROW =
            BinaryOperator.maxBy(Comparator.comparingLong(row -> row.offset));

    private final Map<Long, InputRow> highestRows = new HashMap<>();
    private final Map<Long, InputRow> highestDecisions = new HashMap<>();

    /** Adds the next row, and returns an earlier one that it must precede, or null. */
    @Nullable
    InputRow addRow(InputRow row) {
        for (Map<Long, InputRow> highest : List.of(highestRows, highestDecisions)) {
            InputRow earlier = highest.get(row.partition);
            if (earlier != null && earlier.offset > row.offset && getRangeTime(earlier) > getRangeTime(row)) {
                return earlier;
            }
        }
        highestRows.merge(row.partition, row, HIGHER_ROW);
        if (row.idempotencyKey != null) {
            highestDecisions.merge(row.partition, row, HIGHER_ROW);
        }
        return null;
    }

    private static long getRangeTime(InputRow row) {
        return row.idempotencyKey == null ? row.time : row.logTime;
    }
}
