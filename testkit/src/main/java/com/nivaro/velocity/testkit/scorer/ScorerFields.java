package com.nivaro.velocity.testkit.scorer;

import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The fields of one charge. An account and a device have the number of a card that they belong to.
 *
 * @param device {@link #NO_DEVICE} at a point of sale
 */
record ScorerFields(int account, int card, int merchant, int amount, int device, String country, long timeMillis) {
    static final int NO_DEVICE = -1;

    private static final double ONLINE_SHARE = 0.5;
    private static final List<String> COUNTRIES =
            List.of("US", "GB", "DE", "FR", "BR", "IN", "JP", "CA", "MX", "AU", "NG", "ES");

    /** Returns the same fields on every retry. */
    static ScorerFields createFields(Workload workload, KeySpace keys, Transaction transaction, long timeMillis) {
        int card = transaction.card();
        boolean hasSiblings = card < workload.cardCount();
        int account = findAccount(workload, card);
        SplittableRandom random = new SplittableRandom(~transaction.index());
        int device = random.nextDouble() < ONLINE_SHARE ? card : NO_DEVICE;
        // The owner of another device is verified exactly if this card is, so a verified device has no unrecorded
        // event.
        long samplingPeriod = (long) keys.getSamplingStride() * workload.cardsPerAccount();
        if (device == card && hasSiblings && random.nextDouble() < workload.unusualValueShare()) {
            device = (int) (card % samplingPeriod
                    + samplingPeriod * random.nextLong(Math.max(1, workload.cardCount() / samplingPeriod)));
        }
        SplittableRandom countryRandom =
                random.nextDouble() < workload.unusualValueShare() ? random : new SplittableRandom(account);
        return new ScorerFields(
                account,
                card,
                transaction.merchant(),
                transaction.amount(),
                device,
                COUNTRIES.get(countryRandom.nextInt(COUNTRIES.size())),
                timeMillis);
    }

    static int findAccount(Workload workload, int card) {
        return card < workload.cardCount() ? card - card % workload.cardsPerAccount() : card;
    }

    String getChannel() {
        return device == NO_DEVICE ? "pos" : "online";
    }

    long getSquaredAmount() {
        return (long) amount * amount;
    }
}
