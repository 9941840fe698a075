package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.engine.host.RestoredCheckpoint;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An installed checkpoint. Immutable, so that disks and backups can share it. */
record StoredCheckpoint(
        RecoveryPoint point,
        byte @Nullable [] metadata,
        Map<ByteBuffer, byte[]> records,
        List<WindowSegment> segments) {
    static final StoredCheckpoint EMPTY = new StoredCheckpoint(RecoveryPoint.EMPTY, null, Map.of(), List.of());

    /** The window inputs of one cut. */
    record WindowSegment(List<byte[]> chunks, long expiryTime) {}

    StoredCheckpoint addCut(RecoveryPoint newPoint, CheckpointCut cut) {
        Map<ByteBuffer, byte[]> newRecords = new HashMap<>(records);
        RecordCursor cursor = cut.records().openCursor();
        while (cursor.moveToNext()) {
            newRecords.put(ByteBuffer.wrap(cursor.copyKey()), cursor.copyValue());
        }
        List<WindowSegment> newSegments = new ArrayList<>(segments);
        newSegments.add(new WindowSegment(List.copyOf(cut.windowChunks()), cut.windowExpiryTime()));
        newSegments.removeIf(segment -> cut.logTime() >= segment.expiryTime());
        return new StoredCheckpoint(newPoint, cut.encodeMetadata(), newRecords, newSegments);
    }

    @SuppressWarnings("ByteBufferBackingArray")
    void scanRecords(RecordScan scan) {
        TreeMap<Long, byte[]> keysByOffset = new TreeMap<>();
        records.forEach((key, value) -> {
            if (RecordKeys.isEventKey(key.array())
                    && RecordKeys.readStreamId(new ByteReader(key.array())) == scan.getStreamId()) {
                keysByOffset.put(EventRecord.decode(value).offset(), key.array());
            }
        });
        for (byte[] key : keysByOffset.tailMap(scan.getStartOffset()).values()) {
            if (!scan.visitRecord(key, Objects.requireNonNull(records.get(ByteBuffer.wrap(key))))) {
                return;
            }
        }
    }

    RestoredCheckpoint restoreState(int partition, int partitionCount, long hashSeed) {
        PartitionState state =
                new PartitionState(SimulatedCluster.SCHEMA, partition, partitionCount, hashSeed, metadata);
        segments.forEach(segment -> segment.chunks().forEach(state::replayWindowChunk));
        return new RestoredCheckpoint(point, state);
    }
}
