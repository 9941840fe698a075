package com.nivaro.velocity.processor.window.tree;

/** A window length and the number of values summed over it. A count is a column of ones. */
public record WindowSpec(long windowMillis, int columnCount) {
    public static final int MAX_COLUMN_COUNT = 64;

    public WindowSpec {
        if (windowMillis <= 0 || columnCount <= 0 || columnCount > MAX_COLUMN_COUNT) {
            throw new IllegalStateException("windowMillis=%s must be positive and columnCount=%s must be in 1..%s"
                    .formatted(windowMillis, columnCount, MAX_COLUMN_COUNT));
        }
    }
}
