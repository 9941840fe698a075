package com.nivaro.velocity.processor.window.record;

import static com.nivaro.velocity.processor.memory.RawMemory.getChar;
import static com.nivaro.velocity.processor.memory.RawMemory.getInt;
import static com.nivaro.velocity.processor.memory.RawMemory.putChar;
import static com.nivaro.velocity.processor.memory.RawMemory.putInt;
import static com.nivaro.velocity.processor.window.KeyIndex.NO_ID;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.KeyIndex;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import com.nivaro.velocity.processor.window.tree.Words;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * Maps keys to records of any size. A record is one block, and its id changes when it moves to another.
 *
 * <pre>
 * 0: u16 length of the record
 * 2: u16 | has a spilled section: 1 | offset of the content: 15 |
 * 4: the key, and then the content
 * </pre>
 *
 * If the keys share prefixes, a stored key is the 32-bit id of its prefix and its last field. A prefix is a record whose
 * content is its reference count. It moves by way of a copy, to which its records switch one by one.
 */
final class RecordTable implements AutoCloseable {
    static final int MAX_RECORD_BYTES = Character.MAX_VALUE;

    private static final int CONTENT_OFFSET_OFFSET = 2;
    private static final int KEY_OFFSET = 4;
    private static final int SPILLED_BIT = 1 << 15;

    /** Apply reads the end of each section, and only a few records have a longer sequence of rows. */
    private static final int MAX_PREFETCHED_BYTES = 2560;

    /** A record of this size has enough cache lines to overlap their misses. */
    private static final int MIN_UNQUEUED_BYTES = 512;

    final SlabAllocator allocator = new SlabAllocator();
    final BlockCache blocks = new BlockCache(allocator);
    final KeyIndex index;
    final KeyIndex prefixIndex;

    /** Whether blocks bypass the cache, which would reuse those of the slabs that are being emptied. */
    boolean isCompacting;

    private final WindowStore hasher;
    private final int prefixFieldCount;

    private final WindowKey prefixBuffer = new WindowKey();
    private final ByteWriter prefixBytes = new ByteWriter();
    private final ByteReader reader = new ByteReader();
    private final long[] prefetchedAddresses = new long[WindowStore.MAX_PREFETCH_COUNT];

    /** What can be prefetched of every prefix without knowing its length. */
    private int shortestPrefixBytes = Long.SIZE;

    /** The first {@code prefixFieldCount} fields of a key are stored once for all keys that have them. */
    RecordTable(WindowStore hasher, int prefixFieldCount) {
        this.hasher = hasher;
        this.prefixFieldCount = prefixFieldCount;
        index = new KeyIndex(allocator, prefixFieldCount == 0 ? this::hasWholeKey : this::hasDividedKey);
        prefixIndex = new KeyIndex(allocator, this::hasWholeKey);
    }

    static int getLength(long record) {
        return getChar(record);
    }

    static int getContentOffset(long record) {
        return getChar(record + CONTENT_OFFSET_OFFSET) & ~SPILLED_BIT;
    }

    static boolean hasSpilledSection(long record) {
        return (getChar(record + CONTENT_OFFSET_OFFSET) & SPILLED_BIT) != 0;
    }

    static void setHeader(long record, int length, int contentOffset, boolean hasSpilledSection) {
        putChar(record, (char) length);
        putChar(record + CONTENT_OFFSET_OFFSET, (char) (contentOffset | (hasSpilledSection ? SPILLED_BIT : 0)));
    }

    /** Returns the size of a record's block. A key is compared in words, so a word follows it. */
    static int computeBlockBytes(int length, int contentOffset) {
        return SlabAllocator.roundBlockBytes(Math.max(length, contentOffset + Long.BYTES));
    }

    /** Returns an upper bound of the result of {@link #storeKey}. */
    static int computeMaxContentOffset(WindowKey key) {
        return KEY_OFFSET + Integer.BYTES + key.getLength();
    }

    long getAddress(int id) {
        return allocator.getAddressOfId(id);
    }

    /** Returns the id of a key, or {@link KeyIndex#NO_ID}. The first record of its hash needs no virtual call. */
    int findKey(WindowKey key) {
        int id = index.findKey(key.getHash(), null);
        return id == NO_ID || (prefixFieldCount == 0 ? hasWholeKey(id, key) : hasDividedKey(id, key))
                ? id
                : index.findKey(key.getHash(), key);
    }

    int allocateRecord(int blockBytes) {
        return allocator.getId(isCompacting ? allocator.allocateBlock(blockBytes) : blocks.allocateBlock(blockBytes));
    }

    void freeRecord(int id, int blockBytes) {
        if (isCompacting) {
            allocator.freeBlock(allocator.getHandle(id));
        } else {
            blocks.freeBlock(allocator.getHandle(id), blockBytes);
        }
    }

