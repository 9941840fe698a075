package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.record.GenerationSnapshot;
import com.nivaro.velocity.processor.record.RecordBatch;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records that no completed checkpoint holds: the active generation, and the frozen one that is being written. A
 * put takes effect with the next {@link #flushRecords}.
 */
public final class RecentRecords implements AutoCloseable {
    private static final int MAX_BATCH_BYTES = 16 * 1024;

    private final long hashSeed;
    private final StateDigest digest;
    private final RecordBatch batch = new RecordBatch();

    private RecordGeneration active;
    private @Nullable RecordGeneration frozen;
    private long activeBytes;
    private long releasedGenerationCount;

    RecentRecords(long hashSeed, StateDigest digest) {
        this.hashSeed = hashSeed;
        this.digest = digest;
        active = new RecordGeneration(hashSeed);
    }

    public void putRecord(byte[] key, byte[] value) {
        beginRecord(key, 0, key.length).writeBytes(value);
        endRecord();
    }

    /** Starts a put, and returns the writer to which the caller adds the value before {@link #endRecord}. */
    public ByteWriter beginRecord(byte[] key, int keyOffset, int keyLength) {
        return batch.beginRecord(key, keyOffset, keyLength);
    }

    public void endRecord() {
        batch.endRecord();
        if (batch.getSizeBytes() >= MAX_BATCH_BYTES) {
            flushRecords();
        }
    }

    public void flushRecords() {
        if (batch.getSizeBytes() > 0) {
            digest.addRecords(batch.getArray(), batch.getSizeBytes());
            active.putAll(batch);
            activeBytes += batch.getSizeBytes();
            batch.clear();
        }
    }

    /** Puts a record that differs between replicas, and so is not in the digest. */
    void putLocalRecord(byte[] key, ByteWriter value) {
        active.put(key, 0, key.length, value.getArray(), 0, value.getSize());
        activeBytes += key.length + value.getSize();
    }

    public byte @Nullable [] findRecord(byte[] key) {
        return findRecord(hashKey(key), key);
    }

    /** Returns a keyed hash. Only its upper half selects a record. */
    public long hashKey(byte[] key) {
        return active.hashKey(key, 0, key.length);
    }

    /** Stores the value of each key, or null, at its index in {@code values}. The cache misses overlap. */
    public void findRecords(List<byte[]> keys, long[] hashes, byte[] @Nullable [] values) {
        int count = keys.size();
        active.prefetchHashes(hashes, count);
        if (frozen != null) {
            frozen.prefetchHashes(hashes, count);
        }
        for (int index = 0; index < count; index++) {
            values[index] = findRecord(hashes[index], keys.get(index));
        }
    }

    /** Returns the flushed puts so far, oldest generation first. The caller must close each snapshot. */
    public List<GenerationSnapshot> openSnapshots() {
        return frozen == null ? List.of(active.openSnapshot()) : List.of(frozen.openSnapshot(), active.openSnapshot());
    }

    /** Returns the number of checkpoints that have begun. */
    public long getFreezeCount() {
        return releasedGenerationCount + (frozen == null ? 0 : 1);
    }

    public RecordGeneration freezeGeneration() {
        if (frozen != null) {
            throw new IllegalStateException("the previous checkpoint has not completed");
        }
        RecordGeneration next = new RecordGeneration(hashSeed, active.getRecordCount());
        frozen = active;
        active = next;
        activeBytes = 0;
        return frozen;
    }

    public void releaseFrozenGeneration() {
        if (frozen == null) {
            throw new IllegalStateException("no checkpoint has begun");
        }
        frozen.close();
        frozen = null;
        releasedGenerationCount++;
    }

    public long getReleasedGenerationCount() {
        return releasedGenerationCount;
    }

    /** Returns the size of the records put since the last freeze. */
    public long getActiveBytes() {
        return activeBytes;
    }

    @Override
    public void close() {
        active.close();
        if (frozen != null) {
            releaseFrozenGeneration();
        }
    }

    private byte @Nullable [] findRecord(long hash, byte[] key) {
        byte[] value = active.get(hash, key);
        return value != null || frozen == null ? value : frozen.get(hash, key);
    }
}
