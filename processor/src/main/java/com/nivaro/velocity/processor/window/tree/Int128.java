package com.nivaro.velocity.processor.window.tree;

/** Two's complement arithmetic on 128-bit integers stored as (low, high) at {@code array[index]}. */
public final class Int128 {
    private Int128() {}

    public static void addTo(long[] array, int index, long low, long high) {
        long previous = array[index];
        long sum = previous + low;
        long carry = ((previous & low) | ((previous | low) & ~sum)) >>> 63;
        array[index] = sum;
        array[index + 1] += high + carry;
    }

    static void subtractFrom(long[] array, int index, long low, long high) {
        addTo(array, index, -low, low == 0 ? -high : ~high);
    }
}
