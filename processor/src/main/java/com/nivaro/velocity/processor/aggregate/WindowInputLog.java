package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.FormatVersions;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.processor.memory.NativeChunks;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the window inputs between two checkpoints, off the heap. A chunk is a {@code u8} format version and inputs in the format
 * of {@link KeyWindows}. A length of 0 in place of an input is followed by the {@code var} base time of the next inputs.
 */
public final class WindowInputLog implements AutoCloseable {
    public static final int BASE_TIME_MARK = 0;

    /** From feature level 3, the first byte of a chunk that is a block of {@link RecentValues}. */
    static final int RECENT_VALUES_CHUNK = 4;

    /** Likewise for the {@code var} stream, the {@code var} key index, and records of {@code RecordSnapshots}. */
    static final int RECORDS_CHUNK = 5;

    /** Likewise for the {@code var} stream, the {@code var} key index and the {@code var} number of a {@link KeySnapshot}. */
    static final int SNAPSHOT_START_CHUNK = 6;

    /** The first byte of a chunk of {@code PackedChunks}. */
    public static final int PACKED_CHUNK = 7;

    public static final int VERSION = 3;
    private static final byte[] CHUNK_HEADER = {VERSION};

    /** The format of release 0.1.0, which has no base times. */
    private static final int V010_VERSION = 2;

    private static final int MAX_BATCH_BYTES = 32 * 1024;
    private static final long NO_BASE_TIME = -1;
    /** Below the size from which ZGC allocates on its shared medium pages. */
    private static final int CHUNK_BYTES = 128 * 1024;

    private final StateDigest digest;

    /** The applied inputs since the last {@link #flushInputs}. */
    private final ByteWriter batch = new ByteWriter();

    private long batchBaseTime = NO_BASE_TIME;
    private long batchExpiryTime;
    private NativeChunks chunks = new NativeChunks();
    private @Nullable NativeChunks frozenChunks;
    private long inputBytes;
    private long totalBytes;

    /** The part of {@link #totalBytes} that a complete snapshot pass has made obsolete. */
    private long supersededBytes;

    private long expiryTime;
    private boolean isRewound;

    public WindowInputLog(StateDigest digest) {
        this.digest = digest;
    }

    /** Returns the writer to which the caller adds applied inputs, of which no window covers any from {@code inputExpiryTime}. */
    public ByteWriter beginInputs(long inputExpiryTime, long logTime) {
        if (batch.getSize() >= MAX_BATCH_BYTES) {
            flushInputs(logTime);
        }
        batchExpiryTime = Math.max(batchExpiryTime, inputExpiryTime);
        return batch;
    }

    /** Like {@link #beginInputs}, for inputs whose times may be relative to {@code baseTime}. */
    public ByteWriter beginRelativeInputs(long baseTime, long inputExpiryTime, long logTime) {
        beginInputs(inputExpiryTime, logTime);
        if (baseTime != batchBaseTime) {
            batchBaseTime = baseTime;
            batch.writeByte(BASE_TIME_MARK).writeVarLong(baseTime);
        }
        return batch;
    }

    /** Adds the applied inputs to the digest and, unless all have expired, to the next checkpoint. */
    public void flushInputs(long logTime) {
        if (batch.isEmpty()) {
            return;
        }
        digest.addInputs(batch.getArray(), 0, batch.getSize());
        if (batchExpiryTime > logTime) {
            addInput(batch.getArray(), 0, batch.getSize(), batchExpiryTime);
        }
        batch.clear();
        batchBaseTime = NO_BASE_TIME;
        batchExpiryTime = 0;
    }

    void addInput(byte[] array, int offset, int length, long inputExpiryTime) {
        if (chunks.getOpenChunkBytes() + length > CHUNK_BYTES) {
            chunks.endChunk();
        }
        if (chunks.getOpenChunkBytes() == 0) {
            chunks.appendBytes(CHUNK_HEADER, 0, CHUNK_HEADER.length);
        }
        chunks.appendBytes(array, offset, length);
        inputBytes += length;
        totalBytes += length;
        expiryTime = Math.max(expiryTime, inputExpiryTime);
    }

    /** Adds a whole chunk that has no inputs. */
    void addChunk(ByteWriter chunk, long chunkExpiryTime) {
        chunks.endChunk();
        chunks.appendBytes(chunk.getArray(), 0, chunk.getSize());
        chunks.endChunk();
        inputBytes += chunk.getSize();
        expiryTime = Math.max(expiryTime, chunkExpiryTime);
    }

    public void recordRewind() {
        isRewound = true;
    }

    /** Returns whether log time has been set back since the last call, so that later inputs can expire earlier. */
    boolean takeRewind() {
        boolean wasRewound = isRewound;
        isRewound = false;
        return wasRewound;
    }

    public long getInputBytes() {
        return inputBytes;
    }

    /** Counts an input of the restored checkpoint, or a chunk of records. */
    public void addReplayedBytes(long byteCount) {
        totalBytes += byteCount;
    }

    /** Records that a pass is complete which began at this value of {@link #getTotalBytes}. */
    void setSupersededBytes(long byteCount) {
        supersededBytes = byteCount;
    }

    /** Returns the size of the inputs that a restart would replay, unless a window has passed them. */
    long getRetainedBytes() {
        return totalBytes - supersededBytes;
    }

    /** Returns the size of all inputs since the partition was created, or of those that it has replayed and all later ones. */
    long getTotalBytes() {
        return totalBytes;
    }

    /** Returns the log time from which no window covers any of the collected inputs. */
    public long getExpiryTime() {
        return expiryTime;
    }

    /** Returns the collected inputs, which are valid until {@link #releaseFrozenChunks}, and starts again with none. */
    public List<byte[]> freezeChunks() {
        releaseFrozenChunks();
        chunks.endChunk();
        frozenChunks = chunks;
        chunks = new NativeChunks();
        inputBytes = 0;
        expiryTime = 0;
        return frozenChunks;
    }

    public void releaseFrozenChunks() {
        if (frozenChunks != null) {
            frozenChunks.close();
            frozenChunks = null;
        }
    }

    /** Returns a reader of the inputs in {@code chunk}. */
    public static ByteReader openChunk(byte[] chunk) {
        int version = chunk.length > 0 && chunk[0] == V010_VERSION ? V010_VERSION : VERSION;
        return FormatVersions.readVersion(new ByteReader(chunk), version, "window chunk");
    }

    @Override
    public void close() {
        chunks.close();
        releaseFrozenChunks();
    }
}
