package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.SlabAllocator.getAddress;
import static com.nivaro.velocity.processor.window.tree.Words.readWord;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.EntrySequence;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The layout of a hash table slot.
 *
 * <pre>
 *  0: tag       | hash: 32 | key bytes 16 to 18: 24 | key length + 1: 8 |, or 0 if the slot is empty
 *  8: key bytes 0 to 15
 * 24: the key's {@link EntrySequence}
 * </pre>
 *
 * A UUID and the hash of a sensitive value fit. A key of more than 19 bytes is in a block of its own. Its tag is {@code
 * | hash: 32 | length: 24 | 255 |}, followed by the block's handle.
 */
final class KeySlot {
    static final int BYTES = 40;
    static final int SEQUENCE_OFFSET = 24;

    private static final int KEY_OFFSET = 8;
    private static final int KEY_FIELD_BYTES = SEQUENCE_OFFSET - KEY_OFFSET;
    private static final int MAX_INLINE_KEY_BYTES = KEY_FIELD_BYTES + 3;
    private static final int EXTERNAL_KEY = 0xFF;

    private KeySlot() {}

    static long encodeTag(int hash, byte[] array, int offset, int length) {
        long keyBits = length > MAX_INLINE_KEY_BYTES
                ? (long) length << 8 | EXTERNAL_KEY
                : readWord(array, offset + KEY_FIELD_BYTES, length - KEY_FIELD_BYTES) << 8 | (length + 1);
        return (long) hash << 32 | keyBits;
    }

    static long getTag(long slot) {
        return getLong(slot);
    }

    static int getHash(long tag) {
        return (int) (tag >>> 32);
    }

    /** Returns whether the slot has a key whose events have all expired. */
    static boolean isExpired(long slot, long cutoff) {
        // One branch, because whether a slot is empty is unpredictable. Bit 63 of (tag | -tag) is set unless tag is 0.
        long tag = getTag(slot);
        return ((tag | -tag) & (EntrySequence.getNewestEventTime(slot + SEQUENCE_OFFSET) - cutoff - 1)) < 0;
    }

    /** Compares the rest of the key of a slot whose tag matches. */
    static boolean hasKey(long slot, byte[] array, int offset, int length) {
        long content = getLong(slot + KEY_OFFSET);
        if (length <= MAX_INLINE_KEY_BYTES) {
            return content == readWord(array, offset, length)
                    && getLong(slot + KEY_OFFSET + Long.BYTES)
                            == readWord(array, offset + Long.BYTES, length - Long.BYTES);
        }
        for (int index = 0; index < length; index += Long.BYTES) {
            if (getLong(getAddress(content) + index) != readWord(array, offset + index, length - index)) {
                return false;
            }
        }
        return true;
    }

    static void storeKey(long slot, long tag, byte[] array, int offset, int length, BlockCache blocks) {
        long content = length <= MAX_INLINE_KEY_BYTES
                ? readWord(array, offset, length)
                : Words.createBlock(array, offset, length, blocks);
        putLong(slot, tag);
        putLong(slot + KEY_OFFSET, content);
        putLong(slot + KEY_OFFSET + Long.BYTES, readWord(array, offset + Long.BYTES, length - Long.BYTES));
    }

    /** Writes the {@code i32} hash, the {@code var} length and the bytes of a slot's key. */
    static void writeKey(long slot, ByteWriter writer) {
        long tag = getTag(slot);
        long content = getLong(slot + KEY_OFFSET);
        int length = hasExternalKey(slot) ? (int) tag >>> 8 : (int) (tag & 0xFF) - 1;
        int start = writer.writeInt(getHash(tag)).writeVarLong(length).getSize();
        if (hasExternalKey(slot)) {
            Words.writeBlock(content, length, writer);
        } else {
            writer.writeLong(content)
                    .writeLong(getLong(slot + KEY_OFFSET + Long.BYTES))
                    .writeInt((int) tag >>> 8)
                    .truncate(start + length);
        }
    }

    static void prefetchKey(long slot, Prefetcher prefetcher) {
        if (hasExternalKey(slot)) {
            prefetcher.queueRange(getAddress(getLong(slot + KEY_OFFSET)), 2 * Long.BYTES);
        }
    }

    static void freeKey(long slot, BlockCache blocks) {
        if (hasExternalKey(slot)) {
            blocks.freeBlock(getLong(slot + KEY_OFFSET), (int) getTag(slot) >>> 8);
        }
    }

    static void moveSlot(long source, long target) {
        for (int offset = 0; offset < BYTES; offset += Long.BYTES) {
            putLong(target + offset, getLong(source + offset));
        }
        clearSlot(source);
    }

    static void clearSlot(long slot) {
        putLong(slot, 0);
    }

    private static boolean hasExternalKey(long slot) {
        return (getTag(slot) & 0xFF) == EXTERNAL_KEY;
    }
}
