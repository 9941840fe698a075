package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getInt;
import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putInt;

/**
 * The layout of a bucket of a {@link KeyIndex}, which is one cache line.
 *
 * <pre>
 *  0: seven 32-bit tags; a tag is the key's hash with bit 0 set, or 0 if the slot is empty
 * 28: the number of keys that probed past this bucket because it was full
 * 32: seven record ids
 * </pre>
 */
final class KeyBucket {
    static final int BYTES = 64;
    static final int SLOT_COUNT = 7;
    static final int EMPTY_TAG = 0;

    private static final int ALL_SLOTS = (1 << SLOT_COUNT) - 1;
    private static final int OVERFLOW_OFFSET = SLOT_COUNT * Integer.BYTES;
    private static final int IDS_OFFSET = OVERFLOW_OFFSET + Integer.BYTES;
    private static final long LOW_BITS = 0x7FFF_FFFF_7FFF_FFFFL;

    private KeyBucket() {}

    static int encodeTag(int hash) {
        return hash | 1;
    }

    /** Returns a bit set of the slots that have this tag. It has no branch, since the slot is unpredictable. */
    static int matchTags(long bucket, int tag) {
        long pair = Integer.toUnsignedLong(tag) * (1L << Integer.SIZE | 1);
        long matches = markZeroHalves(getLong(bucket) ^ pair) >>> 31
                | markZeroHalves(getLong(bucket + Long.BYTES) ^ pair) >>> 29
                | markZeroHalves(getLong(bucket + 2 * Long.BYTES) ^ pair) >>> 27
                | markZeroHalves(getLong(bucket + 3 * Long.BYTES) ^ pair) >>> 25;
        return (int) (matches | matches >>> 31) & ALL_SLOTS;
    }

    static int matchUsedSlots(long bucket) {
        return matchTags(bucket, EMPTY_TAG) ^ ALL_SLOTS;
    }

    static int getTag(long bucket, int slot) {
        return getInt(bucket + (long) slot * Integer.BYTES);
    }

    static int getId(long bucket, int slot) {
        return getInt(bucket + IDS_OFFSET + (long) slot * Integer.BYTES);
    }

    static void setSlot(long bucket, int slot, int tag, int id) {
        putInt(bucket + (long) slot * Integer.BYTES, tag);
        putInt(bucket + IDS_OFFSET + (long) slot * Integer.BYTES, id);
    }

    static boolean hasOverflow(long bucket) {
        return getInt(bucket + OVERFLOW_OFFSET) != 0;
    }

    static void addOverflow(long bucket, int difference) {
        putInt(bucket + OVERFLOW_OFFSET, getInt(bucket + OVERFLOW_OFFSET) + difference);
    }

    /** Sets the highest bit of each 32-bit half that is 0, and no other bit. */
    private static long markZeroHalves(long word) {
        return ~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
    }
}
