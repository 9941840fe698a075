package com.nivaro.velocity.processor.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap map of the records written since the last checkpoint. Keys are compared in full.
 *
 * <p>One thread calls {@link #put}. After the last put, any number of threads may read until {@link #close}.
 */
public final class RecordGeneration implements AutoCloseable {
    private final Hasher64 hasher;
    private final RecordArena arena = new RecordArena();
    private final RecordIndex index = new RecordIndex(arena);
    private boolean closed;

    public RecordGeneration(long hashSeed) {
        hasher = Hashing.komihash5_0(hashSeed);
    }

    /** Copies a record, which replaces any earlier one with the same key. */
    public void put(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        requireOpen();
        if (keyLength > RecordArena.MAX_KEY_BYTES) {
            throw new IllegalStateException("keyLength=%s exceeds %s".formatted(keyLength, RecordArena.MAX_KEY_BYTES));
        }
        int hash = hashKey(key, keyOffset, keyLength);
        index.addRecord(hash, arena.appendRecord(key, keyOffset, keyLength, value, valueOffset, valueLength));
    }

    /** Returns a copy of the value of {@code key}, or null. */
    public byte @Nullable [] get(byte[] key) {
        requireOpen();
        long entry = index.findEntry(hashKey(key, 0, key.length), key);
        return entry == RecordIndex.NO_ENTRY ? null : arena.copyValue((int) entry);
    }

    /** Overlaps the cache misses of later calls to {@link #get}. */
    public void prefetchKeys(List<byte[]> keys) {
        requireOpen();
        int[] hashes = new int[keys.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = hashKey(keys.get(i), 0, keys.get(i).length);
        }
        index.prefetchHashes(hashes);
    }

    /** Returns the number of distinct keys. It costs up to 31 lookups. */
    public int getRecordCount() {
        requireOpen();
        return index.countDistinctKeys();
    }

    /** Returns the off-heap memory in use, which includes replaced records. */
    public long getAllocatedBytes() {
        return arena.getAllocatedBytes() + index.getAllocatedBytes();
    }

    /** Returns the number of calls to {@link #put}. */
    public int getPutCount() {
        return arena.getRecordCount();
    }

    /** Returns a cursor over every put, including replaced ones. It is valid until {@link #close}. */
    public RecordCursor openCursor() {
        requireOpen();
        return new ArenaCursor(this, arena);
    }

    /** Sorts the records on the calling thread, using 25 bytes of heap for each. */
    public SortedRecordCursor sortRecords() {
        requireOpen();
        return new SortedRecordCursor(this, arena);
    }

    @Override
    public void close() {
        closed = true;
        index.releaseBlocks();
        arena.releaseBlocks();
    }

    void requireOpen() {
        if (closed) {
            throw new IllegalStateException("record generation is closed");
        }
    }

    private int hashKey(byte[] key, int offset, int length) {
        int hash = (int) hasher.hashBytesToLong(key, offset, length);
        return hash == 0 ? 1 : hash;
    }
}
