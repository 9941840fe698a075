package com.nivaro.velocity.testkit.workload;

import com.nivaro.velocity.testkit.history.KeyNames;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The strings of one run. Ids and the names of new cards and verified keys depend on a nonce, so the run knows every event of a
 * verified key, whatever the cluster held before. All other keys are the same in every run. Thread-safe.
 */
public final class KeySpace implements KeyNames {
    public static final int NO_ROW = -1;

    /** The strings are a leading digit and 15 more. */
    private static final long NUMBER_RANGE = 1_000_000_000_000_000L;

    /** Coprime to {@link #NUMBER_RANGE}, so distinct keys get distinct numbers. */
    private static final long NUMBER_MULTIPLIER = 2_654_435_761L;

    private static final int SHARED_LEADING_DIGIT = 4;
    private static final int RUN_LEADING_DIGIT = 5;
    /** Sequential ids have 18 digits, of which the first 7 differ between runs. */
    private static final long SEQUENTIAL_ID_RANGE = 100_000_000_000L;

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
        return card >= workload.cardCount() && card - workload.cardCount() < TransactionSource.BURST_CARD_RANGE;
    }

    public boolean isVerifiedCard(int card) {
        return card / workload.cardsPerAccount() % samplingStride == 0 || isBurstCard(card);
    }

    public boolean isVerifiedMerchant(int merchant) {
        return merchant % samplingStride == 0 || merchant < workload.hotMerchantCount();
    }

    @Override
    public String getCardNumber(int card) {
        return Long.toString(getBinaryCardNumber(card));
    }

    public long getBinaryCardNumber(int card) {
        return scrambleKey(card, card >= workload.cardCount() || isVerifiedCard(card), cardNonce);
    }

    @Override
    public String getMerchantId(int merchant) {
        return Long.toString(getBinaryMerchantId(merchant));
    }

    public long getBinaryMerchantId(int merchant) {
        return scrambleKey(merchant, isVerifiedMerchant(merchant), merchantNonce);
    }

    private static long scrambleKey(int key, boolean isOfRun, long nonce) {
        long leadingDigit = isOfRun ? RUN_LEADING_DIGIT : SHARED_LEADING_DIGIT;
        return leadingDigit * NUMBER_RANGE + (key * NUMBER_MULTIPLIER + (isOfRun ? nonce : 0)) % NUMBER_RANGE;
    }

    @Override
    public String getEventId(long eventIndex) {
        return switch (workload.idFormat()) {
            case UUID -> getBinaryEventId(eventIndex).toString();
            case LONG -> {
                byte[] bytes = new byte[32];
                new SplittableRandom(eventNonce + eventIndex).nextBytes(bytes);
                yield HexFormat.of().formatHex(bytes);
            }
            case SEQUENTIAL ->
                Long.toString((1_000_000L + Math.floorMod(eventNonce, 9_000_000)) * SEQUENTIAL_ID_RANGE + eventIndex);
        };
    }

    /** Returns the id that the event has with {@link IdFormat#UUID}. */
    public UUID getBinaryEventId(long eventIndex) {
        SplittableRandom random = new SplittableRandom(eventNonce + eventIndex);
        long highBits = random.nextLong();
        if (workload.timeOrderedIds()) {
            long nominalMillis = originMillis + (long) (eventIndex * 1000.0 / workload.getMeanRate());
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
        if (idempotencyKey.isEmpty()) {
            // The feed has one for every guarded append, and an exception for each would be slow.
            return NO_ROW;
        }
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
