package com.nivaro.velocity.testkit.history;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Sorts and groups row numbers in primitive arrays. Both operations are stable. */
final class Rows {
    private Rows() {}

    static int[] sortRows(int[] rows, IntToLongFunction sortKey) {
        long[] keys = Arrays.stream(rows).mapToLong(sortKey).toArray();
        LongSummaryStatistics range = Arrays.stream(keys).summaryStatistics();
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
        if (Long.numberOfLeadingZeros(range.getMax() - range.getMin()) <= indexBits) {
            return Arrays.stream(rows)
                    .boxed()
                    .sorted(Comparator.comparingLong(sortKey::applyAsLong))
                    .mapToInt(Integer::intValue)
                    .toArray();
        }
        Arrays.setAll(keys, index -> (keys[index] - range.getMin()) << indexBits | index);
        Arrays.parallelSort(keys);
        long indexMask = (1L << indexBits) - 1;
        return Arrays.stream(keys)
                .mapToInt(key -> rows[(int) (key & indexMask)])
                .toArray();
    }

    /** Calls {@code action} with the rows of each key, by rising key. */
    static void forEachGroup(int[] rows, IntToLongFunction groupKey, Consumer<int[]> action) {
        int[] sorted = sortRows(rows, groupKey);
        int start = 0;
        while (start < sorted.length) {
            long key = groupKey.applyAsLong(sorted[start]);
            int end = start + 1;
            while (end < sorted.length && groupKey.applyAsLong(sorted[end]) == key) {
                end++;
            }
            action.accept(Arrays.copyOfRange(sorted, start, end));
            start = end;
        }
    }

    /** Returns the rows of each partition, in one pass. */
    static int[][] splitByPartition(IntStream rows, IntToLongFunction partitionOfRow, int partitionCount) {
        IntStream.Builder[] builders = new IntStream.Builder[partitionCount];
        Arrays.setAll(builders, _ -> IntStream.builder());
        rows.forEach(row -> builders[(int) partitionOfRow.applyAsLong(row)].add(row));
        return Arrays.stream(builders).map(builder -> builder.build().toArray()).toArray(int[][]::new);
    }
}