    /** Moves a record if that helps to empty a slab, and returns the id with which to open it. It bypasses the cache, which would reuse the same slabs. */
    int compactRecord(int hash, int id) {
        if (!allocator.isInSparseSlab(id)) {
            return id;
        }
        long record = getAddress(id);
        int nextId = allocator.getId(
                allocator.allocateBlock(computeBlockBytes(getLength(record), getContentOffset(record))));
        RawMemory.copyBytes(record, getAddress(nextId), getLength(record));
        index.replaceId(hash, id, nextId);
        allocator.freeBlock(allocator.getHandle(id));
        return nextId;
    }

    /** Writes the key of a new record, and returns the offset of its content. {@link #releaseKey} reverses it. */
    int storeKey(long record, WindowKey key) {
        return storeKey(record, key, prefixFieldCount == 0 ? prefixBuffer : loadPrefix(key, prefixBuffer));
    }

    private int storeKey(long record, WindowKey key, WindowKey prefix) {
        if (prefixFieldCount == 0) {
            RawMemory.putBytes(record + KEY_OFFSET, key.getArray(), key.getOffset(), key.getLength());
            return KEY_OFFSET + key.getLength();
        }
        int suffixLength = key.getLength() - prefix.getLength();
        putInt(record + KEY_OFFSET, acquirePrefix(prefix));
        RawMemory.putBytes(
                record + KEY_OFFSET + Integer.BYTES,
                key.getArray(),
                key.getOffset() + prefix.getLength(),
                suffixLength);
        return KEY_OFFSET + Integer.BYTES + suffixLength;
    }

    void releaseKey(long record) {
        if (prefixFieldCount == 0) {
            return;
        }
        int id = getInt(record + KEY_OFFSET);
        long address = getAddress(id);
        if (addReferences(address, -1) == 0) {
            unindexPrefix(id);
            freeRecord(id, computeBlockBytes(getLength(address), getContentOffset(address)));
        }
    }

    /** Gives a stored record a copy of its prefix in a lower slab, if one has room. */
    void compactPrefix(long record) {
        if (prefixFieldCount > 0 && allocator.hasLowerRoom(getInt(record + KEY_OFFSET))) {
            int nextId = acquirePrefix(unindexPrefix(getInt(record + KEY_OFFSET)));
            releaseKey(record);
            putInt(record + KEY_OFFSET, nextId);
        }
    }

    void writeKey(long record, ByteWriter writer) {
        if (prefixFieldCount == 0) {
            copyKey(record, KEY_OFFSET, writer);
        } else {
            copyKey(getAddress(getInt(record + KEY_OFFSET)), KEY_OFFSET, writer);
            copyKey(record, KEY_OFFSET + Integer.BYTES, writer);
        }
    }

    /**
     * Loads the records of these hashes into the cache. Then writes the hashes of those with a spilled section to {@code
     * spilledHashes}, which may be {@code hashes}, and returns their count.
     */
    int prefetchRecords(int[] hashes, int hashCount, Prefetcher prefetcher, int[] spilledHashes) {
        for (int position = 0; position < hashCount; position++) {
            index.prefetchBucket(hashes[position], prefetcher);
        }
        prefetcher.drainQueue();
        for (int position = 0; position < hashCount; position++) {
            prefetchedAddresses[position] = index.findKey(hashes[position], null);
        }
        // A loop of its own is short enough to overlap the misses in the allocator's array.
        for (int position = 0; position < hashCount; position++) {
            int id = (int) prefetchedAddresses[position];
            prefetchedAddresses[position] = id == NO_ID ? 0 : getAddress(id);
            if (id != NO_ID) {
                prefetcher.queueWord(prefetchedAddresses[position]);
            }
        }
        prefetcher.drainQueue();
        int spilledCount = 0;
        for (int position = 0; position < hashCount; position++) {
            long record = prefetchedAddresses[position];
            if (record != 0) {
                queueRecord(record, prefetcher);
                if (hasSpilledSection(record)) {
                    spilledHashes[spilledCount++] = hashes[position];
                }
            }
        }
        prefetcher.drainQueue();
        return spilledCount;
    }

    /** Loads what inserting or replacing these keys needs into the cache, and fills {@code prefixes} for {@link #insertRecord}. */
    void prefetchInsertions(WindowKey[] keys, WindowKey[] prefixes, int keyCount, Prefetcher prefetcher) {
        for (int position = 0; position < keyCount; position++) {
            index.prefetchBucket(keys[position].getHash(), prefetcher);
            if (prefixFieldCount > 0) {
                prefixIndex.prefetchBucket(
                        loadPrefix(keys[position], prefixes[position]).getHash(), prefetcher);
            }
        }
        prefetcher.drainQueue();
        for (int position = 0; position < keyCount; position++) {
            queueHeader(index.findKey(keys[position].getHash(), null), prefetcher);
            prefetchedAddresses[position] = prefixFieldCount == 0
                    ? 0
                    : queueHeader(prefixIndex.findKey(prefixes[position].getHash(), null), prefetcher);
        }
        prefetcher.drainQueue();
        for (int position = 0; position < keyCount; position++) {
            long prefixRecord = prefetchedAddresses[position];
            if (prefixRecord != 0) {
                prefetcher.queueWord(prefixRecord + getContentOffset(prefixRecord));
            }
        }
        prefetcher.drainQueue();
    }

