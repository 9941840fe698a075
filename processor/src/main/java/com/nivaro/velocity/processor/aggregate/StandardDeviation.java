package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.frame.AggregateValues;
import java.math.BigInteger;

/** The population standard deviation, as sqrt(n Σx² − (Σx)²) / n. The radicand is exact until it is rounded to a double. */
final class StandardDeviation {
    private StandardDeviation() {}

    /** {@code indexes} are those of {@link Column#listColumns}, whose results {@code columns} has loaded. The count is not 0. */
    static double compute(ColumnStore columns, int[] indexes) {
        long sum = columns.getLowResult(indexes[0]);
        long squareSum = columns.getLowResult(indexes[1]);
        long count = columns.getLowResult(indexes[3]);
        boolean fitsLongs = columns.getHighResult(indexes[0]) == sum >> 63
                && columns.getHighResult(indexes[1]) == squareSum >> 63
                && (columns.getLowResult(indexes[2]) | columns.getHighResult(indexes[2])) == 0;
        double radicand = fitsLongs
                ? computeRadicand(count, sum, squareSum)
                : getResult(columns, indexes[2])
                        .shiftLeft(Long.SIZE)
                        .add(getResult(columns, indexes[1]))
                        .multiply(BigInteger.valueOf(count))
                        .subtract(getResult(columns, indexes[0]).pow(2))
                        .doubleValue();
        // The sums of an incomplete aggregate can contradict each other.
        return Math.sqrt(Math.max(0, radicand)) / (double) count;
    }

    private static BigInteger getResult(ColumnStore columns, int index) {
        return AggregateValues.toBigInteger(columns.getLowResult(index), columns.getHighResult(index));
    }

    /** Rounds as {@link BigInteger#doubleValue} does, or returns 0 for a negative result. */
    private static double computeRadicand(long count, long sum, long squareSum) {
        long low = count * squareSum - sum * sum;
        long borrow = Long.compareUnsigned(count * squareSum, sum * sum) < 0 ? 1 : 0;
        long high = Math.multiplyHigh(count, squareSum) - Math.multiplyHigh(sum, sum) - borrow;
        if (high < 0 || (high == 0 && low >= 0)) {
            return high < 0 ? 0 : (double) low;
        }
        int shift = Long.SIZE + 1 - Long.numberOfLeadingZeros(high);
        long stickyBit = low << -shift != 0 ? 1 : 0;
        return Math.scalb((double) (high << -shift | (low >>> 1) >>> (shift - 1) | stickyBit), shift);
    }
}
