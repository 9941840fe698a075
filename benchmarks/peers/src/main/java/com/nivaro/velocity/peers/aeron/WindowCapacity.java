package com.nivaro.velocity.peers.aeron;

import com.nivaro.velocity.testkit.workload.Workload;
import java.time.Duration;
import java.util.List;

/** The length of the window, and the fixed sizes of one shard's tables. */
record WindowCapacity(int windowMillis, long maxChargeCount, long maxCardCount, long maxMerchantCount) {
    /** Covers the imbalance between shards, Poisson noise, and charges that wait for expiry. */
    private static final double CAPACITY_FACTOR = 1.05;

    /** Covers the noise of short runs, and burst cards. */
    private static final long SPARE_COUNT = 10_000;

    /** Returns the capacity for the most charges that the window can hold while {@code workloads} run in sequence. */
    static WindowCapacity computeCapacity(List<Workload> workloads, int shardCount) {
        Workload first = workloads.getFirst();
        double totalCount = 0;
        double maxRate = 0;
        double surgeCount = 0;
        // Every workload gives new names to its verified share of the keys.
        double keyFactor = 1;
        for (Workload workload : workloads) {
            totalCount += countCharges(workload.rate(), Duration.ofNanos(workload.getEndNanos()));
            maxRate = Math.max(maxRate, workload.rate());
            surgeCount +=
                    countCharges(workload.rate() * Math.max(0, workload.surgeFactor() - 1), workload.surgeDuration());
            keyFactor += Math.min(1, workload.verifiedRate() / workload.rate());
        }
        double chargeCount = Math.min(totalCount, countCharges(maxRate, first.window())) + surgeCount;
        double cardCount = Math.min(chargeCount, first.cardCount() * keyFactor + chargeCount * first.newCardShare());
        return new WindowCapacity(
                Math.toIntExact(first.window().toMillis()),
                addMargin(chargeCount / shardCount),
                addMargin(cardCount / shardCount),
                addMargin(Math.min(chargeCount, first.merchantCount() * keyFactor)));
    }

    static WindowCapacity parseArgument(String argument) {
        String[] values = argument.split(",", -1);
        return new WindowCapacity(
                Integer.parseInt(values[0]),
                Long.parseLong(values[1]),
                Long.parseLong(values[2]),
                Long.parseLong(values[3]));
    }

    String formatArgument() {
        return "%s,%s,%s,%s".formatted(windowMillis, maxChargeCount, maxCardCount, maxMerchantCount);
    }

    private static double countCharges(double rate, Duration duration) {
        return rate * (double) duration.toMillis() / 1000;
    }

    private static long addMargin(double count) {
        return (long) (count * CAPACITY_FACTOR) + SPARE_COUNT;
    }
}
