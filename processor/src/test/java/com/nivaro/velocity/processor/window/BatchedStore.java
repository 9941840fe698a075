package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.WindowSpec;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A benchmark's count-and-amount store, driven in prefetched batches as a partition drives it. */
final class BatchedStore {
    /** The time from logging an entry to applying it. */
    static final long READ_AHEAD_MILLIS = 4;

    private static final double ZIPF_EXPONENT = 0.7;
    private static final int MAX_BATCH_SIZE = 4096;

    /** The size of a sensitive value's hash in the {@code text} encoding. */
    private static final int KEY_BYTES = 17;

    final WindowStore store;
    private final byte[] keys = new byte[MAX_BATCH_SIZE * KEY_BYTES];
    private final long[] times = new long[MAX_BATCH_SIZE];
    private final long[] amounts = new long[MAX_BATCH_SIZE];
    private final long[] hashes = new long[MAX_BATCH_SIZE];
    private final long[] values = {1, 0};
    private final long @Nullable [] totals;
    private int size;

    BatchedStore(long windowMillis, boolean readsTotals) {
        store = new WindowStore(List.of(new WindowSpec(windowMillis, 2)), 1);
        totals = readsTotals ? new long[4] : null;
    }

    /** Returns an event's age: up to 300 ms, and up to 5 s for 0.5%. */
    static long generateLateness(SplittableRandom random) {
        return random.nextInt(random.nextInt(200) == 0 ? 5000 : 300);
    }

    static long generateRank(SplittableRandom random, int keyCount) {
        return (long) (keyCount * Math.pow(random.nextDouble(), 1 / (1 - ZIPF_EXPONENT)));
    }

    static long generateAmount(SplittableRandom random) {
        return random.nextLong(1 << 14);
    }

    void queueEvent(long key, long time, long amount) {
        writeKey(key, keys, size * KEY_BYTES);
        times[size] = time;
        amounts[size++] = amount;
    }

    /** Applies the queued events as one log entry, timing the hashing, prefetching and adding. */
    void applyEvents(long logTime, CallTimes entryTimes) {
        long startNanos = System.nanoTime();
        for (int start = 0; start < size; start += WindowStore.MAX_PREFETCH_COUNT) {
            applyGroup(start, Math.min(size, start + WindowStore.MAX_PREFETCH_COUNT), logTime);
        }
        entryTimes.recordCall(startNanos);
        size = 0;
    }

    void sweepFully(long logTime, CallTimes sweepTimes) {
        for (boolean isBehind = true; isBehind; ) {
            long startNanos = System.nanoTime();
            store.setReadTime(logTime + READ_AHEAD_MILLIS);
            isBehind = store.sweep(logTime);
            sweepTimes.recordCall(startNanos);
        }
    }

    void queueRead(long key) {
        queueEvent(key, 0, 0);
    }

    /** Answers the queued reads as one prefetched group. */
    void answerReads(long asOf, long[] result, CallTimes readTimes) {
        if (size == 0) {
            return;
        }
        long startNanos = System.nanoTime();
        prefetchGroup(0, size);
        for (int index = 0; index < size; index++) {
            store.read(hashes[index], keys, index * KEY_BYTES, KEY_BYTES, asOf, result);
        }
        readTimes.recordCall(startNanos);
        size = 0;
    }

    private static void writeKey(long key, byte[] array, int offset) {
        LittleEndian.putLong(array, offset + 1, key);
        LittleEndian.putLong(array, offset + 1 + Long.BYTES, key * 0x9E37_79B9_7F4A_7C15L);
    }

    private void prefetchGroup(int start, int end) {
        for (int index = start; index < end; index++) {
            hashes[index] = store.hashKey(keys, index * KEY_BYTES, KEY_BYTES);
            store.prefetch(hashes[index]);
        }
    }

    private void applyGroup(int start, int end, long logTime) {
        prefetchGroup(start, end);
        for (int index = start; index < end; index++) {
            values[1] = amounts[index];
            store.add(hashes[index], keys, index * KEY_BYTES, KEY_BYTES, times[index], values, logTime, totals);
        }
    }
}
