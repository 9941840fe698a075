package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.window.tree.WindowSpec;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A benchmark's count-and-amount store, driven in prefetched batches as a partition drives it. */
final class BatchedStore {
    private static final int BATCH_SIZE = 32;
    private static final int KEY_BYTES = 9;

    final WindowStore store;
    private final byte[] keys = new byte[BATCH_SIZE * KEY_BYTES];
    private final long[] times = new long[BATCH_SIZE];
    private final long[] amounts = new long[BATCH_SIZE];
    private final long[] hashes = new long[BATCH_SIZE];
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

    /** Returns an amount below 2^20, or up to 10^12 for 0.1%. */
    static long generateAmount(SplittableRandom random) {
        return random.nextLong(random.nextInt(1000) == 0 ? 1_000_000_000_000L : 1 << 20);
    }

    /** Queues an event. Applies a full batch, timing the hashing, prefetching and adding, then one sweep. */
    void submitEvent(long key, long time, long amount, long logTime, CallTimes batchTimes, CallTimes sweepTimes) {
        LittleEndian.putLong(keys, size * KEY_BYTES + 1, key);
        times[size] = time;
        amounts[size++] = amount;
        if (size == BATCH_SIZE) {
            long startNanos = System.nanoTime();
            applyBatch(logTime);
            startNanos = batchTimes.recordCall(startNanos);
            store.sweep(logTime);
            sweepTimes.recordCall(startNanos);
            size = 0;
        }
    }

    void sweepFully(long logTime, CallTimes sweepTimes) {
        for (boolean isBehind = true; isBehind; ) {
            long startNanos = System.nanoTime();
            isBehind = store.sweep(logTime);
            sweepTimes.recordCall(startNanos);
        }
    }

    void readKey(long key, long asOf, long[] result) {
        byte[] array = new byte[KEY_BYTES];
        LittleEndian.putLong(array, 1, key);
        store.read(store.hashKey(array, 0, KEY_BYTES), array, 0, KEY_BYTES, asOf, result);
    }

    private void applyBatch(long logTime) {
        for (int index = 0; index < BATCH_SIZE; index++) {
            hashes[index] = store.hashKey(keys, index * KEY_BYTES, KEY_BYTES);
            store.prefetch(hashes[index]);
        }
        for (int index = 0; index < BATCH_SIZE; index++) {
            values[1] = amounts[index];
            store.add(hashes[index], keys, index * KEY_BYTES, KEY_BYTES, times[index], values, logTime, totals);
        }
    }
}
