package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getInt;
import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putInt;

import com.nivaro.velocity.processor.window.tree.KeyRecord;

/**
 * The layout of a hash table bucket, which is two cache lines.
 *
 * <pre>
 *  0: six 32-bit tags; a tag is the key's hash with bit 0 set, or 0 if the slot is empty
 * 24: the number of keys that probed past this bucket because it was full
 * 32: six slots of {@link KeyRecord}
 * </pre>
 */
final class KeyBucket {
    static final int BYTES = 128;
    static final int SLOT_COUNT = 6;
    static final int EMPTY_TAG = 0;

    private static final int OVERFLOW_OFFSET = SLOT_COUNT * Integer.BYTES;
    private static final int SLOTS_OFFSET = BYTES - SLOT_COUNT * KeyRecord.SLOT_BYTES;
    private static final long LOW_BITS = 0x7FFF_FFFF_7FFF_FFFFL;

    private KeyBucket() {}

    static int encodeTag(int hash) {
        return hash | 1;
    }

    /** Returns a bit set of the indexes that have this tag. It has no branch, since the index is unpredictable. */
    static int matchTags(long bucket, int tag) {
        long pair = Integer.toUnsignedLong(tag) * (1L << Integer.SIZE | 1);
        long matches = markZeroHalves(getLong(bucket) ^ pair) >>> 31
                | markZeroHalves(getLong(bucket + Long.BYTES) ^ pair) >>> 29
                | markZeroHalves(getLong(bucket + 2 * Long.BYTES) ^ pair) >>> 27;
        return (int) (matches | matches >>> 31);
    }

    static int getTag(long bucket, int index) {
        return getInt(bucket + (long) index * Integer.BYTES);
    }

    static void setTag(long bucket, int index, int tag) {
        putInt(bucket + (long) index * Integer.BYTES, tag);
    }

    static long getSlot(long bucket, int index) {
        return bucket + SLOTS_OFFSET + (long) index * KeyRecord.SLOT_BYTES;
    }

    /** Returns whether the slot has a key whose events have all expired. */
    static boolean isExpired(long bucket, int index, long cutoff) {
        // One branch, because whether a slot is empty is unpredictable.
        return (-(getTag(bucket, index) & 1L) & (KeyRecord.getNewestTime(getSlot(bucket, index)) - cutoff - 1)) < 0;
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
