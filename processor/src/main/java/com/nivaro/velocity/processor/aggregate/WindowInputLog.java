package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.FormatVersions;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the window inputs between two checkpoints. A chunk is a {@code u8} format version and inputs in the format of {@link KeyWindows}.
 */
public final class WindowInputLog {
    private static final int VERSION = 2;
    /** Below the size from which ZGC allocates on its shared medium pages. */
    private static final int CHUNK_BYTES = 128 * 1024;

    private final ByteWriter openChunk = new ByteWriter();
    private List<byte[]> chunks = new ArrayList<>();
    private long inputBytes;
    private long totalBytes;
    private long expiryTime;
    private boolean isRewound;

    void addInput(byte[] array, int offset, int length, long inputExpiryTime) {
        if (openChunk.getSize() + length > CHUNK_BYTES) {
            closeChunk();
        }
        if (openChunk.isEmpty()) {
            openChunk.writeByte(VERSION);
        }
        openChunk.writeBytes(array, offset, length);
        inputBytes += length;
        totalBytes += length;
        expiryTime = Math.max(expiryTime, inputExpiryTime);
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

    /** Returns the size of all inputs since the partition was created or restored. */
    long getTotalBytes() {
        return totalBytes;
    }

    /** Returns the log time from which no window covers any of the collected inputs. */
    public long getExpiryTime() {
        return expiryTime;
    }

    /** Returns the collected inputs and starts again with none. */
    public List<byte[]> takeChunks() {
        closeChunk();
        List<byte[]> completed = chunks;
        chunks = new ArrayList<>();
        inputBytes = 0;
        expiryTime = 0;
        return completed;
    }

    /** Returns a reader of the inputs in {@code chunk}. */
    public static ByteReader openChunk(byte[] chunk) {
        return FormatVersions.readVersion(new ByteReader(chunk), VERSION, "window chunk");
    }

    private void closeChunk() {
        if (!openChunk.isEmpty()) {
            chunks.add(openChunk.toByteArray());
            openChunk.clear();
        }
    }
}
