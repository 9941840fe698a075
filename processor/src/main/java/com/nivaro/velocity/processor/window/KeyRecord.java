package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.memory.RawMemory.getLong;
import static com.nivaro.velocity.processor.memory.RawMemory.putLong;
import static com.nivaro.velocity.processor.window.tree.SlabAllocator.getAddress;
import static com.nivaro.velocity.processor.window.tree.Words.readWord;

import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The layout of the start of a record of a {@link KeyTable}.
 *
 * <pre>
 *  0: tag       | hash: 32 | key bytes 16 to 18: 24 | key length + 1: 8 |, or 0 if the record has no key
 *  8: key bytes 0 to 15
 * </pre>
 *
 * A UUID and the hash of a sensitive value fit. A key of more than 19 bytes is in a block of its own. Its tag is {@code
 * | hash: 32 | length: 24 | 255 |}, followed by the block's handle.
 */
final class KeyRecord {
    static final int BYTES = 24;

    private static final int KEY_OFFSET = 8;
    private static final int KEY_FIELD_BYTES = BYTES - KEY_OFFSET;
    private static final int MAX_INLINE_KEY_BYTES = KEY_FIELD_BYTES + 3;
    private static final int EXTERNAL_KEY = 0xFF;

    private KeyRecord() {}

    /** Returns the low half of a key's tag. */
    static int encodeTagBits(byte[] array, int offset, int length) {
        return length > MAX_INLINE_KEY_BYTES
                ? length << 8 | EXTERNAL_KEY
                : (int) readWord(array, offset + KEY_FIELD_BYTES, length - KEY_FIELD_BYTES) << 8 | (length + 1);
    }

    static long getTag(long record) {
        return getLong(record);
    }

    static int getHash(long tag) {
        return (int) (tag >>> 32);
    }

    static boolean hasKey(long record, WindowKey key) {
        if ((int) getTag(record) != key.tagBits || getLong(record + KEY_OFFSET + Long.BYTES) != key.secondWord) {
            return false;
        }
        long content = getLong(record + KEY_OFFSET);
        return key.length <= MAX_INLINE_KEY_BYTES ? content == key.firstWord : isKeyInBlock(getAddress(content), key);
    }

    static void storeKey(long record, WindowKey key, BlockCache blocks) {
        boolean isInline = key.length <= MAX_INLINE_KEY_BYTES;
        putLong(record, (long) key.hash << 32 | Integer.toUnsignedLong(key.tagBits));
        putLong(
                record + KEY_OFFSET,
                isInline ? key.firstWord : Words.createBlock(key.array, key.offset, key.length, blocks));
        putLong(record + KEY_OFFSET + Long.BYTES, key.secondWord);
    }

    static void writeKey(long record, ByteWriter writer) {
        long tag = getTag(record);
        long content = getLong(record + KEY_OFFSET);
        int length = hasExternalKey(record) ? (int) tag >>> 8 : (int) (tag & 0xFF) - 1;
        int start = writer.getSize();
        if (hasExternalKey(record)) {
            Words.writeBlock(content, length, writer);
        } else {
            writer.writeLong(content)
                    .writeLong(getLong(record + KEY_OFFSET + Long.BYTES))
                    .writeInt((int) tag >>> 8)
                    .truncate(start + length);
        }
    }

    static void prefetchKey(long record, Prefetcher prefetcher) {
        if (hasExternalKey(record)) {
            prefetcher.queueRange(getAddress(getLong(record + KEY_OFFSET)), 2 * Long.BYTES);
        }
    }

    static void freeKey(long record, BlockCache blocks) {
        if (hasExternalKey(record)) {
            blocks.freeBlock(getLong(record + KEY_OFFSET), (int) getTag(record) >>> 8);
        }
    }

    /** Replaces the key, which has moved to the record {@code id}. */
    static void setSuccessor(long record, int id) {
        putLong(record, 0);
        putLong(record + KEY_OFFSET, id);
    }

    static int getSuccessor(long record) {
        return (int) getLong(record + KEY_OFFSET);
    }

    static boolean hasExternalKey(long record) {
        return (getTag(record) & 0xFF) == EXTERNAL_KEY;
    }

    private static boolean isKeyInBlock(long address, WindowKey key) {
        for (int index = 0; index < key.length; index += Long.BYTES) {
            if (getLong(address + index) != readWord(key.array, key.offset + index, key.length - index)) {
                return false;
            }
        }
        return true;
    }
}
