package com.nivaro.velocity.testkit.workload;

import java.util.SplittableRandom;

/** Computes each transaction from the seed and its index, so that an old charge needs no storage. Thread-safe. */
public final class TransactionSource {
    public static final int HOT_CARD = 0;
    public static final int HOT_MERCHANT = 0;

    private static final double MAX_BURST_SHARE = 0.25;
    private static final int MAX_AMOUNT = 1_000_000_000;

    private final Workload workload;
    private final long baseSeed;
    private final ZipfDistribution cards;
    private final ZipfDistribution otherMerchants;
    private final ExtraFields extraFields;
    private final int burstCardCount;
    private final double burstShare;
    private final double burstsPerTransaction;

    public TransactionSource(Workload workload) {
        this.workload = workload;
        baseSeed = new SplittableRandom(workload.seed()).nextLong();
        cards = new ZipfDistribution(workload.cardCount(), workload.cardSkew());
        otherMerchants = new ZipfDistribution(workload.merchantCount() - 1, workload.merchantSkew());
        extraFields = new ExtraFields(workload);
        int affordableCardCount = Math.max(1, (int) (workload.rate() * MAX_BURST_SHARE / workload.burstRate()));
        burstCardCount = Math.min(workload.burstCardCount(), affordableCardCount);
        burstShare = Math.min(MAX_BURST_SHARE, burstCardCount * workload.burstRate() / workload.rate());
        burstsPerTransaction =
                1000 / (workload.rate() * (double) workload.burstDuration().toMillis());
    }

    public ExtraFields getExtraFields() {
        return extraFields;
    }

    /** Returns whether the transaction is appended with {@code exclude_current}. */
    public boolean excludesCurrent(Transaction transaction) {
        return workload.excludeCurrentShare() > 0
                && new SplittableRandom(~baseSeed + transaction.index()).nextDouble() < workload.excludeCurrentShare();
    }

    public Transaction createTransaction(long index) {
        SplittableRandom random = new SplittableRandom(baseSeed + index);
        int card = random.nextDouble() < burstShare
                ? workload.cardCount()
                        + burstCardCount * (int) ((double) index * burstsPerTransaction)
                        + random.nextInt(burstCardCount)
                : cards.findRank(random.nextDouble());
        int merchant = random.nextDouble() < workload.hotMerchantShare()
                ? HOT_MERCHANT
                : 1 + otherMerchants.findRank(random.nextDouble());
        double amount = workload.amountMedian() * Math.exp(workload.amountSigma() * random.nextGaussian());
        return new Transaction(index, card, merchant, Math.clamp((long) amount, 1, MAX_AMOUNT));
    }
}
