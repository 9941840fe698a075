package com.nivaro.velocity.testkit.workload;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The parameters of a run. {@code workloads/peak.yaml} describes each and holds the defaults. */
public record Workload(
        long seed,
        double rate,
        boolean preload,
        Duration historyDuration,
        double historyChargesPerDay,
        boolean historyIsPreloaded,
        Duration rampUp,
        Duration warmup,
        Duration duration,
        Duration surgeDuration,
        double surgeFactor,
        double rampDepth,
        Duration rampPeriod,
        int batchSize,
        String zoneWeights,
        int connectionCount,
        int lightClientCount,
        int sendersPerZone,
        Duration timeout,
        Duration attemptTimeout,
        int maxAttemptCount,
        int maxInFlight,
        int cardCount,
        double cardSkew,
        double newCardShare,
        int cardsPerAccount,
        int merchantCount,
        double merchantSkew,
        int merchantsPerCard,
        double hotMerchantShare,
        int hotMerchantCount,
        IdFormat idFormat,
        boolean timeOrderedIds,
        int amountMedian,
        double amountSigma,
        String extraFields,
        double unusualValueShare,
        Duration maxEventAge,
        double lateEventShare,
        Duration maxLateEventAge,
        double excludeCurrentShare,
        String guardDecision,
        long dailyLimit,
        double retryShare,
        Duration maxRetryDelay,
        int burstCardCount,
        double burstRate,
        Duration burstDuration,
        double cardReadRatio,
        double merchantReadRatio,
        double tokenReadShare,
        double staleReadShare,
        Duration maxStaleness,
        double refundRatio,
        double partialRefundShare,
        double racingRefundShare,
        double replayedRefundShare,
        double oldRefundShare,
        double hotRefundShare,
        Duration latencyLimit,
        Duration refundLatencyLimit,
        Duration window,
        Duration retention,
        double verifiedRate,
        boolean verifiesFeatures,
        Duration maxClockSkew,
        Duration auditTimeout,
        Duration auditReadTime,
        boolean clusterIsFirstRelease) {
    private static final long MAX_COUNT = 1_000_000_000;
    private static final long MAX_MILLIS = Duration.ofDays(7).toMillis();

    public Workload {
        requireRange("rate", rate, 1, MAX_COUNT);
        requireRange("ramp_up in ms", rampUp.toMillis(), 0, MAX_MILLIS);
        requireRange("warmup in ms", warmup.toMillis(), 0, MAX_MILLIS);
        requireRange("duration in ms", duration.toMillis(), 1, MAX_MILLIS);
        requireRange("surge_duration in ms", surgeDuration.toMillis(), 0, duration.toMillis());
        requireRange("surge_duration in ms beyond whole seconds", surgeDuration.toMillisPart(), 0, 0);
        requireRange("surge_factor", surgeFactor, 1, 100);
        requireRange("connection_count", connectionCount, 1, 100_000);
        requireRange("light_client_count", lightClientCount, 0, 100_000);
        requireRange("senders_per_zone", sendersPerZone, 0, 64);
        requireRange("timeout in ms", timeout.toMillis(), 1, MAX_MILLIS);
        requireRange("max_in_flight", maxInFlight, 1, MAX_COUNT);
        requireRange("card_count", cardCount, 1, MAX_COUNT);
        requireRange("card_skew", cardSkew, 0, 10);
        requireRange("merchant_count", merchantCount, 2, MAX_COUNT);
        requireRange("merchant_skew", merchantSkew, 0, 10);
        requireRange("hot_merchant_share", hotMerchantShare, 0, 1);
        requireRange("amount_median", amountMedian, 1, MAX_COUNT);
        requireRange("amount_sigma", amountSigma, 0, 10);
        ExtraFields.parseFields(extraFields);
        requireRange("unusual_value_share", unusualValueShare, 0, 1);
        requireRange("max_event_age in ms", maxEventAge.toMillis(), 0, MAX_MILLIS);
        requireRange("late_event_share", lateEventShare, 0, 1);
        requireRange("max_late_event_age in ms", maxLateEventAge.toMillis(), 0, MAX_MILLIS);
        requireRange("exclude_current_share", excludeCurrentShare, 0, 1);
        requireRange("retry_share", retryShare, 0, 1);
        requireRange("max_retry_delay in ms", maxRetryDelay.toMillis(), 0, 60_000);
        requireRange("burst_card_count", burstCardCount, 0, 1000);
        requireRange("burst_rate", burstRate, 1, MAX_COUNT);
        requireRange("burst_duration in ms", burstDuration.toMillis(), 1000, MAX_MILLIS);
        requireRange("card_read_ratio", cardReadRatio, 0, 1000);
        requireRange("merchant_read_ratio", merchantReadRatio, 0, 1000);
        requireRange("token_read_share", tokenReadShare, 0, 1);
        requireRange("token_read_share + stale_read_share", tokenReadShare + staleReadShare, 0, 1);
        requireRange("stale_read_share", staleReadShare, 0, 1);
        requireRange("max_staleness in ms", maxStaleness.toMillis(), 0, MAX_MILLIS);
        requireRange("refund_ratio", refundRatio, 0, 1000);
        requireRange("partial_refund_share", partialRefundShare, 0, 1);
        requireRange("racing_refund_share", racingRefundShare, 0, 1);
        requireRange("replayed_refund_share", replayedRefundShare, 0, 1);
        requireRange("old_refund_share", oldRefundShare, 0, 1);
        requireRange("window in ms", window.toMillis(), 1, MAX_MILLIS);
        requireRange("verified_rate", verifiedRate, 1, MAX_COUNT);
        requireRange("ramp_depth", rampDepth, 0, 1);
        requireRange("ramp_period in ms", rampPeriod.toMillis(), 1, MAX_MILLIS);
        requireRange("batch_size", batchSize, 1, 100_000);
        new ZoneWeights(zoneWeights);
        requireRange(
                "attempt_timeout in ms",
                attemptTimeout.toMillis(),
                attemptTimeout.isZero() ? 0 : 1,
                timeout.toMillis());
        requireRange("max_attempt_count", maxAttemptCount, 1, 100);
        requireRange("new_card_share", newCardShare, 0, 1);
        requireRange("hot_merchant_count", hotMerchantCount, 1, merchantCount - 1);
        requireRange("daily_limit", dailyLimit, 0, Long.MAX_VALUE);
        requireRange("hot_refund_share", hotRefundShare, 0, 1);
        requireRange("cards_per_account", cardsPerAccount, 1, 1000);
        requireRange("merchants_per_card", merchantsPerCard, 0, MAX_COUNT);
        requireRange("history_charges_per_day", historyChargesPerDay, 0, 1000);
        requireRange("history_duration in days", historyDuration.toDays(), 0, 3660);
        if (historyDuration.isPositive()) {
            requireRange("retention in ms, with a history_duration,", retention.toMillis(), 0, 0);
        }
        if (verifiesFeatures) {
            requireRange("refund_ratio, with verifies_features,", refundRatio, 0, 0);
        }
        if (!retention.isZero()) {
            long marginMillis =
                    computeRetentionMargin(timeout, maxRetryDelay, maxClockSkew).toMillis();
            long maxAgeMillis = Math.max(maxEventAge.toMillis(), maxLateEventAge.toMillis());
            // Retention knows an event's time to the second, and refunds need a second of candidates.
            requireRange("retention in ms", retention.toMillis(), maxAgeMillis + marginMillis + 2000, Long.MAX_VALUE);
        }
    }

    /**
     * Reads a workload, and throws {@link IllegalArgumentException} naming an unknown or invalid parameter.
     *
     * @param file null for the defaults alone
     * @param overrides values by parameter name, which take precedence over the file
     */
    public static Workload load(@Nullable Path file, Map<String, String> overrides) {
        return WorkloadReader.readWorkload(file, overrides);
    }

    /** Returns a multiple of {@code zoneCount}. {@code cpuCount} is the number of CPUs for senders, or 0 if unpinned. */
    public int getSenderCount(int zoneCount, int cpuCount) {
        return zoneCount * (sendersPerZone > 0 ? sendersPerZone : Math.max(1, cpuCount / zoneCount));
    }

    public ZoneWeights parseZoneWeights() {
        return new ZoneWeights(zoneWeights);
    }

    /** Returns the authorizations per second over whole periods of the ramp, without a surge. */
    public double getMeanRate() {
        return rate * (1 - rampDepth / 2);
    }

    /** Returns the number of transactions of {@code history_duration}. They have the lowest indexes. */
    public long getHistoryCount() {
        return (long)
                (historyChargesPerDay * cardCount * (double) historyDuration.toSeconds() / TimeUnit.DAYS.toSeconds(1));
    }

    public long getMaxEventAgeMillis() {
        return Math.max(maxEventAge.toMillis(), maxLateEventAge.toMillis());
    }

    /** Returns how long before an event's expiry the generator stops writing to it. */
    public Duration getRetentionMargin() {
        return computeRetentionMargin(timeout, maxRetryDelay, maxClockSkew);
    }

    /** A write with an unknown outcome is retried after two timeouts, and the retry has a timeout too. */
    private static Duration computeRetentionMargin(Duration timeout, Duration maxRetryDelay, Duration maxClockSkew) {
        return timeout.multipliedBy(3).plus(maxRetryDelay).plus(maxClockSkew);
    }

    public long getMeasurementStartNanos() {
        return rampUp.plus(warmup).toNanos();
    }

    public long getSurgeEndNanos() {
        return getMeasurementStartNanos() + surgeDuration.toNanos();
    }

    public long getEndNanos() {
        return getMeasurementStartNanos() + duration.toNanos();
    }

    private static void requireRange(String name, Number value, long minimum, long maximum) {
        if (!(value.doubleValue() >= (double) minimum && value.doubleValue() <= (double) maximum)) {
            throw new IllegalArgumentException(
                    "workload parameter %s is %s, outside %s to %s".formatted(name, value, minimum, maximum));
        }
    }
}
