package com.nivaro.velocity.testkit.workload;

import java.util.SplittableRandom;

/** Computes each transaction from the seed and its index, so that an old charge needs no storage. Thread-safe. */
public final class TransactionSource {
    public static final int HOT_CARD = 0;
    public static final int HOT_MERCHANT = 0;

    private static final double MAX_BURST_SHARE = 0.25;
    /** Burst cards follow the workload's cards, and new cards follow those. */
    static final int BURST_CARD_RANGE = 1 << 24;

    private static final int MAX_AMOUNT = 1_000_000_000;

    private final Workload workload;
    private final long baseSeed;
    private final ZipfDistribution cards;
    private final ZipfDistribution otherMerchants;
    private final ExtraFields extraFields;
    private final long historyCount;
    private final int burstCardCount;
    private final double burstShare;
    private final double burstsPerTransaction;

    public TransactionSource(Workload workload) {
        this.workload = workload;
        baseSeed = new SplittableRandom(workload.seed()).nextLong();
        cards = new ZipfDistribution(workload.cardCount(), workload.cardSkew());
        otherMerchants =
                new ZipfDistribution(workload.merchantCount() - workload.hotMerchantCount(), workload.merchantSkew());
        extraFields = new ExtraFields(workload);
        historyCount = workload.getHistoryCount();
        int affordableCardCount = Math.max(1, (int) (workload.rate() * MAX_BURST_SHARE / workload.burstRate()));
        burstCardCount = Math.min(workload.burstCardCount(), affordableCardCount);
        burstShare = Math.min(MAX_BURST_SHARE, burstCardCount * workload.burstRate() / workload.rate());
        burstsPerTransaction = 1000
                / (workload.getMeanRate() * (double) workload.burstDuration().toMillis());
    }

    public ExtraFields getExtraFields() {
        return extraFields;
    }

    /** Returns whether the transaction is appended with {@code exclude_current}. */
    public boolean excludesCurrent(Transaction transaction) {
        return workload.excludeCurrentShare() > 0
                && new SplittableRandom(~baseSeed + transaction.index()).nextDouble() < workload.excludeCurrentShare();
    }

    /** Returns whether the transaction belongs to {@code history_duration}. */
    public boolean isHistorical(long index) {
        return index < historyCount;
    }

    /** The cards take turns in the history. */
    public int getHistoricalCard(long index) {
        return (int) (index % workload.cardCount());
    }

    public Transaction createTransaction(long index) {
        SplittableRandom random = new SplittableRandom(baseSeed + index);
        int card = drawCard(index, random);
        double merchantChoice = random.nextDouble();
        int merchant = merchantChoice < workload.hotMerchantShare()
                ? (int) (merchantChoice / workload.hotMerchantShare() * workload.hotMerchantCount())
                : workload.hotMerchantCount() + otherMerchants.findRank(drawMerchantQuantile(card, random));
        double amount = workload.amountMedian() * Math.exp(workload.amountSigma() * random.nextGaussian());
        return new Transaction(index, card, merchant, Math.clamp((long) amount, 1, MAX_AMOUNT));
    }

    private double drawMerchantQuantile(int card, SplittableRandom random) {
        return workload.merchantsPerCard() == 0
                ? random.nextDouble()
                : new SplittableRandom(
                                ~baseSeed ^ ((long) card << Integer.SIZE | random.nextInt(workload.merchantsPerCard())))
                        .nextDouble();
    }

    private int drawCard(long index, SplittableRandom random) {
        double choice = random.nextDouble();
        if (isHistorical(index)) {
            return getHistoricalCard(index);
        }
        if (choice < burstShare) {
            long burstCard =
                    burstCardCount * (long) ((double) index * burstsPerTransaction) + random.nextInt(burstCardCount);
            return workload.cardCount() + (int) (burstCard % BURST_CARD_RANGE);
        }
        if (1 - choice <= workload.newCardShare()) {
            int firstNewCard = workload.cardCount() + BURST_CARD_RANGE;
            return firstNewCard + (int) (index % (Integer.MAX_VALUE - firstNewCard));
        }
        return cards.findRank(random.nextDouble());
    }
}
