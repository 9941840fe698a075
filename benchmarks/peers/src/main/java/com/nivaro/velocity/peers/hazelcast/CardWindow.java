package com.nivaro.velocity.peers.hazelcast;

import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import com.nivaro.velocity.testkit.peer.PeerClient.Charge;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A card's charges of the last 5 minutes. They expire in the order of their arrival. */
final class CardWindow implements IdentifiedDataSerializable {
    private static final long WINDOW_MILLIS = 300_000;
    private static final int MAX_LINEAR_SCAN_COUNT = 128;
    private static final int ID_HIGH_OFFSET = 0;
    private static final int ID_LOW_OFFSET = 1;
    private static final int TIME_OFFSET = 2;
    private static final int AMOUNT_OFFSET = 3;
    private static final int CHARGE_LENGTH = 4;

    // The charges are from head to tail.
    private long[] charges = new long[CHARGE_LENGTH];
    private int head;
    private int tail;
    private long spend;
    private @Nullable Set<UUID> idIndex;

    void addCharge(Charge charge) {
        removeChargesUpTo(charge.timeMillis() - WINDOW_MILLIS);
        if (!registerId(charge.id())) {
            return;
        }
        if (tail == charges.length) {
            charges = Arrays.copyOfRange(charges, head, head + Math.max(CHARGE_LENGTH, 2 * (tail - head)));
            tail -= head;
            head = 0;
        }
        charges[tail + ID_HIGH_OFFSET] = charge.id().getMostSignificantBits();
        charges[tail + ID_LOW_OFFSET] = charge.id().getLeastSignificantBits();
        charges[tail + TIME_OFFSET] = charge.timeMillis();
        charges[tail + AMOUNT_OFFSET] = charge.amount();
        tail += CHARGE_LENGTH;
        spend += charge.amount();
    }

    int getCount() {
        return (tail - head) / CHARGE_LENGTH;
    }

    long getSpend() {
        return spend;
    }

    private void removeChargesUpTo(long timeMillis) {
        for (; head < tail && charges[head + TIME_OFFSET] <= timeMillis; head += CHARGE_LENGTH) {
            spend -= charges[head + AMOUNT_OFFSET];
            if (idIndex != null) {
                idIndex.remove(getId(head));
            }
        }
    }

    /** Returns whether {@code id} is new. */
    private boolean registerId(UUID id) {
        if (idIndex == null && getCount() > MAX_LINEAR_SCAN_COUNT) {
            idIndex = new HashSet<>();
            for (int offset = head; offset < tail; offset += CHARGE_LENGTH) {
                idIndex.add(getId(offset));
            }
        }
        if (idIndex != null) {
            return idIndex.add(id);
        }
        for (int offset = head; offset < tail; offset += CHARGE_LENGTH) {
            if (getId(offset).equals(id)) {
                return false;
            }
        }
        return true;
    }

    private UUID getId(int offset) {
        return new UUID(charges[offset + ID_HIGH_OFFSET], charges[offset + ID_LOW_OFFSET]);
    }

    @Override
    public int getFactoryId() {
        return WireTypes.FACTORY_ID;
    }

    @Override
    public int getClassId() {
        return WireTypes.WINDOW_CLASS_ID;
    }

    @Override
    public void writeData(ObjectDataOutput output) throws IOException {
        output.writeLongArray(Arrays.copyOfRange(charges, head, tail));
        output.writeLong(spend);
    }

    @Override
    public void readData(ObjectDataInput input) throws IOException {
        charges = Objects.requireNonNull(input.readLongArray());
        tail = charges.length;
        spend = input.readLong();
    }
}
