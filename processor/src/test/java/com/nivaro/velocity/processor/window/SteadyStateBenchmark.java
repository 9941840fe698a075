package com.nivaro.velocity.processor.window;

import com.nivaro.velocity.processor.memory.NativeMemory;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * One shard's card and merchant windows under {@code workloads/peak.yaml}, in simulated time: 3 of 12 partitions, one of
 * them owned, each with a log entry per millisecond. Arguments: the cluster's events per second, simulated minutes. The
 * command and results are in {@code journal/design/windows.md}.
 */
final class SteadyStateBenchmark {
    private static final long WINDOW_MILLIS = 300_000;
    private static final int CLUSTER_PARTITION_COUNT = 12;
    private static final int PARTITION_COUNT = 3;
    private static final int CARDS_PER_PARTITION = 40_000_000 / CLUSTER_PARTITION_COUNT;
    private static final int MERCHANTS_PER_PARTITION = 2_000_000 / CLUSTER_PARTITION_COUNT;
    private static final double HOT_MERCHANT_SHARE = 0.05;
    private static final double CARD_READS_PER_EVENT = 0.2 / 3;
    private static final double MERCHANT_READS_PER_EVENT = 0.05 / 3;

    /** A shard's other work evicts the processor's cache between entries. */
    private static final int EVICTED_BYTES_PER_EVENT = 1024;

    private final SplittableRandom random = new SplittableRandom(1);
    private final BatchedStore[] cards = new BatchedStore[PARTITION_COUNT];
    private final BatchedStore[] merchants = new BatchedStore[PARTITION_COUNT];
    private final long[] totals = new long[4];
    private final byte[] evictionBuffer = new byte[64 << 20];
    private int evictionOffset;
    private long logTime = 1_800_000_000_000L;

    private SteadyStateBenchmark() {
        Arrays.setAll(cards, partition -> new BatchedStore(WINDOW_MILLIS, partition == 0));
        Arrays.setAll(merchants, _ -> new BatchedStore(WINDOW_MILLIS, false));
    }

    public static void main(String[] arguments) {
        try (var executor = Executors.newSingleThreadScheduledExecutor()) {
            NativeMemory.refillReserve(256 << 20);
            var _ = executor.scheduleWithFixedDelay(
                    () -> NativeMemory.refillReserve(256 << 20), 0, 10, TimeUnit.MILLISECONDS);
            var benchmark = new SteadyStateBenchmark();
            for (int minute = 1; minute <= Integer.parseInt(arguments[1]); minute++) {
                benchmark.runMinute(minute, Integer.parseInt(arguments[0]) / 1000 / CLUSTER_PARTITION_COUNT);
            }
            benchmark.expireAllKeys();
        }
    }

    private void runMinute(int minute, int eventsPerEntry) {
        var owner = new CallTimes();
        var follower = new CallTimes();
        var merchant = new CallTimes();
        var read = new CallTimes();
        var sweep = new CallTimes();
        for (long end = logTime + 60_000; logTime < end; logTime++) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                queueEvents(partition, eventsPerEntry);
                evictCache(eventsPerEntry * EVICTED_BYTES_PER_EVENT);
                cards[partition].applyEvents(logTime, partition == 0 ? owner : follower);
                merchants[partition].applyEvents(logTime, merchant);
                readKeys(partition, eventsPerEntry, read);
                cards[partition].sweepFully(logTime, sweep);
                merchants[partition].sweepFully(logTime, sweep);
            }
        }
        long eventCount = 60_000L * eventsPerEntry * PARTITION_COUNT;
        long totalNanos = Stream.of(owner, follower, merchant, read, sweep)
                .mapToLong(CallTimes::getTotalNanos)
                .sum();
        System.out.printf(
                "minute %s: %s ns per authorization; node's cards %s; merchants %s%n",
                minute, totalNanos / eventCount, formatNodeSize(cards), formatNodeSize(merchants));
        System.out.println("  card with totals " + owner.formatSummary(eventCount / 3));
        System.out.println("  card             " + follower.formatSummary(eventCount * 2 / 3));
        System.out.println("  merchant         " + merchant.formatSummary(eventCount));
        System.out.println("  reads            " + read.formatSummary(eventCount));
        System.out.println("  sweep            " + sweep.formatSummary(eventCount));
    }

    private void queueEvents(int partition, int eventCount) {
        for (int count = 0; count < eventCount; count++) {
            long time = logTime - BatchedStore.generateLateness(random);
            long amount = BatchedStore.generateAmount(random);
            boolean isBurst = count == 0 && logTime % 2 == 0 && partition == logTime / 10_000 % 6;
            long card = isBurst
                    ? logTime / 10_000 * 7919 % CARDS_PER_PARTITION
                    : BatchedStore.generateRank(random, CARDS_PER_PARTITION);
            cards[partition].queueEvent(card, time, amount);
            merchants[partition].queueEvent(generateMerchant(partition), time, amount);
        }
    }

    private void readKeys(int partition, int eventCount, CallTimes readTimes) {
        long asOf = logTime + BatchedStore.READ_AHEAD_MILLIS;
        for (double due = eventCount * CARD_READS_PER_EVENT; due > random.nextDouble(); due--) {
            cards[partition].queueRead(BatchedStore.generateRank(random, CARDS_PER_PARTITION));
        }
        cards[partition].answerReads(asOf, totals, readTimes);
        for (double due = eventCount * MERCHANT_READS_PER_EVENT; due > random.nextDouble(); due--) {
            merchants[partition].queueRead(generateMerchant(partition));
        }
        merchants[partition].answerReads(asOf, totals, readTimes);
    }

    private void evictCache(int byteCount) {
        evictionOffset = evictionOffset + 2 * byteCount > evictionBuffer.length ? 0 : evictionOffset + byteCount;
        for (int offset = 0; offset < byteCount; offset += 64) {
            evictionBuffer[evictionOffset + offset]++;
        }
    }

    private void expireAllKeys() {
        var sweep = new CallTimes();
        long keyCount = 0;
        for (BatchedStore batched :
                Stream.of(cards, merchants).flatMap(Stream::of).toList()) {
            keyCount += batched.store.getKeyCount();
            batched.sweepFully(logTime + 2 * WINDOW_MILLIS, sweep);
        }
        System.out.printf(
                "expiry of all keys, per key: %s; %s bytes remain%n",
                sweep.formatSummary(keyCount), NativeMemory.getAllocatedBytes());
    }

    /** The first partition has the hot merchant. */
    private long generateMerchant(int partition) {
        boolean isHot = partition == 0 && random.nextDouble() < HOT_MERCHANT_SHARE * PARTITION_COUNT;
        return isHot ? -1 : BatchedStore.generateRank(random, MERCHANTS_PER_PARTITION);
    }

    private static String formatNodeSize(BatchedStore[] stores) {
        double scale = (double) CLUSTER_PARTITION_COUNT / PARTITION_COUNT;
        long keyCount =
                Stream.of(stores).mapToLong(each -> each.store.getKeyCount()).sum();
        long bytes = Stream.of(stores)
                .mapToLong(each -> each.store.getAllocatedBytes())
                .sum();
        return String.format(
                Locale.ROOT,
                "%.1fM keys in %.2f GiB",
                scale * (double) keyCount / 1e6,
                scale * (double) bytes / (1 << 30));
    }
}