    /** Adds the record of an absent key without a spilled section, and returns its id. */
    int insertRecord(WindowKey key, WindowKey keyPrefix, byte[] content, int offset, int length) {
        int contentOffset =
                KEY_OFFSET + key.getLength() + (prefixFieldCount == 0 ? 0 : Integer.BYTES - keyPrefix.getLength());
        int id = allocateRecord(computeBlockBytes(contentOffset + length, contentOffset));
        long record = getAddress(id);
        setHeader(record, contentOffset + length, contentOffset, false);
        storeKey(record, key, keyPrefix);
        RawMemory.putBytes(record + contentOffset, content, offset, length);
        index.insertId(key.getHash(), id);
        return id;
    }

    @Override
    public void close() {
        allocator.close();
    }

    private void queueRecord(long record, Prefetcher prefetcher) {
        int length = getLength(record);
        if (length < MIN_UNQUEUED_BYTES) {
            prefetcher.queueRange(record, length);
        } else {
            prefetcher.loadRange(record, Math.min(length, MAX_PREFETCHED_BYTES));
        }
        if (length > MAX_PREFETCHED_BYTES) {
            prefetcher.queueWord(record + length - Long.BYTES);
        }
        if (prefixFieldCount > 0) {
            prefetcher.queueRange(getAddress(getInt(record + KEY_OFFSET)), shortestPrefixBytes);
        }
    }

    /** Returns the address of the record, or 0 for {@link KeyIndex#NO_ID}. */
    private long queueHeader(int id, Prefetcher prefetcher) {
        if (id == NO_ID) {
            return 0;
        }
        prefetcher.queueWord(getAddress(id));
        return getAddress(id);
    }

    private WindowKey loadPrefix(WindowKey key, WindowKey prefix) {
        reader.wrap(key.getArray(), key.getOffset(), key.getLength());
        for (int field = 0; field < prefixFieldCount; field++) {
            PackedText.skip(reader);
        }
        int length = reader.getOffset() - key.getOffset();
        return prefix.wrap(
                hasher.hashKey(key.getArray(), key.getOffset(), length), key.getArray(), key.getOffset(), length);
    }

    /** Removes a prefix from the index, unless a copy has replaced it there, and returns its key. */
    private WindowKey unindexPrefix(int id) {
        prefixBytes.clear();
        copyKey(getAddress(id), KEY_OFFSET, prefixBytes);
        byte[] array = prefixBytes.getArray();
        WindowKey prefix =
                prefixBuffer.wrap(hasher.hashKey(array, 0, prefixBytes.getSize()), array, 0, prefixBytes.getSize());
        if (prefixIndex.findKey(prefix.getHash(), prefix) == id) {
            prefixIndex.replaceId(prefix.getHash(), id, NO_ID);
        }
        return prefix;
    }

    private int acquirePrefix(WindowKey prefix) {
        int id = prefixIndex.findKey(prefix.getHash(), prefix);
        if (id == NO_ID) {
            int contentOffset = KEY_OFFSET + prefix.getLength();
            int blockBytes = computeBlockBytes(contentOffset + Integer.BYTES, contentOffset);
            shortestPrefixBytes = Math.min(shortestPrefixBytes, blockBytes);
            id = allocateRecord(blockBytes);
            long record = getAddress(id);
            setHeader(record, contentOffset + Integer.BYTES, contentOffset, false);
            RawMemory.putBytes(record + KEY_OFFSET, prefix.getArray(), prefix.getOffset(), prefix.getLength());
            putInt(record + contentOffset, 0);
            prefixIndex.insertId(prefix.getHash(), id);
        }
        addReferences(getAddress(id), 1);
        return id;
    }

    private static int addReferences(long prefixRecord, int difference) {
        long address = prefixRecord + getContentOffset(prefixRecord);
        int referenceCount = getInt(address) + difference;
        putInt(address, referenceCount);
        return referenceCount;
    }

    private static void copyKey(long record, int offset, ByteWriter writer) {
        int length = getContentOffset(record) - offset;
        int start = writer.reserveBytes(length);
        RawMemory.getBytes(record + offset, writer.getArray(), start, length);
    }

    private boolean hasWholeKey(int id, WindowKey key) {
        long record = getAddress(id);
        return getContentOffset(record) - KEY_OFFSET == key.getLength()
                && Words.matchesBytes(record + KEY_OFFSET, key.getArray(), key.getOffset(), key.getLength());
    }

    private boolean hasDividedKey(int id, WindowKey key) {
        long record = getAddress(id);
        long prefixRecord = getAddress(getInt(record + KEY_OFFSET));
        int prefixLength = getContentOffset(prefixRecord) - KEY_OFFSET;
        int suffixLength = getContentOffset(record) - KEY_OFFSET - Integer.BYTES;
        return prefixLength + suffixLength == key.getLength()
                && Words.matchesBytes(prefixRecord + KEY_OFFSET, key.getArray(), key.getOffset(), prefixLength)
                && Words.matchesBytes(
                        record + KEY_OFFSET + Integer.BYTES,
                        key.getArray(),
                        key.getOffset() + prefixLength,
                        suffixLength);
    }
}
