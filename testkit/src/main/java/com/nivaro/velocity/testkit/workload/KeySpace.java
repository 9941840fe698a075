package com.nivaro.velocity.testkit.workload;

import com.nivaro.velocity.testkit.history.KeyNames;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The strings of one run. Ids and the names of verified keys depend on a nonce, so the run knows every event of a
 * verified key, whatever the cluster held before. All other keys are the same in every run. Thread-safe.
 */
public final class KeySpace implements KeyNames {
    public static final int NO_ROW = -1;

    /** The strings are a leading digit and 15 more. */
    private static final long NUMBER_RANGE = 1_000_000_000_000_000L;

    /** Coprime to {@link #NUMBER_RANGE}, so distinct keys get distinct numbers. */
    private static final long NUMBER_MULTIPLIER = 2_654_435_761L;

    private static final int SHARED_LEADING_DIGIT = 4;
    private static final int VERIFIED_LEADING_DIGIT = 5;

    private final Workload workload;
    private final long originMillis;
    private final int samplingStride;
    private final long cardNonce;
    private final long merchantNonce;
    private final long eventNonce;
    private final long refundNonce;

    public KeySpace(Workload workload, long originMillis, long runNonce) {
        this.workload = workload;
        this.originMillis = originMillis;
        samplingStride = (int) Math.ceil(workload.rate() / workload.verifiedRate());
        SplittableRandom random = new SplittableRandom(runNonce);
        cardNonce = random.nextLong(NUMBER_RANGE);
        merchantNonce = random.nextLong(NUMBER_RANGE);
        eventNonce = random.nextLong();
        refundNonce = random.nextLong();
    }

    /** Returns n, where every n-th key by popularity is verified, starting with the most popular. */
    public int getSamplingStride() {
        return samplingStride;
    }

    public boolean isBurstCard(int card) {
        return card >= workload.cardCount();
    }

    public boolean isVerifiedCard(int card) {
        return card % samplingStride == 0 || isBurstCard(card);
    }

    public boolean isVerifiedMerchant(int merchant) {
        return merchant % samplingStride == 0;
    }

    @Override
    public String getCardNumber(int card) {
        return Long.toString(getBinaryCardNumber(card));
    }

    public long getBinaryCardNumber(int card) {
        return scrambleKey(card, isVerifiedCard(card), cardNonce);
    }

    @Override
    public String getMerchantId(int merchant) {
        return Long.toString(getBinaryMerchantId(merchant));
    }

    public long getBinaryMerchantId(int merchant) {
        return scrambleKey(merchant, isVerifiedMerchant(merchant), merchantNonce);
    }

    private static long scrambleKey(int key, boolean isVerified, long nonce) {
        long leadingDigit = isVerified ? VERIFIED_LEADING_DIGIT : SHARED_LEADING_DIGIT;
        return leadingDigit * NUMBER_RANGE + (key * NUMBER_MULTIPLIER + (isVerified ? nonce : 0)) % NUMBER_RANGE;
    }

    @Override
    public String getEventId(long eventIndex) {
        return getBinaryEventId(eventIndex).toString();
    }

    public UUID getBinaryEventId(long eventIndex) {
        SplittableRandom random = new SplittableRandom(eventNonce + eventIndex);
        long highBits = random.nextLong();
        if (workload.timeOrderedIds()) {
            long nominalMillis = originMillis + (long) (eventIndex * 1000.0 / workload.rate());
            return createUuid(7, nominalMillis << 16 | highBits >>> 48, random.nextLong());
        }
        return createUuid(4, highBits, random.nextLong());
    }

    /** The key is a random UUID from which {@link #findRefundRow} can recover {@code refundRow}. */
    @Override
    public String getIdempotencyKey(int refundRow) {
        long highBits = new SplittableRandom(refundNonce + refundRow).nextLong();
        return createUuid(4, highBits, computeRowMask(highBits) ^ refundRow).toString();
    }

    /** Returns the row of an idempotency key of this run, and {@link #NO_ROW} for any other string. */
    public int findRefundRow(String idempotencyKey) {
        try {
            UUID uuid = UUID.fromString(idempotencyKey);
            int row = (int) (uuid.getLeastSignificantBits() ^ computeRowMask(uuid.getMostSignificantBits()));
            return row >= 0 && getIdempotencyKey(row).equals(idempotencyKey) ? row : NO_ROW;
        } catch (IllegalArgumentException _) {
            return NO_ROW;
        }
    }

    /** Uses only the bits above the UUID's version. */
    private static long computeRowMask(long highBits) {
        return new SplittableRandom(highBits >>> 16).nextLong();
    }

    private static UUID createUuid(long version, long highBits, long lowBits) {
        return new UUID((highBits & ~0xF000L) | version << 12, (lowBits & (-1L >>> 2)) | Long.MIN_VALUE);
    }
}
