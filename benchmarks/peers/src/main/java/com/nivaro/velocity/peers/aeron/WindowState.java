package com.nivaro.velocity.peers.aeron;

import static com.nivaro.velocity.peers.aeron.BatchFormat.AMOUNT_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.BASE_TIME_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.CARD_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.CHARGE_BYTES;
import static com.nivaro.velocity.peers.aeron.BatchFormat.COUNT_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.ID_HIGH_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.ID_LOW_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.MERCHANT_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.REJECTED_COUNT;
import static com.nivaro.velocity.peers.aeron.BatchFormat.SEQUENCE_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.SPEND_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.TIME_DELTA_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.getChargeCount;
import static com.nivaro.velocity.peers.aeron.BatchFormat.getChargeOffset;
import static com.nivaro.velocity.peers.aeron.BatchFormat.getResultOffset;

import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The count and spend of every card and merchant over the charges whose event time is after {@code now - window}, to
 * the millisecond. An id is deduplicated while its charge is in the window. Deterministic; confined to one thread.
 */
final class WindowState {
    private static final int MAX_FUTURE_MILLIS = 10_000;

    /** The table slots of this many charges are loaded together, so that their cache misses overlap. */
    private static final int PREFETCH_CHARGE_COUNT = ChargeStore.CHUNK_CHARGE_COUNT;

    private static final int TABLE_COUNT = 3;

    private final int windowMillis;
    private final int bucketCount;
    private final ChargeStore charges;
    private final IdIndex ids;
    private final TotalsTable cards;
    private final TotalsTable merchants;
    private final ChargeStore.ChunkVisitor expiryVisitor = this::expireCharges;
    private final long[] prefetchAddresses = new long[PREFETCH_CHARGE_COUNT * TABLE_COUNT];
    private final UnsafeBuffer chunk = new UnsafeBuffer();
    private long expiredMillis;

    /** Keeps the compiler from removing the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    WindowState(WindowCapacity capacity) {
        windowMillis = capacity.windowMillis();
        bucketCount = windowMillis + MAX_FUTURE_MILLIS;
        charges = new ChargeStore(capacity.maxChargeCount(), bucketCount);
        ids = new IdIndex(charges);
        cards = new TotalsTable(capacity.maxCardCount());
        merchants = new TotalsTable(capacity.maxMerchantCount());
    }

    static long mixBits(long value) {
        long product = value * 0xD6E8FEB86659FD93L;
        return (product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L;
    }

    /** Applies the charges of {@code request} at {@code nowMillis}, and returns the length of {@code response}. */
    int applyBatch(long nowMillis, DirectBuffer request, MutableDirectBuffer response) {
        expireUpTo(nowMillis - windowMillis);
        int chargeCount = getChargeCount(request.capacity());
        long baseMillis = request.getLong(BASE_TIME_OFFSET);
        response.putLong(SEQUENCE_OFFSET, request.getLong(SEQUENCE_OFFSET));
        for (int firstIndex = 0; firstIndex < chargeCount; firstIndex += PREFETCH_CHARGE_COUNT) {
            int endIndex = Math.min(chargeCount, firstIndex + PREFETCH_CHARGE_COUNT);
            prefetchSlots(request, getChargeOffset(firstIndex), CHARGE_BYTES, endIndex - firstIndex);
            for (int index = firstIndex; index < endIndex; index++) {
                long slot = applyCharge(request, getChargeOffset(index), baseMillis);
                int offset = getResultOffset(index);
                response.putInt(offset + COUNT_OFFSET, slot == 0 ? REJECTED_COUNT : TotalsTable.getCount(slot));
                response.putLong(offset + SPEND_OFFSET, slot == 0 ? 0 : TotalsTable.getSpend(slot));
            }
        }
        return getResultOffset(chargeCount);
    }

