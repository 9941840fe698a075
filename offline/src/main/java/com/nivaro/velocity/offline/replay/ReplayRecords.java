package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.record.RecordGeneration;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition of a replay. Events and outcomes move to a store on disk, as on a node, so that memory does not
 * grow with the input. Key state stays in memory, because nearly every row reads it. One thread at a time may call it.
 */
final class ReplayRecords implements AutoCloseable {
    /** The partitions share this size for the records that are not stored yet. */
    private static final long TOTAL_RECENT_BYTES = 512L << 20;

    private final PartitionState state;
    private final CheckpointStorage storage;
    private final int partition;
    private RecordGeneration keyStates = createGeneration();

    /** The stored records that the current rows need. */
    private final Map<ByteBuffer, byte[]> loadedRecords = new HashMap<>();

    private final long maxRecentBytes;

    /** Null until the first records are stored, so a small input needs no files. */
    private @Nullable PartitionStore store;

    private long checkpointCount;

    ReplayRecords(PartitionState state, CheckpointStorage storage, int partition, int partitionCount) {
        this.state = state;
        this.storage = storage;
        this.partition = partition;
        // Different sizes keep the partitions from storing at the same time.
        long shareBytes = Long.getLong("velocity.replayRecentBytes", TOTAL_RECENT_BYTES) / partitionCount;
        maxRecentBytes = shareBytes / 2 + shareBytes / 2 * partition / partitionCount;
    }

    /** Reads the stored records of {@code recordKeys} at once. They stay valid until {@link #storeRecordsIfDue}. */
    void loadRecords(List<byte[]> recordKeys) throws IOException {
        loadedRecords.clear();
        if (store == null) {
            return;
        }
        List<byte[]> keys = recordKeys.stream()
                .filter(key -> !RecordKeys.isStateKey(key, 0))
                .toList();
        boolean[] matches = store.queryFilter(keys);
        List<byte[]> matchingKeys = IntStream.range(0, keys.size())
                .filter(index -> matches[index])
                .mapToObj(keys::get)
                .toList();
        Iterator<byte @Nullable []> values = store.readRecords(matchingKeys).iterator();
        for (byte[] key : matchingKeys) {
            byte[] value = values.next();
            if (value != null) {
                loadedRecords.put(ByteBuffer.wrap(key), value);
            }
        }
    }

    /** Announces that {@link #findRecords} follows soon, so that the cache misses of these keys overlap. */
    void prefetchRecords(List<byte[]> keys) {
        long[] hashes = new long[keys.size()];
        Arrays.setAll(hashes, index -> state.hashRecordKey(keys.get(index)));
        state.findRecentRecords(keys, hashes, new byte[keys.size()][]);
    }

    /** Returns the current value of each key, or null. */
    byte[] @Nullable [] findRecords(byte[][] keys) {
        byte[] @Nullable [] values = new byte[keys.length][];
        for (int index = 0; index < keys.length; index++) {
            byte[] key = keys[index];
            values[index] = state.findRecentRecord(key);
            if (values[index] == null && store != null) {
                values[index] =
                        RecordKeys.isStateKey(key, 0) ? keyStates.get(key) : loadedRecords.get(ByteBuffer.wrap(key));
            }
        }
        return values;
    }

    /** It discards the window inputs, because a replay never restarts. */
    void storeRecordsIfDue() throws IOException {
        if (state.getUncheckpointedBytes() < maxRecentBytes) {
            return;
        }
        CheckpointCut cut = state.beginCheckpoint();
        copyKeyStates(cut.records(), keyStates);
        // A generation keeps its replaced values.
        if (keyStates.getPutCount() > 2 * keyStates.getRecordCount()) {
            try (RecordGeneration former = keyStates) {
                keyStates = createGeneration();
                copyKeyStates(former, keyStates);
            }
        }
        store = store == null ? storage.openPartition(partition) : store;
        store.writeCheckpoint(
                new RecoveryPoint(++checkpointCount, 1, RecoveryPoint.EMPTY.configuration()),
                new CheckpointCut(cut.records(), List.of(), 0, cut.logTime(), () -> new byte[0], cut.recordExpiry()));
        state.completeCheckpoint();
        while (store.tryRunMaintenance()) {}
        synchronized (storage) {
            while (storage.tryLoadFilterPlanes()) {}
        }
    }

    @Override
    public void close() {
        keyStates.close();
    }

    /** Copies the newest value of each. */
    private static void copyKeyStates(RecordGeneration source, RecordGeneration target) {
        for (RecordCursor cursor = source.openCursor(); cursor.moveToNext(); ) {
            if (RecordKeys.isStateKey(cursor.getArray(), cursor.getKeyOffset())) {
                byte[] key = cursor.copyKey();
                byte[] value = Objects.requireNonNull(source.get(key));
                if (!Arrays.equals(target.get(key), value)) {
                    target.put(key, 0, key.length, value, 0, value.length);
                }
            }
        }
    }

    private static RecordGeneration createGeneration() {
        return new RecordGeneration(ThreadLocalRandom.current().nextLong());
    }
}
