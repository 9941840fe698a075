package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.memory.NativeMemory;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;

/**
 * Fills the card and merchant windows of 12 partitions at one log time, as a node does at its start, with page faults but
 * without reading or decoding inputs. Arguments: the event count, the thread count. Results: {@code journal/design/windows.md}.
 */
final class ReplayBenchmark {
    private static final int PARTITION_COUNT = 12;
    private static final long WINDOW_MILLIS = 300_000;
    private static final long LOG_TIME = 1_800_000_000_000L;

    private ReplayBenchmark() {}

    public static void main(String[] arguments) {
        long eventCount = Long.parseLong(arguments[0]) / PARTITION_COUNT;
        long startNanos = System.nanoTime();
        try (var executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[1]))) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                var random = new SplittableRandom(partition);
                executor.execute(() -> System.out.printf(
                        "cards %s; merchants %s%n",
                        fillStore(random, 40_000_000 / PARTITION_COUNT, eventCount),
                        fillStore(random, 2_000_000 / PARTITION_COUNT, eventCount)));
            }
        }
        System.out.printf(
                "%s ms with the generator, %s MiB%n",
                (System.nanoTime() - startNanos) / 1_000_000, NativeMemory.getAllocatedBytes() >> 20);
    }

    private static String fillStore(SplittableRandom random, int keyCount, long eventCount) {
        var batched = new BatchedStore(WINDOW_MILLIS, false);
        var times = new CallTimes();
        for (long index = 1; index <= eventCount; index++) {
            long time = LOG_TIME - WINDOW_MILLIS + index * WINDOW_MILLIS / eventCount;
            batched.queueEvent(
                    BatchedStore.generateRank(random, keyCount),
                    time - BatchedStore.generateLateness(random),
                    BatchedStore.generateAmount(random));
            if (index % WindowStore.MAX_PREFETCH_COUNT == 0) {
                batched.applyEvents(LOG_TIME, times);
            }
        }
        return times.formatSummary(eventCount);
    }
}
