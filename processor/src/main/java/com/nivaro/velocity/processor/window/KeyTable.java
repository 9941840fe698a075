package com.nivaro.velocity.processor.window;

import static com.nivaro.velocity.processor.window.RecordPool.NO_ID;

import com.nivaro.velocity.processor.memory.RawMemory;
import com.nivaro.velocity.processor.window.tree.BlockCache;
import com.nivaro.velocity.processor.window.tree.Prefetcher;
import com.nivaro.velocity.processor.window.tree.SlabAllocator;
import java.util.List;

/**
 * Maps keys to records of one size: a {@link KeyRecord} and the owner's content. A record keeps its id while the {@link
 * KeyIndex} grows and shrinks. Its address is valid until the next insertion.
 */
final class KeyTable {
    /** The dependent cache misses of a lookup, in order. */
    enum PrefetchStep {
        BUCKETS,
        RECORDS,
        BLOCKS
    }

    static final List<PrefetchStep> PREFETCH_STEPS = List.of(PrefetchStep.values());

    private final BlockCache blocks;
    private final RecordPool records;
    private final KeyIndex index;
    private final int recordBytes;

    /** The last prefetched hashes, and for each the id of a record that had it. They spare a second probe. */
    private int[] prefetchedHashes = {};

    private int[] prefetchedIds = {};
    private long[] foundIds = {};
    private int prefetchedCount;
    private int prefetchedIndex;
    private long prefetchedFreedPageCount;

    /** Whether any key has had a block of its own. */
    private boolean hasLongKeys;

    KeyTable(SlabAllocator allocator, BlockCache blocks, int contentBytes) {
        this.blocks = blocks;
        recordBytes = KeyRecord.BYTES + contentBytes;
        records = new RecordPool(allocator, recordBytes);
        index = new KeyIndex(allocator, (id, key) -> KeyRecord.hasKey(records.getAddress(id), key));
    }

    long getKeyCount() {
        return index.getKeyCount();
    }

    RecordPool getRecords() {
        return records;
    }

    long getContent(int id) {
        return records.getAddress(id) + KeyRecord.BYTES;
    }

    /** Returns false for a free record, and for one whose key has been {@linkplain #relocateKey relocated}. */
    boolean hasKey(int id) {
        return KeyRecord.getTag(records.getAddress(id)) != 0;
    }

    /** Returns the id of a key, or {@link RecordPool#NO_ID}. */
    int findKey(WindowKey key) {
        for (int position = prefetchedIndex; position < prefetchedCount; position++) {
            if (prefetchedHashes[position] == key.hash) {
                prefetchedIndex = position;
                int id = prefetchedIds[position];
                if (id != NO_ID
                        && records.getFreedPageCount() == prefetchedFreedPageCount
                        && KeyRecord.hasKey(records.getAddress(id), key)) {
                    return id;
                }
                break;
            }
        }
        return index.findKey(key.hash, key);
    }

    /** Inserts an absent key. Its content is zeros, or what a removed record has left. */
    int insertKey(WindowKey key) {
        int id = records.allocateRecord();
        KeyRecord.storeKey(records.getAddress(id), key, blocks);
        hasLongKeys |= KeyRecord.hasExternalKey(records.getAddress(id));
        index.insertId(key.hash, id);
        return id;
    }

    void removeKey(int id) {
        index.replaceId(getHash(id), id, NO_ID);
        KeyRecord.freeKey(records.getAddress(id), blocks);
        records.freeRecord(id);
    }

    /** Moves a key, without its content, to a new record and returns that. The caller frees the previous one. */
    int relocateKey(int id) {
        int nextId = records.allocateRecord();
        index.replaceId(getHash(id), id, nextId);
        RawMemory.copyBytes(records.getAddress(id), records.getAddress(nextId), KeyRecord.BYTES);
        KeyRecord.setSuccessor(records.getAddress(id), nextId);
        return nextId;
    }

    /** Returns the result of {@link #relocateKey} for {@code id}. */
    int getSuccessor(int id) {
        return KeyRecord.getSuccessor(records.getAddress(id));
    }

    /** Queues what {@link #removeKey} will access, for a record that is in the cache. */
    void prefetchRemoval(int id, Prefetcher prefetcher) {
        index.prefetchBucket(getHash(id), prefetcher);
    }

    /** Queues what one step of looking up these hashes will access. The earlier steps should have been loaded. */
    void prefetchKeys(PrefetchStep step, int[] hashes, int hashCount, Prefetcher prefetcher) {
        switch (step) {
            case BUCKETS -> prefetchBuckets(hashes, hashCount, prefetcher);
            case RECORDS -> prefetchRecords(hashes, hashCount, prefetcher);
            case BLOCKS -> prefetchLongKeys(prefetcher);
        }
    }

    private void prefetchBuckets(int[] hashes, int hashCount, Prefetcher prefetcher) {
        for (int position = 0; position < hashCount; position++) {
            index.prefetchBucket(hashes[position], prefetcher);
        }
    }

    private void prefetchRecords(int[] hashes, int hashCount, Prefetcher prefetcher) {
        if (prefetchedIds.length < hashCount) {
            prefetchedIds = new int[Math.min(2 * hashCount, WindowStore.MAX_PREFETCH_COUNT)];
            foundIds = new long[prefetchedIds.length];
        }
        prefetchedHashes = hashes;
        prefetchedCount = hashCount;
        prefetchedIndex = 0;
        prefetchedFreedPageCount = records.getFreedPageCount();
        for (int position = 0; position < hashCount; position++) {
            prefetchedIds[position] = index.findInFirstBucket(hashes[position], prefetcher);
        }
        prefetcher.drainQueue();
        int foundCount = 0;
        for (int position = 0; position < hashCount; position++) {
            if (prefetchedIds[position] == KeyIndex.IN_LATER_BUCKET) {
                prefetchedIds[position] = index.findKey(hashes[position], null);
            }
            int id = prefetchedIds[position];
            foundIds[foundCount] = id;
            foundCount += Integer.signum(id);
        }
        records.prefetchRecords(foundIds, foundCount, prefetcher);
        records.prefetchAllocations(hashCount - foundCount, prefetcher);
    }

    private void prefetchLongKeys(Prefetcher prefetcher) {
        for (int position = 0; hasLongKeys && position < prefetchedCount; position++) {
            if (prefetchedIds[position] != NO_ID) {
                KeyRecord.prefetchKey(records.getAddress(prefetchedIds[position]), prefetcher);
            }
        }
    }

    /** Returns the id that {@link PrefetchStep#RECORDS} has just found for a hash, or {@link RecordPool#NO_ID}. */
    int getPrefetchedId(int position) {
        return prefetchedIds[position];
    }

    private int getHash(int id) {
        return KeyRecord.getHash(KeyRecord.getTag(records.getAddress(id)));
    }
}
