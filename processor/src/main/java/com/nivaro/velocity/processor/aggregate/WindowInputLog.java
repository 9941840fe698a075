package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.processor.format.FormatVersions;
import com.nivaro.velocity.processor.format.StateDigest;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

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

    /** The format of release 0.1.0, which has no base times. */
    private static final int V010_VERSION = 2;

    private static final int MAX_BATCH_BYTES = 32 * 1024;
    private static final long NO_BASE_TIME = -1;
    private final StateDigest digest;

    /** The primary and local keys, and the values for retries. */
    private final WindowChunks ownChunks = new WindowChunks();

    /** The secondary keys. Their exact windows would otherwise keep the far larger snapshots of the others on disk. */
    private final WindowChunks secondaryChunks = new WindowChunks();

    /** Has the last inputs. The digest gets all inputs in the order of their application. */
    private WindowChunks lastChunks = ownChunks;

    private long batchBaseTime = NO_BASE_TIME;
    private long inputBytes;
    private long totalBytes;

    /** The part of {@link #totalBytes} that a complete snapshot pass has made obsolete. */
    private long retryValueBytes;

    private long frozenBytes;

    private long supersededBytes;

    private boolean isRewound;
    private boolean separatesSecondaryKeys;

    public WindowInputLog(StateDigest digest) {
        this.digest = digest;
    }

    /**
     * Returns the writer to which the caller adds applied inputs of primary and local keys, of which no window covers any from
     * {@code inputExpiryTime}.
     */
    public ByteWriter beginInputs(long inputExpiryTime, long logTime) {
        return beginBatch(ownChunks, inputExpiryTime, logTime);
    }

    /** Records the expiry time of a further key of the input that follows the last {@link #beginInputs}. */
    public void extendExpiry(long inputExpiryTime) {
        ownChunks.extendBatchExpiry(inputExpiryTime);
    }

    /** Like {@link #beginInputs}, for inputs of secondary keys, whose times may be relative to {@code baseTime}. */
    public ByteWriter beginRelativeInputs(long baseTime, long inputExpiryTime, long logTime) {
        ByteWriter batch = beginBatch(selectChunks(true), inputExpiryTime, logTime);
        if (baseTime != batchBaseTime) {
            batchBaseTime = baseTime;
            batch.writeByte(BASE_TIME_MARK).writeVarLong(baseTime);
        }
        return batch;
    }

    /** Adds the applied inputs to the digest and, unless all have expired, to the next checkpoint. */
    public void flushInputs(long logTime) {
        if (getBatchBytes() == 0) {
            return;
        }
        lastChunks.updateDigest(digest);
        int keptBytes = ownChunks.flushBatch(logTime) + secondaryChunks.flushBatch(logTime);
        inputBytes += keptBytes;
        totalBytes += keptBytes;
        batchBaseTime = NO_BASE_TIME;
    }

    void addInputs(ByteWriter inputs, boolean isSecondary, long inputExpiryTime) {
        selectChunks(isSecondary).addInputs(inputs, inputExpiryTime);
        inputBytes += inputs.getSize();
        totalBytes += inputs.getSize();
    }

    /** Adds a whole chunk that has no inputs, and is not of a secondary key. */
    void addChunk(ByteWriter chunk, long chunkExpiryTime) {
        retryValueBytes += chunk.getSize();
        addChunk(chunk, false, chunkExpiryTime);
    }

    void addChunk(ByteWriter chunk, boolean isSecondary, long chunkExpiryTime) {
        selectChunks(isSecondary).addChunk(chunk, chunkExpiryTime);
        inputBytes += chunk.getSize();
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

    /** Counts an input of the restored checkpoint, a chunk of records, or what one of the {@link MergedInputs} omits. */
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

    /** Returns the size of the last result of {@link #freezeParts}. */
    long getFrozenBytes() {
        return frozenBytes;
    }

    /** Returns the size of all chunks of {@link RecentValues}, which {@link #getTotalBytes} omits. */
    long getRetryValueBytes() {
        return retryValueBytes;
    }

    /** Returns the collected inputs, which are valid until {@link #releaseFrozenChunks}, and starts again with none. */
    public List<WindowPart> freezeParts() {
        frozenBytes = inputBytes;
        inputBytes = 0;
        return List.of(freezePart(ownChunks), freezePart(secondaryChunks));
    }

    /** Gives the secondary keys a part of their own from now on. Call it between two entries, from feature level 3. */
    public void separateSecondaryKeys() {
        separatesSecondaryKeys = true;
    }

    public void releaseFrozenChunks() {
        ownChunks.releaseFrozenChunks();
        secondaryChunks.releaseFrozenChunks();
    }

    /** Returns a reader of the inputs in {@code chunk}. */
    public static ByteReader openChunk(byte[] chunk) {
        int version = chunk.length > 0 && chunk[0] == V010_VERSION ? V010_VERSION : VERSION;
        return FormatVersions.readVersion(new ByteReader(chunk), version, "window chunk");
    }

    @Override
    public void close() {
        ownChunks.close();
        secondaryChunks.close();
    }

    private static WindowPart freezePart(WindowChunks part) {
        long expiryTime = part.getExpiryTime();
        return new WindowPart(part.freezeChunks(), expiryTime);
    }

    private ByteWriter beginBatch(WindowChunks part, long inputExpiryTime, long logTime) {
        if (getBatchBytes() >= MAX_BATCH_BYTES) {
            flushInputs(logTime);
        }
        if (!part.equals(lastChunks)) {
            lastChunks.updateDigest(digest);
            lastChunks = part;
        }
        part.extendBatchExpiry(inputExpiryTime);
        return part.batch;
    }

    private WindowChunks selectChunks(boolean isSecondary) {
        return isSecondary && separatesSecondaryKeys ? secondaryChunks : ownChunks;
    }

    private int getBatchBytes() {
        return ownChunks.batch.getSize() + secondaryChunks.batch.getSize();
    }
}
