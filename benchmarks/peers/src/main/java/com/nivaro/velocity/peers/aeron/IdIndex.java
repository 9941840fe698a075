package com.nivaro.velocity.peers.aeron;

import static com.nivaro.velocity.peers.aeron.BatchFormat.ID_HIGH_OFFSET;
import static com.nivaro.velocity.peers.aeron.BatchFormat.ID_LOW_OFFSET;

import org.agrona.UnsafeApi;

/**
 * Finds a stored charge by its id: linear probing, fixed capacity. A slot holds 32 bits of the id's hash and the
 * charge's index, or 0. Matches are confirmed against all 128 bits. Confined to one thread.
 */
final class IdIndex {
    private final ChargeStore charges;
    private final long slotCount;
    private final long startAddress;

    IdIndex(ChargeStore charges) {
        this.charges = charges;
        slotCount = charges.getCapacity() * 3 / 2;
        startAddress = NativeMemory.allocateBytes(slotCount * Long.BYTES);
    }

    /** Returns the address at which probing for the id starts. */
    long getHomeAddress(long idHigh, long idLow) {
        return startAddress + getHomeSlot(hashId(idHigh, idLow)) * Long.BYTES;
    }

    /** Returns the slot of the id, or the empty slot that it would take. */
    long findSlot(long idHigh, long idLow) {
        long hash = hashId(idHigh, idLow);
        for (long slot = getHomeSlot(hash); ; slot = getNextSlot(slot)) {
            long entry = getEntry(slot);
            if (entry == 0 || (entry >>> 32 == hash && hasId(charges.getAddress((int) entry), idHigh, idLow))) {
                return slot;
            }
        }
    }

    /** Returns 0 if {@code slot} is empty. */
    int getChargeIndex(long slot) {
        return (int) getEntry(slot);
    }

    void putCharge(long slot, long idHigh, long idLow, int chargeIndex) {
        setEntry(slot, (hashId(idHigh, idLow) << 32) | chargeIndex);
    }

    /** Backward-shift deletion, which needs no tombstones. */
    void deleteCharge(long idHigh, long idLow, int chargeIndex) {
        long emptySlot = getHomeSlot(hashId(idHigh, idLow));
        while (getChargeIndex(emptySlot) != chargeIndex) {
            emptySlot = getNextSlot(emptySlot);
        }
        for (long slot = getNextSlot(emptySlot); getEntry(slot) != 0; slot = getNextSlot(slot)) {
            if (getDistance(getHomeSlot(getEntry(slot) >>> 32), slot) >= getDistance(emptySlot, slot)) {
                setEntry(emptySlot, getEntry(slot));
                emptySlot = slot;
            }
        }
        setEntry(emptySlot, 0);
    }

    private static boolean hasId(long address, long idHigh, long idLow) {
        return UnsafeApi.getLong(address + ID_HIGH_OFFSET) == idHigh
                && UnsafeApi.getLong(address + ID_LOW_OFFSET) == idLow;
    }

    private static long hashId(long idHigh, long idLow) {
        return WindowState.mixBits(WindowState.mixBits(idHigh) + idLow) >>> 32;
    }

    private long getHomeSlot(long hash) {
        return (hash * slotCount) >>> 32;
    }

    private long getNextSlot(long slot) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    private long getDistance(long fromSlot, long toSlot) {
        return toSlot >= fromSlot ? toSlot - fromSlot : toSlot - fromSlot + slotCount;
    }

    private long getEntry(long slot) {
        return UnsafeApi.getLong(startAddress + slot * Long.BYTES);
    }

    private void setEntry(long slot, long entry) {
        UnsafeApi.putLong(startAddress + slot * Long.BYTES, entry);
    }
}
