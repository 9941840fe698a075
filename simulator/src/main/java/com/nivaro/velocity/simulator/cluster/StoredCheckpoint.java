package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.engine.RestoredCheckpoint;
import com.nivaro.velocity.processor.CheckpointCut;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.raft.LogPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An installed checkpoint. Immutable, so that disks and backups can share it. */
record StoredCheckpoint(
        LogPoint point, byte @Nullable [] metadata, Map<ByteBuffer, byte[]> records, List<WindowSegment> segments) {
    static final StoredCheckpoint EMPTY = new StoredCheckpoint(LogPoint.EMPTY, null, Map.of(), List.of());

    /** The window inputs of one cut. */
    record WindowSegment(List<byte[]> chunks, long expiryTime) {}

    StoredCheckpoint addCut(LogPoint newPoint, CheckpointCut cut) {
        Map<ByteBuffer, byte[]> newRecords = new HashMap<>(records);
        RecordCursor cursor = cut.records().sortRecords();
        while (cursor.moveToNext()) {
            newRecords.put(ByteBuffer.wrap(cursor.getKey()), cursor.getValue());
        }
        List<WindowSegment> newSegments = new ArrayList<>(segments);
        newSegments.add(new WindowSegment(List.copyOf(cut.windowChunks()), cut.windowExpiryTime()));
        newSegments.removeIf(segment -> cut.logTime() >= segment.expiryTime());
        return new StoredCheckpoint(newPoint, cut.encodeMetadata(), newRecords, newSegments);
    }

    RestoredCheckpoint restoreState(int partition, int partitionCount, long hashSeed) {
        PartitionState state =
                new PartitionState(SimulatedCluster.SCHEMA, partition, partitionCount, hashSeed, metadata);
        segments.forEach(segment -> segment.chunks().forEach(state::replayWindowChunk));
        return new RestoredCheckpoint(point, state);
    }
}
