package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.schema.StreamDefinition;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.MalformedDataException;
import com.nivaro.velocity.protocol.PackedText;
import java.util.ArrayList;
import java.util.List;

/** The windows of every key name in a partition, and their inputs since the last checkpoint. */
final class PartitionWindows implements AutoCloseable {
    private final KeyWindows[] windows;
    /** The index in {@link #windows} of each stream's primary key, then the length of that array. */
    private final int[] firstIndexByStream;

    private final WindowInputLog inputLog;
    private final StateDigest digest;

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

    /** Reads the stream and the key name of a window input, and returns the index of its windows. */
    int readWindowsIndex(ByteReader input) {
        int streamId = input.readVarInt();
        int keyHeader = input.readVarInt();
        int keyIndex = keyHeader >>> KeyWindows.INPUT_KIND_BITS;
        if (streamId >= firstIndexByStream.length - 1
                || keyIndex >= getKeyNameCount(streamId)
                || keyHeader != keyIndex << KeyWindows.INPUT_KIND_BITS) {
            throw new MalformedDataException(
                    "window input has unknown stream=%d or key header=%d".formatted(streamId, keyHeader));
        }
        return getWindowsIndex(streamId, keyIndex);
    }

    /** Reads a {@code text} key into {@code operation}, and starts to prefetch it. */
    void decodeKey(int windowsIndex, ByteReader reader, WindowOperation operation) {
        int keyOffset = reader.getOffset();
        PackedText.skip(reader);
        operation.windowsIndex = windowsIndex;
        operation.keyOffset = keyOffset;
        operation.keyLength = reader.getOffset() - keyOffset;
        operation.hash = windows[windowsIndex].hashKey(reader.getArray(), keyOffset, operation.keyLength);
        windows[windowsIndex].prefetchKey(operation.hash);
    }

    /** Adds an applied window input to the digest and, unless it has expired, to the next checkpoint. */
    void recordInput(byte[] array, int offset, int length, long expiryTime, long logTime) {
        digest.addBytes(array, offset, length);
        if (expiryTime > logTime) {
            inputLog.addInput(array, offset, length, expiryTime);
        }
    }

    boolean sweep(long logTime) {
        boolean isBehind = false;
        for (KeyWindows keyWindows : windows) {
            isBehind |= keyWindows.sweep(logTime);
        }
        return isBehind;
    }

    long getKeyCount() {
        long keyCount = 0;
        for (KeyWindows keyWindows : windows) {
            keyCount += keyWindows.getKeyCount();
        }
        return keyCount;
    }

    long getAllocatedBytes() {
        long allocatedBytes = 0;
        for (KeyWindows keyWindows : windows) {
            allocatedBytes += keyWindows.getAllocatedBytes();
        }
        return allocatedBytes;
    }

    @Override
    public void close() {
        for (KeyWindows keyWindows : windows) {
            keyWindows.close();
        }
    }
}
