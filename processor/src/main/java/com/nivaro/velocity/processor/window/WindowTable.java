package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.Descriptor;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.WindowSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of all keys for one window length. A value is split into three signed digits, and each digit position has its
 * own {@link SlidingTotals} while any of its events is in the window. Amounts below 2^28 need only the first.
 */
final class WindowTable implements AutoCloseable {
    private static final int DIGIT_COUNT = 3;

    /** Unless totals need them, edges wait for this much time, so that more cache misses overlap in a slice. */
    private static final long BATCH_MILLIS = 8;

    private final long windowMillis;
    private final int firstColumn;
    private final int columnCount;
    private final TableClock clock;
    private final EntryCodec codec;
    private final long[] buffer;
    private final long[] times;
    private final Prefetcher prefetcher;
    private final @Nullable SlidingTotals[] totalsByDigit = new SlidingTotals[DIGIT_COUNT];

    /** The cutoff of log time at the last {@link #expireSlice}. */
    private long expiryCutoff;

    private long sweptReadCutoff;
    private boolean isSweepBehind;
    private @Nullable ExpiredTotals expiredTotals;

    /** {@code firstColumn} is the index of this window's first column among those of its store. */
    WindowTable(WindowSpec window, int firstColumn, long[] buffer, long[] times, Prefetcher prefetcher) {
        this.firstColumn = firstColumn;
        this.buffer = buffer;
        this.times = times;
        this.prefetcher = prefetcher;
        windowMillis = window.windowMillis();
        columnCount = window.columnCount();
        clock = new TableClock(new TimeWindow.Sliding(windowMillis, 1));
        codec = new EntryCodec(columnCount);
    }

    boolean hasAnyColumn(BitSet columns) {
        return !columns.get(firstColumn, firstColumn + columnCount).isEmpty();
    }

    boolean hasColumn(int column) {
        return column >= firstColumn && column < firstColumn + columnCount;
    }

    /** See {@link WindowStore#computeTimeChecksum}. */
    long computeTimeChecksum(int column, long logTime) {
        long cutoff = getCutoff(logTime);
        long checksum = 0;
        for (int digitIndex = 0; digitIndex < DIGIT_COUNT; digitIndex++) {
            SlidingTotals totals = totalsByDigit[digitIndex];
            if (totals != null && totals.getLatestTime() > cutoff) {

                checksum +=
                        totals.computeTimeChecksum(column - firstColumn, cutoff) << (digitIndex * codec.getDigitBits());
            }
        }
        return checksum;
    }

    /** See {@link WindowStore#prepareExpiredTable}. */
    @Nullable
    AggregateTable prepareExpiredTable(int column, long logTime) {
        if (expiredTotals == null) {
            return null;
        }
        while (expireSlice(getCutoff(logTime))) {}
        return expiredTotals.getTable(column - firstColumn);
    }

    TableClock getClock() {
        return clock;
    }

    /** Returns the keys that an event with small values can have. */
    @Nullable
    KeyTable findKeys() {
        SlidingTotals lowest = totalsByDigit[0];
        return lowest == null ? null : lowest.getKeys();
    }

    Stream<SlidingTotals> streamTotals() {
        return Arrays.stream(totalsByDigit).filter(Objects::nonNull);
    }

    long getKeyCount() {
        return listSizes(totals -> totals.getKeys().getKeyCount()).max().orElse(0);
    }

    long getAllocatedBytes() {
        return listSizes(SlidingTotals::getAllocatedBytes).sum()
                + (expiredTotals == null ? 0 : expiredTotals.getAllocatedBytes());
    }

    /** See {@link WindowStore#estimateBytes}. */
    long estimateBytes(int column) {
        return listSizes(SlidingTotals::getUsedBytes).sum() / columnCount
                + (expiredTotals == null
                        ? 0
                        : expiredTotals.getTable(column - firstColumn).getUsedBytes());
    }

    long getWindowMillis() {
        return windowMillis;
    }

    /** See {@link WindowStore#setKeepsExpiredEntries}. */
    void setKeepsExpiredEntries(boolean keepsEntries) {
        if (keepsEntries && expiredTotals == null) {
            expiredTotals = new ExpiredTotals(windowMillis, codec);
        } else if (!keepsEntries && expiredTotals != null) {
            expiredTotals.close();
            expiredTotals = null;
        }
        for (int digitIndex = 0; digitIndex < DIGIT_COUNT; digitIndex++) {
            SlidingTotals totals = totalsByDigit[digitIndex];
            if (totals != null) {
                totals.setExpiredTotals(expiredTotals, digitIndex);
            }
        }
    }

    /** Like {@link #readTotals}, for an {@code asOf} that is at most the {@link Lateness} before {@code logTime}. */
    void readEarlierTotals(WindowKey key, long asOf, long logTime, long[] totals) {
        long cutoff = getCutoff(logTime);
        while (expireSlice(cutoff)) {}
        sumTotals(key, RecordPool.NO_ID, cutoff, true, totals);
        Objects.requireNonNull(expiredTotals).sumValues(key, getCutoff(asOf), totals, firstColumn);
    }

