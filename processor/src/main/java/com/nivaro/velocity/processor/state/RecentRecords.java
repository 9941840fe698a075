package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records that no completed checkpoint holds: the active generation, and the frozen one that is being written. */
public final class RecentRecords implements AutoCloseable {
    private final long hashSeed;
    private final StateDigest digest;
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
        putRecord(key, 0, key.length, value, value.length);
    }

    public void putRecord(byte[] key, int keyOffset, int keyLength, byte[] value, int valueLength) {
        active.put(key, keyOffset, keyLength, value, 0, valueLength);
        activeBytes += keyLength + valueLength;
        digest.addBytes(key, keyOffset, keyLength);
        digest.addBytes(value, 0, valueLength);
    }

    /** Puts a record that no command reads. It is not in the digest, because 0.1.0 applied the same log without it. */
    void putDerivedRecord(ByteWriter key, ByteWriter value) {
        active.put(key.getArray(), 0, key.getSize(), value.getArray(), 0, value.getSize());
        activeBytes += key.getSize() + value.getSize();
    }

    public byte @Nullable [] findRecord(byte[] key) {
        byte[] value = active.get(key);
        return value != null || frozen == null ? value : frozen.get(key);
    }

    public void prefetchRecords(List<byte[]> keys) {
        active.prefetchKeys(keys);
        if (frozen != null) {
            frozen.prefetchKeys(keys);
        }
    }

    public RecordGeneration freezeGeneration() {
        if (frozen != null) {
            throw new IllegalStateException("the previous checkpoint has not completed");
        }
        RecordGeneration next = new RecordGeneration(hashSeed);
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

    /** Returns the size of the keys and values put since the last freeze. */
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
}
