package com.nivaro.velocity.peers.aeron;

import org.agrona.UnsafeApi;

/** The count and spend by key: linear probing, fixed capacity. A slot with count 0 is empty. Confined to one thread. */
final class TotalsTable {
    private static final int KEY_OFFSET = 0;
    private static final int SPEND_OFFSET = 8;
    private static final int COUNT_OFFSET = 16;
    private static final int SLOT_BYTES = 20;

    private final long maxKeyCount;
    private final long slotCount;
    private final long startAddress;
    private final long endAddress;
    private long keyCount;

    TotalsTable(long maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
        slotCount = maxKeyCount * 3 / 2 + 1;
        startAddress = NativeMemory.allocateBytes(slotCount * SLOT_BYTES);
        endAddress = startAddress + slotCount * SLOT_BYTES;
    }

    static int getCount(long slot) {
        return UnsafeApi.getInt(slot + COUNT_OFFSET);
    }

    static long getSpend(long slot) {
        return getCount(slot) == 0 ? 0 : UnsafeApi.getLong(slot + SPEND_OFFSET);
    }

    /** Returns the address at which probing for {@code key} starts. */
    long getHomeSlot(long key) {
        return startAddress + Math.unsignedMultiplyHigh(WindowState.mixBits(key), slotCount) * SLOT_BYTES;
    }

    /** Returns the address of the slot of {@code key}, or of the empty slot that it would take. */
    long findSlot(long key) {
        long slot = getHomeSlot(key);
        while (getCount(slot) != 0 && UnsafeApi.getLong(slot + KEY_OFFSET) != key) {
            slot = getNextSlot(slot);
        }
        return slot;
    }

    /** Returns the address of the slot of {@code key}. */
    long addAmount(long key, int amount) {
        long slot = findSlot(key);
        int count = getCount(slot);
        if (count == 0 && ++keyCount > maxKeyCount) {
            throw new IllegalStateException("keyCount exceeds maxKeyCount=" + maxKeyCount);
        }
        UnsafeApi.putLong(slot + KEY_OFFSET, key);
        UnsafeApi.putLong(slot + SPEND_OFFSET, getSpend(slot) + amount);
        UnsafeApi.putInt(slot + COUNT_OFFSET, count + 1);
        return slot;
    }

    void subtractAmount(long key, int amount) {
        long slot = findSlot(key);
        int count = getCount(slot);
        if (count == 1) {
            deleteSlot(slot);
        } else {
            UnsafeApi.putLong(slot + SPEND_OFFSET, getSpend(slot) - amount);
            UnsafeApi.putInt(slot + COUNT_OFFSET, count - 1);
        }
    }

    /** Backward-shift deletion, which needs no tombstones. */
    private void deleteSlot(long emptySlot) {
        for (long slot = getNextSlot(emptySlot); getCount(slot) != 0; slot = getNextSlot(slot)) {
            long key = UnsafeApi.getLong(slot + KEY_OFFSET);
            if (getDistance(getHomeSlot(key), slot) >= getDistance(emptySlot, slot)) {
                UnsafeApi.putLong(emptySlot + KEY_OFFSET, key);
                UnsafeApi.putLong(emptySlot + SPEND_OFFSET, getSpend(slot));
                UnsafeApi.putInt(emptySlot + COUNT_OFFSET, getCount(slot));
                emptySlot = slot;
            }
        }
        UnsafeApi.putInt(emptySlot + COUNT_OFFSET, 0);
        keyCount--;
    }

    private long getNextSlot(long slot) {
        return slot + SLOT_BYTES == endAddress ? startAddress : slot + SLOT_BYTES;
    }

    private long getDistance(long fromSlot, long toSlot) {
        return toSlot >= fromSlot ? toSlot - fromSlot : toSlot - fromSlot + slotCount * SLOT_BYTES;
    }
}
