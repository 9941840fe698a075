package com.nivaro.velocity.testkit.history;

/** A Fenwick tree with one slot per millisecond, which sums the values after a given time in O(log n). */
final class TimeSums {
    private final long maxTimeMillis;
    private final long[] tree;

    TimeSums(long minTimeMillis, long maxTimeMillis) {
        this.maxTimeMillis = maxTimeMillis;
        tree = new long[Math.toIntExact(maxTimeMillis - minTimeMillis + 2)];
    }

    void add(long timeMillis, long value) {
        for (int slot = (int) (maxTimeMillis - timeMillis + 1); slot < tree.length; slot += slot & -slot) {
            tree[slot] += value;
        }
    }

    long getSumAfter(long timeMillis) {
        long sum = 0;
        for (int slot = Math.clamp(maxTimeMillis - timeMillis, 0, tree.length - 1); slot > 0; slot -= slot & -slot) {
            sum += tree[slot];
        }
        return sum;
    }
}
