package com.nivaro.velocity.storage.reconciliation;

import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.storage.history.segment.SegmentKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The result of one {@link RecordQuery}: the versions of each key, oldest first. Of key state it keeps only the newest. */
public final class Candidates implements SnapshotRecords.Visitor {
    private static final int HEAP_BYTES_PER_RECORD = 200;

    private final long maxHeapBytes;
    private final Map<ByteBuffer, List<byte[]>> versionsByKey = new LinkedHashMap<>();
    private long heapBytes;

    /** The query must be split. */
    public static final class OverflowException extends IOException {
        private static final long serialVersionUID = 1;

        OverflowException(long maxHeapBytes) {
            super("the records of one query exceed maxHeapBytes=" + maxHeapBytes);
        }
    }

    public Candidates(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    @Override
    public void visitRecord(byte[] key, byte[] value) throws OverflowException {
        List<byte[]> versions = versionsByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new ArrayList<>(1));
        if (RecordKeys.isStateKey(key, 0) && !versions.isEmpty()) {
            versions.set(0, value);
            return;
        }
        versions.add(value);
        heapBytes += HEAP_BYTES_PER_RECORD + key.length + value.length;
        // No split would divide the versions of one key.
        if (heapBytes > maxHeapBytes && versionsByKey.size() > 1) {
            throw new OverflowException(maxHeapBytes);
        }
    }

    /** Removes the key state that is the newest in {@code own} too. One scan costs less than a lookup of each key. */
    public void removeEqualKeyState(SnapshotRecords own) throws IOException {
        Set<ByteBuffer> equalKeys = new HashSet<>();
        own.scanRecords(SegmentKind.KEY_STATE, (key, value) -> {
            ByteBuffer wrappedKey = ByteBuffer.wrap(key);
            List<byte[]> versions = versionsByKey.get(wrappedKey);
            if (versions != null && Arrays.equals(versions.getLast(), value)) {
                equalKeys.add(wrappedKey);
            } else {
                equalKeys.remove(wrappedKey);
            }
        });
        versionsByKey.keySet().removeAll(equalKeys);
    }

    Map<ByteBuffer, List<byte[]>> getVersionsByKey() {
        return versionsByKey;
    }
}
