package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.memory.NativeChunks;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@link WindowInputLog} that goes into one window file, and so expires together. */
final class WindowChunks implements AutoCloseable {
    private static final byte[] CHUNK_HEADER = {WindowInputLog.VERSION};

    /** Below the size from which ZGC allocates on its shared medium pages. */
    private static final int CHUNK_BYTES = 128 * 1024;

    /** The applied inputs since the last {@link #flushBatch}. */
    final ByteWriter batch = new ByteWriter();

    private int digestedBytes;
    private long batchExpiryTime;
    private NativeChunks chunks = new NativeChunks();
    private @Nullable NativeChunks frozenChunks;
    private long expiryTime;

    void extendBatchExpiry(long inputExpiryTime) {
        batchExpiryTime = Math.max(batchExpiryTime, inputExpiryTime);
    }

    /** Adds the bytes of the batch that {@code digest} lacks. */
    void updateDigest(StateDigest digest) {
        digest.addInputs(batch.getArray(), digestedBytes, batch.getSize() - digestedBytes);
        digestedBytes = batch.getSize();
    }

    /** Empties the batch, which must be in the digest, and returns the number of bytes that the next checkpoint gets. */
    int flushBatch(long logTime) {
        int keptBytes = batchExpiryTime > logTime ? batch.getSize() : 0;
        if (keptBytes > 0) {
            addInputs(batch, batchExpiryTime);
        }
        batch.clear();
        digestedBytes = 0;
        batchExpiryTime = 0;
        return keptBytes;
    }

    void addInputs(ByteWriter inputs, long inputExpiryTime) {
        if (chunks.getOpenChunkBytes() + inputs.getSize() > CHUNK_BYTES) {
            chunks.endChunk();
        }
        if (chunks.getOpenChunkBytes() == 0) {
            chunks.appendBytes(CHUNK_HEADER, 0, CHUNK_HEADER.length);
        }
        chunks.appendBytes(inputs.getArray(), 0, inputs.getSize());
        expiryTime = Math.max(expiryTime, inputExpiryTime);
    }

    void addChunk(ByteWriter chunk, long chunkExpiryTime) {
        chunks.endChunk();
        chunks.appendBytes(chunk.getArray(), 0, chunk.getSize());
        chunks.endChunk();
        expiryTime = Math.max(expiryTime, chunkExpiryTime);
    }

    long getExpiryTime() {
        return expiryTime;
    }

    /** Returns the chunks, which are valid until {@link #releaseFrozenChunks}, and starts again with none. */
    List<byte[]> freezeChunks() {
        releaseFrozenChunks();
        chunks.endChunk();
        frozenChunks = chunks;
        chunks = new NativeChunks();
        expiryTime = 0;
        return frozenChunks;
    }

    void releaseFrozenChunks() {
        if (frozenChunks != null) {
            frozenChunks.close();
            frozenChunks = null;
        }
    }

    @Override
    public void close() {
        chunks.close();
        releaseFrozenChunks();
    }
}
