package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.memory.NativeMemory;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * One node's card and merchant windows on one thread, in simulated time. Arguments: events per second, simulated
 * minutes. The command and results are in {@code journal/windows.md}.
 */
final class SteadyStateBenchmark {
    private static final long WINDOW_MILLIS = 300_000;
    private static final int PARTITION_COUNT = 18;
    private static final int CARD_COUNT = 40_000_000;
    private static final double CARD_ZIPF_EXPONENT = 0.7;
    private static final int MERCHANT_COUNT = 2_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final BatchedStore[] cards = new BatchedStore[PARTITION_COUNT];
    private final BatchedStore[] merchants = new BatchedStore[PARTITION_COUNT];
    private long logTime = 1_800_000_000_000L;

    private SteadyStateBenchmark() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            cards[partition] = new BatchedStore(WINDOW_MILLIS, isOwned(partition));
            merchants[partition] = new BatchedStore(WINDOW_MILLIS, false);
        }
    }

    public static void main(String[] arguments) {
        try (var executor = Executors.newSingleThreadScheduledExecutor()) {
            NativeMemory.refillReserve(256 << 20);
            var _ = executor.scheduleWithFixedDelay(
                    () -> NativeMemory.refillReserve(256 << 20), 0, 10, TimeUnit.MILLISECONDS);
            var benchmark = new SteadyStateBenchmark();
            for (int minute = 1; minute <= Integer.parseInt(arguments[1]); minute++) {
                benchmark.runMinute(minute, Integer.parseInt(arguments[0]) / 1000);
            }
            benchmark.expireAllKeys();
        }
    }

    /** An owner reads the totals of each card event; a node owns a third of its partitions. */
    private static boolean isOwned(int partition) {
        return partition % 3 == 0;
    }

    private void runMinute(int minute, int eventsPerMilli) {
        var owner = new CallTimes();
        var follower = new CallTimes();
        var merchant = new CallTimes();
        var sweep = new CallTimes();
        for (long end = logTime + 60_000; logTime < end; logTime++) {
            for (int count = 0; count < eventsPerMilli; count++) {
                long time = logTime - BatchedStore.generateLateness(random);
                long amount = BatchedStore.generateAmount(random);
                int card = count == 0 && logTime % 2 == 0 ? getBurstCard() : generateCard();
                int partition = card % PARTITION_COUNT;
                cards[partition].submitEvent(card, time, amount, logTime, isOwned(partition) ? owner : follower, sweep);
                // Zipf with exponent 1: the first merchant has 4.8% of the events.
                int key = (int) Math.exp(random.nextDouble() * Math.log(MERCHANT_COUNT));
                merchants[key % PARTITION_COUNT].submitEvent(key, time, amount, logTime, merchant, sweep);
            }
        }
        long eventCount = 60_000L * eventsPerMilli;
        System.out.printf("minute %s: cards %s; merchants %s%n", minute, formatSize(cards), formatSize(merchants));
        System.out.println("  card with totals " + owner.formatSummary(eventCount / 3));
        System.out.println("  card             " + follower.formatSummary(eventCount * 2 / 3));
        System.out.println("  merchant         " + merchant.formatSummary(eventCount));
        System.out.println("  sweep            " + sweep.formatSummary(2 * eventCount));
    }

    private void expireAllKeys() {
        var sweep = new CallTimes();
        long keyCount = 0;
        for (BatchedStore batched :
                Stream.of(cards, merchants).flatMap(Stream::of).toList()) {
            keyCount += batched.store.getKeyCount();
            batched.sweepFully(logTime + WINDOW_MILLIS, sweep);
        }
        System.out.printf(
                "expiry of all keys, per key: %s; %s bytes remain%n",
                sweep.formatSummary(keyCount), NativeMemory.getAllocatedBytes());
    }

    /** A different card gets 500 events per second every 2 seconds. */
    private int getBurstCard() {
        return (int) (logTime / 2000 * 7919 % CARD_COUNT);
    }

    private int generateCard() {
        return (int) (CARD_COUNT * Math.exp(Math.log(random.nextDouble()) / (1 - CARD_ZIPF_EXPONENT)));
    }

    private static String formatSize(BatchedStore[] stores) {
        long keyCount =
                Stream.of(stores).mapToLong(each -> each.store.getKeyCount()).sum();
        long bytes = Stream.of(stores)
                .mapToLong(each -> each.store.getAllocatedBytes())
                .sum();
        return String.format(Locale.ROOT, "%.1fM keys in %.2f GB", keyCount / 1e6, bytes / 1e9);
    }
}