    /** Passes every stored charge to {@code output}, in messages of at most {@code maxMessageBytes}. */
    void writeSnapshot(int maxMessageBytes, ObjIntConsumer<DirectBuffer> output) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[maxMessageBytes]);
        UnsafeBuffer charge = new UnsafeBuffer();
        message.putLong(SEQUENCE_OFFSET, expiredMillis);
        message.putLong(BASE_TIME_OFFSET, expiredMillis);
        int[] chargeCount = {0};
        for (int bucket = 1; bucket <= bucketCount; bucket++) {
            int deltaMillis = bucket;
            charges.visitBucket(expiredMillis + deltaMillis, (firstIndex, endIndex) -> {
                for (int index = firstIndex; index < endIndex; index++) {
                    int offset = getChargeOffset(chargeCount[0]++);
                    charge.wrap(charges.getAddress(index), ChargeStore.STORED_CHARGE_BYTES);
                    message.putBytes(offset, charge, 0, ChargeStore.STORED_CHARGE_BYTES);
                    message.putInt(offset + TIME_DELTA_OFFSET, deltaMillis);
                    if (chargeCount[0] == getChargeCount(maxMessageBytes)) {
                        output.accept(message, getChargeOffset(chargeCount[0]));
                        chargeCount[0] = 0;
                    }
                }
            });
        }
        output.accept(message, getChargeOffset(chargeCount[0]));
    }

    void loadSnapshotMessage(DirectBuffer message, MutableDirectBuffer scratchBuffer) {
        applyBatch(message.getLong(SEQUENCE_OFFSET) + windowMillis, message, scratchBuffer);
    }

    /** Java has no prefetch instruction. A loop of nothing but independent loads has the same effect. */
    private void prefetchSlots(DirectBuffer buffer, int offset, int chargeBytes, int chargeCount) {
        int addressCount = chargeCount * TABLE_COUNT;
        for (int index = 0; index < addressCount; index += TABLE_COUNT, offset += chargeBytes) {
            prefetchAddresses[index] =
                    ids.getHomeAddress(buffer.getLong(offset + ID_HIGH_OFFSET), buffer.getLong(offset + ID_LOW_OFFSET));
            prefetchAddresses[index + 1] = cards.getHomeSlot(buffer.getLong(offset + CARD_OFFSET));
            prefetchAddresses[index + 2] = merchants.getHomeSlot(buffer.getLong(offset + MERCHANT_OFFSET));
        }
        long sum = 0;
        for (int index = 0; index < addressCount; index++) {
            long address = prefetchAddresses[index];
            sum += UnsafeApi.getByte(address) + UnsafeApi.getByte(address + NativeMemory.PADDING_BYTES - 1);
        }
        prefetchSum += sum;
    }

    /** Returns the card's slot, or 0 if the charge is rejected. */
    private long applyCharge(DirectBuffer request, int offset, long baseMillis) {
        long idHigh = request.getLong(offset + ID_HIGH_OFFSET);
        long idLow = request.getLong(offset + ID_LOW_OFFSET);
        long card = request.getLong(offset + CARD_OFFSET);
        long merchant = request.getLong(offset + MERCHANT_OFFSET);
        int amount = request.getInt(offset + AMOUNT_OFFSET);
        long timeMillis = baseMillis + request.getInt(offset + TIME_DELTA_OFFSET);
        long idSlot = ids.findSlot(idHigh, idLow);
        if (ids.getChargeIndex(idSlot) != 0) {
            long address = charges.getAddress(ids.getChargeIndex(idSlot));
            boolean hasSameBody = UnsafeApi.getLong(address + CARD_OFFSET) == card
                    && UnsafeApi.getLong(address + MERCHANT_OFFSET) == merchant
                    && UnsafeApi.getInt(address + AMOUNT_OFFSET) == amount;
            return hasSameBody ? cards.findSlot(card) : 0;
        }
        if (timeMillis <= expiredMillis) {
            return cards.findSlot(card);
        }
        if (timeMillis > expiredMillis + bucketCount) {
            return 0;
        }
        int chargeIndex = charges.allocateCharge(timeMillis);
        long address = charges.getAddress(chargeIndex);
        UnsafeApi.putLong(address + ID_HIGH_OFFSET, idHigh);
        UnsafeApi.putLong(address + ID_LOW_OFFSET, idLow);
        UnsafeApi.putLong(address + CARD_OFFSET, card);
        UnsafeApi.putLong(address + MERCHANT_OFFSET, merchant);
        UnsafeApi.putInt(address + AMOUNT_OFFSET, amount);
        ids.putCharge(idSlot, idHigh, idLow, chargeIndex);
        merchants.addAmount(merchant, amount);
        return cards.addAmount(card, amount);
    }

    private void expireUpTo(long limitMillis) {
        long lastMillis = Math.min(limitMillis, expiredMillis + bucketCount);
        for (long timeMillis = expiredMillis + 1; timeMillis <= lastMillis; timeMillis++) {
            charges.visitBucket(timeMillis, expiryVisitor);
            charges.freeBucket(timeMillis);
        }
        expiredMillis = Math.max(expiredMillis, limitMillis);
    }

    private void expireCharges(int firstIndex, int endIndex) {
        chunk.wrap(charges.getAddress(firstIndex), (endIndex - firstIndex) * ChargeStore.STORED_CHARGE_BYTES);
        prefetchSlots(chunk, 0, ChargeStore.STORED_CHARGE_BYTES, endIndex - firstIndex);
        for (int index = firstIndex; index < endIndex; index++) {
            long address = charges.getAddress(index);
            int amount = UnsafeApi.getInt(address + AMOUNT_OFFSET);
            ids.deleteCharge(
                    UnsafeApi.getLong(address + ID_HIGH_OFFSET), UnsafeApi.getLong(address + ID_LOW_OFFSET), index);
            cards.subtractAmount(UnsafeApi.getLong(address + CARD_OFFSET), amount);
            merchants.subtractAmount(UnsafeApi.getLong(address + MERCHANT_OFFSET), amount);
        }
    }
}
