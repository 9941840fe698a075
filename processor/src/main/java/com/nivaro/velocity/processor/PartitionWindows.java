package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.StreamDefinition;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/** The windows of every key name in a partition, and their inputs since the last checkpoint. */
final class PartitionWindows implements AutoCloseable {
    private final KeyWindows[] windows;
    /** The index in {@link #windows} of each stream's primary key, then the length of that array. */
    private final int[] firstIndexByStream;

    private final WindowInputLog inputLog;
    private final StateDigest digest;
    private final WindowSnapshots snapshots;
    private final ByteReader content = new ByteReader();

    PartitionWindows(Schema schema, long hashSeed, WindowInputLog inputLog, StateDigest digest) {
        this.inputLog = inputLog;
        this.digest = digest;
        firstIndexByStream = new int[schema.getStreams().size() + 1];
        List<KeyWindows> allWindows = new ArrayList<>();
        for (StreamDefinition stream : schema.getStreams()) {
            stream.keys().forEach(key -> allWindows.add(new KeyWindows(key, hashSeed)));
            firstIndexByStream[stream.id() + 1] = allWindows.size();
        }
        windows = allWindows.toArray(KeyWindows[]::new);
        snapshots = new WindowSnapshots(allWindows, inputLog);
    }

    KeyWindows getWindows(int windowsIndex) {
        return windows[windowsIndex];
    }

    KeyWindows getWindows(int streamId, int keyIndex) {
        return windows[getWindowsIndex(streamId, keyIndex)];
    }

    int getWindowsIndex(int streamId, int keyIndex) {
        return firstIndexByStream[streamId] + keyIndex;
    }

    int getKeyNameCount(int streamId) {
        return firstIndexByStream[streamId + 1] - firstIndexByStream[streamId];
    }

    /** Reads what follows the length of a window input, up to its content, and starts to prefetch its key. */
    void decodeInputKey(ByteReader input, WindowOperation operation) {
        int streamId = input.readVarInt();
        int keyHeader = input.readVarInt();
        operation.inputKind = getInputKind(keyHeader);
        decodeKey(findWindowsIndex(streamId, keyHeader), input, operation);
    }

    /** Checks and consumes one window input from another node. */
    void validateDelta(ByteReader batch) {
        int length = batch.readVarInt();
        content.wrap(batch.getArray(), batch.skipBytes(length), length);
        int streamId = content.readVarInt();
        int keyHeader = content.readVarInt();
        windows[findWindowsIndex(streamId, keyHeader)].validateDelta(getInputKind(keyHeader), content);
        content.requireEnd();
    }

    /** Applies and records the window input from {@code start} to {@code end}, whose key has been decoded. */
    void applyInput(byte[] array, int start, int end, WindowOperation key, long logTime) {
        recordInput(array, start, end - start, replayInput(array, end, key, logTime), logTime);
    }

    /** Applies the window input that ends at {@code end} without recording it, and returns its expiry time. */
    long replayInput(byte[] array, int end, WindowOperation key, long logTime) {
        int keyEnd = key.keyOffset + key.keyLength;
        return windows[key.windowsIndex].applyInput(key, content.wrap(array, keyEnd, end - keyEnd), logTime);
    }

    /** Reads a key into {@code operation}, and starts to prefetch it. */
    void decodeKey(int windowsIndex, ByteReader reader, WindowOperation operation) {
        int keyOffset = reader.getOffset();
        windows[windowsIndex].skipKey(reader);
        operation.windowsIndex = windowsIndex;
        operation.keyOffset = keyOffset;
        operation.keyLength = reader.getOffset() - keyOffset;
        WindowStore store = windows[windowsIndex].getColumns().getStore();
        operation.hash = store.hashKey(reader.getArray(), keyOffset, operation.keyLength);
        store.prefetch(operation.hash);
    }

    /** Adds an applied window input to the digest and, unless it has expired, to the next checkpoint. */
    void recordInput(byte[] array, int offset, int length, long expiryTime, long logTime) {
        digest.addBytes(array, offset, length);
        if (expiryTime > logTime) {
            inputLog.addInput(array, offset, length, expiryTime);
        }
    }

    /** See {@link WindowSnapshots#beginCheckpoint}. */
    long beginCheckpoint(long logTime) {
        return snapshots.beginCheckpoint(logTime);
    }

    boolean sweep(long logTime) {
        boolean isBehind = snapshots.writeSlice(logTime);
        for (KeyWindows keyWindows : windows) {
            isBehind |= keyWindows.getColumns().getStore().sweep(logTime);
        }
        return isBehind;
    }

    long getKeyCount() {
        long keyCount = 0;
        for (KeyWindows keyWindows : windows) {
            keyCount += keyWindows.getColumns().getStore().getKeyCount();
        }
        return keyCount;
    }

    long getAllocatedBytes() {
        long allocatedBytes = 0;
        for (KeyWindows keyWindows : windows) {
            allocatedBytes += keyWindows.getColumns().getStore().getAllocatedBytes();
        }
        return allocatedBytes;
    }

    @Override
    public void close() {
        for (KeyWindows keyWindows : windows) {
            keyWindows.close();
        }
    }

    private int findWindowsIndex(int streamId, int keyHeader) {
        int keyIndex = keyHeader >>> KeyWindows.INPUT_KIND_BITS;
        if (streamId >= firstIndexByStream.length - 1
                || keyIndex >= getKeyNameCount(streamId)
                || getInputKind(keyHeader) > KeyWindows.KIND_SNAPSHOT) {
            throw new MalformedDataException(
                    "window input has unknown stream=%d or key header=%d".formatted(streamId, keyHeader));
        }
        return getWindowsIndex(streamId, keyIndex);
    }

    private static int getInputKind(int keyHeader) {
        return keyHeader & ((1 << KeyWindows.INPUT_KIND_BITS) - 1);
    }
}