    /** Adds an event and, unless {@code totals} is null, adds the key's totals at {@code logTime} to that array. */
    void addEvent(WindowKey key, long eventTime, long[] values, long logTime, long @Nullable [] totals) {
        clock.addEventTime(eventTime);
        long cutoff = getCutoff(logTime);
        if (Math.abs(cutoff - expiryCutoff) >= BATCH_MILLIS) {
            expireSlice(cutoff);
        }
        int lowestId = RecordPool.NO_ID;
        if (eventTime > cutoff) {
            boolean hasMoreDigits = codec.encodeEvent(values, firstColumn);
            lowestId = addDigits(0, key, eventTime, cutoff);
            for (int digitIndex = 1; hasMoreDigits; digitIndex++) {
                hasMoreDigits = codec.encodeEvent(codec.getRemainders(), 0);
                addDigits(digitIndex, key, eventTime, cutoff);
            }
        } else if (expiredTotals != null) {
            expiredTotals.addEvent(key, eventTime, values, firstColumn, cutoff);
        }
        if (totals != null) {
            sumTotals(key, lowestId, cutoff, true, totals);
        }
    }

    /** Adds a key's totals at {@code asOf} to this window's columns of {@code totals}. */
    void readTotals(WindowKey key, long asOf, boolean isLogTime, long[] totals) {
        sumTotals(key, RecordPool.NO_ID, getCutoff(asOf), isLogTime, totals);
    }

    /** Moves the edges by a slice each, and returns whether either has further to go. */
    boolean sweepSlice(long logTime, long readTime) {
        long cutoff = getCutoff(logTime);
        long readCutoff = getCutoff(readTime);
        boolean isBehind = false;
        if (isSweepBehind || Math.abs(cutoff - expiryCutoff) >= BATCH_MILLIS) {
            isBehind = expireSlice(cutoff);
        }
        if (isSweepBehind || Math.abs(readCutoff - sweptReadCutoff) >= BATCH_MILLIS) {
            sweptReadCutoff = readCutoff;
            for (SlidingTotals totals : totalsByDigit) {
                isBehind |= totals != null && totals.prepareReads(readCutoff);
            }
        }
        isSweepBehind = isBehind;
        return (expiredTotals != null && expiredTotals.sweepSlice(cutoff)) || isBehind;
    }

    @Override
    public void close() {
        setKeepsExpiredEntries(false);
        for (int digitIndex = 0; digitIndex < DIGIT_COUNT; digitIndex++) {
            freeTotals(digitIndex);
        }
    }

    private LongStream listSizes(ToLongFunction<SlidingTotals> measure) {
        return Arrays.stream(totalsByDigit).mapToLong(totals -> totals == null ? 0 : measure.applyAsLong(totals));
    }

    private boolean expireSlice(long cutoff) {
        expiryCutoff = cutoff;
        long freedTime = expiredTotals == null ? cutoff : cutoff - expiredTotals.getLatenessMillis();
        boolean isBehind = false;
        for (int digitIndex = 0; digitIndex < DIGIT_COUNT; digitIndex++) {
            SlidingTotals totals = totalsByDigit[digitIndex];
            if (totals != null && totals.getLatestTime() <= freedTime) {
                freeTotals(digitIndex);
            } else if (totals != null) {
                isBehind |= totals.expireSlice(cutoff);
            }
        }
        isSweepBehind |= isBehind;
        return isBehind;
    }

    private void freeTotals(int digitIndex) {
        SlidingTotals totals = totalsByDigit[digitIndex];
        if (totals != null) {
            totals.close();
            totalsByDigit[digitIndex] = null;
        }
    }

    /** Adds the encoded event, and returns the key's id, or {@link RecordPool#NO_ID} if all its digits are 0. */
    private int addDigits(int digitIndex, WindowKey key, long eventTime, long cutoff) {
        if (codec.getEntryCount() == 0) {
            return RecordPool.NO_ID;
        }
        SlidingTotals totals = totalsByDigit[digitIndex];
        if (totals == null) {
            totals = new SlidingTotals(codec, buffer, times, prefetcher);
            totals.setExpiredTotals(expiredTotals, digitIndex);
            totalsByDigit[digitIndex] = totals;
        }
        return totals.addEvent(key, eventTime, cutoff);
    }

    /** {@code lowestId} spares a lookup. It is the key's record in the first totals if that has a live entry. */
    private void sumTotals(WindowKey key, int lowestId, long cutoff, boolean isLogCutoff, long[] result) {
        for (int digitIndex = 0; digitIndex < DIGIT_COUNT; digitIndex++) {
            SlidingTotals totals = totalsByDigit[digitIndex];
            if (totals != null && totals.getLatestTime() > cutoff) {
                if (isLogCutoff) {
                    totals.moveLogEdge(cutoff);
                }
                int id = digitIndex == 0 && lowestId != RecordPool.NO_ID
                        ? lowestId
                        : totals.getKeys().findKey(key);
                totals.sumTotals(id, cutoff, digitIndex * codec.getDigitBits(), result, 2 * firstColumn);
            }
        }
    }

    private long getCutoff(long asOf) {
        return Math.clamp(
                Math.subtractExact(clock.getTime(asOf), windowMillis), Descriptor.MIN_TIME, Descriptor.MAX_TIME);
    }
}
