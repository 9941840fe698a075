package com.nivaro.velocity.peers.aeron;

import static com.nivaro.velocity.peers.aeron.BatchFormat.getChargeOffset;
import static com.nivaro.velocity.peers.aeron.BatchFormat.getResultOffset;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * Compares {@link WindowState} with a model that scans all charges. It covers what the generator does not verify:
 * expiry, late and future charges, conflicting ids and snapshots.
 */
class WindowStateTest {
    private static final int WINDOW_MILLIS = 200;
    private static final int BATCH_COUNT = 1500;
    private static final int SNAPSHOT_INTERVAL_BATCH_COUNT = 500;
    private static final int MAX_BATCH_SIZE = 100;
    private static final int KEY_COUNT = 500;

    private record Charge(long id, long card, long merchant, int amount, long timeMillis) {}

    private record Result(int count, long spend) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, Charge> chargesById = new HashMap<>();
    private final List<Charge> sentCharges = new ArrayList<>();
    private final UnsafeBuffer request = new UnsafeBuffer(new byte[BatchFormat.MAX_MESSAGE_BYTES]);
    private final UnsafeBuffer response = new UnsafeBuffer(new byte[BatchFormat.MAX_MESSAGE_BYTES]);
    private WindowState state = createState();
    private long nowMillis = 1_700_000_000_000L;

    @Test
    void matchesTheModelAcrossExpiryAndSnapshots() {
        for (int batch = 1; batch <= BATCH_COUNT; batch++) {
            checkBatch();
            if (batch % SNAPSHOT_INTERVAL_BATCH_COUNT == SNAPSHOT_INTERVAL_BATCH_COUNT / 2) {
                restoreSnapshot();
            }
        }
    }

    private static WindowState createState() {
        return new WindowState(new WindowCapacity(WINDOW_MILLIS, 20_000, KEY_COUNT, KEY_COUNT));
    }

    private void checkBatch() {
        nowMillis += random.nextInt(500) == 0 ? random.nextInt(20_000) : random.nextInt(8);
        chargesById.values().removeIf(charge -> charge.timeMillis() <= nowMillis - WINDOW_MILLIS);
        List<Result> expectedResults = new ArrayList<>();
        int chargeCount = 1 + random.nextInt(MAX_BATCH_SIZE);
        request.putLong(BatchFormat.BASE_TIME_OFFSET, nowMillis);
        for (int index = 0; index < chargeCount; index++) {
            Charge charge = drawCharge();
            sentCharges.add(charge);
            expectedResults.add(applyToModel(charge));
            int offset = getChargeOffset(index);
            request.putLong(offset + BatchFormat.ID_LOW_OFFSET, charge.id());
            request.putLong(offset + BatchFormat.CARD_OFFSET, charge.card());
            request.putLong(offset + BatchFormat.MERCHANT_OFFSET, charge.merchant());
            request.putInt(offset + BatchFormat.AMOUNT_OFFSET, charge.amount());
            request.putInt(offset + BatchFormat.TIME_DELTA_OFFSET, (int) (charge.timeMillis() - nowMillis));
        }
        state.applyBatch(nowMillis, new UnsafeBuffer(request, 0, getChargeOffset(chargeCount)), response);
        for (int index = 0; index < chargeCount; index++) {
            Result result = new Result(
                    response.getInt(getResultOffset(index) + BatchFormat.COUNT_OFFSET),
                    response.getLong(getResultOffset(index) + BatchFormat.SPEND_OFFSET));
            assertThat(result).as("index=%s at nowMillis=%s", index, nowMillis).isEqualTo(expectedResults.get(index));
        }
    }

    private Charge drawCharge() {
        int kind = sentCharges.isEmpty() ? -1 : random.nextInt(100);
        int recentIndex = Math.max(0, sentCharges.size() - 1 - random.nextInt(5000));
        if (kind >= 90) {
            return sentCharges.get(recentIndex);
        }
        long id = kind == 0 ? sentCharges.get(recentIndex).id() : sentCharges.size();
        long timeMillis = nowMillis + (kind == 1 ? random.nextInt(9_990, 10_010) : -random.nextInt(WINDOW_MILLIS + 20));
        int amount = random.nextInt(1 << 30);
        return new Charge(id, random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT), amount, timeMillis);
    }

    private Result applyToModel(Charge charge) {
        Charge stored = chargesById.get(charge.id());
        boolean isRejected = stored == null
                ? charge.timeMillis() > nowMillis + 10_000
                : stored.card() != charge.card()
                        || stored.merchant() != charge.merchant()
                        || stored.amount() != charge.amount();
        if (isRejected) {
            return new Result(BatchFormat.REJECTED_COUNT, 0);
        }
        if (charge.timeMillis() > nowMillis - WINDOW_MILLIS) {
            chargesById.putIfAbsent(charge.id(), charge);
        }
        List<Charge> cardCharges = chargesById.values().stream()
                .filter(other -> other.card() == charge.card())
                .toList();
        return new Result(
                cardCharges.size(),
                cardCharges.stream().mapToLong(Charge::amount).sum());
    }

    private void restoreSnapshot() {
        WindowState restoredState = createState();
        state.writeSnapshot(
                4096,
                (message, length) -> restoredState.loadSnapshotMessage(new UnsafeBuffer(message, 0, length), response));
        state = restoredState;
    }
}
