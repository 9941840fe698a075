package com.nivaro.velocity.processor.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap map of the records written since the last checkpoint. Keys are compared in full.
 *
 * <p>One thread calls {@link #put}. After the last put, any number of threads may read until {@link #close}.
 */
public final class RecordGeneration implements AutoCloseable {
    /** The number of records whose cache misses overlap. */
    private static final int GROUP_SIZE = 128;

    private final Hasher64 hasher;
    private final RecordArena arena = new RecordArena();
    private final RecordIndex index;
    private final long[] hashes = new long[GROUP_SIZE];
    private final int[] references = new int[GROUP_SIZE];
    private boolean closed;

    public RecordGeneration(long hashSeed) {
        this(hashSeed, 0);
    }

    /** The index reaches the size for {@code expectedRecordCount} early, while growing it moves few entries. */
    public RecordGeneration(long hashSeed, int expectedRecordCount) {
        hasher = Hashing.komihash5_0(hashSeed);
        index = new RecordIndex(arena, expectedRecordCount);
    }

    /** Copies a record, which replaces any earlier one with the same key. */
    public void put(byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
        RecordBatch batch = new RecordBatch();
        batch.beginRecord(key, keyOffset, keyLength).writeBytes(value, valueOffset, valueLength);
        batch.endRecord();
        putAll(batch);
    }

    /** Puts the records of {@code batch} in their order. */
    public void putAll(RecordBatch batch) {
        requireOpen();
        for (int start = 0; start < batch.getRecordCount(); start += GROUP_SIZE) {
            int count = Math.min(GROUP_SIZE, batch.getRecordCount() - start);
            for (int i = 0; i < count; i++) {
                int keyOffset = batch.getOffset(start + i) + RecordArena.HEADER_BYTES;
                hashes[i] = hashKey(batch.getArray(), keyOffset, batch.getKeyLength(start + i));
            }
            arena.appendRecords(batch, start, start + count, references);
            index.addRecords(hashes, references, count);
        }
    }

    /** Returns a copy of the value of {@code key}, or null. */
    public byte @Nullable [] get(byte[] key) {
        return get(hashKey(key, 0, key.length), key);
    }

    /** Like {@link #get(byte[])}, with the {@link #hashKey} of any generation that has the same seed. */
    public byte @Nullable [] get(long hash, byte[] key) {
        requireOpen();
        long entry = index.findEntry(hash, key);
        return entry == RecordIndex.NO_ENTRY ? null : arena.copyValue((int) entry);
    }

    /** Overlaps the cache misses of later calls to {@link #get} with the first {@code count} of {@code keyHashes}. */
    public void prefetchHashes(long[] keyHashes, int count) {
        requireOpen();
        index.prefetchHashes(keyHashes, count);
    }

    /** Returns the number of distinct keys. */
    public int getRecordCount() {
        requireOpen();
        return index.getEntryCount();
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

    /** Only the thread that puts may call it. */
    public GenerationSnapshot openSnapshot() {
        requireOpen();
        return arena.openSnapshot();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            index.releaseBlocks();
            arena.releaseReference();
        }
    }

    void requireOpen() {
        if (closed) {
            throw new IllegalStateException("record generation is closed");
        }
    }

    public long hashKey(byte[] key, int offset, int length) {
        return hasher.hashBytesToLong(key, offset, length);
    }
}
