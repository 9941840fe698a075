package com.nivaro.velocity.simulator.cluster;

import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.OutboxRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.record.RecordCursor;
import com.nivaro.velocity.processor.state.CheckpointCut;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An installed checkpoint. Immutable, so that disks and backups can share it. */
record StoredCheckpoint(
        RecoveryPoint point,
        byte @Nullable [] metadata,
        Map<ByteBuffer, byte[]> records,
        NavigableMap<Long, Event> firstVersionsByOffset,
        List<WindowSegment> segments) {
    static final StoredCheckpoint EMPTY =
            new StoredCheckpoint(RecoveryPoint.EMPTY, null, Map.of(), Collections.emptyNavigableMap(), List.of());

    record Event(int streamId, long time, byte[] key, byte[] value) {}

    /** The window inputs of one cut. */
    record WindowSegment(List<byte[]> chunks, long expiryTime) {}

    @SuppressWarnings("ByteBufferBackingArray")
    StoredCheckpoint addCut(RecoveryPoint newPoint, CheckpointCut cut) {
        Map<ByteBuffer, byte[]> newRecords = new HashMap<>(records);
        RecordCursor cursor = cut.records().openCursor();
        NavigableMap<Long, Event> events = new TreeMap<>(firstVersionsByOffset);
        while (cursor.moveToNext()) {
            byte[] key = cursor.copyKey();
            byte[] value = cursor.copyValue();
            newRecords.put(ByteBuffer.wrap(key), value);
            if (RecordKeys.isEventKey(key)) {
                EventRecord record = EventRecord.decode(value);
                events.putIfAbsent(
                        record.offset(),
                        new Event(RecordKeys.readStreamId(new ByteReader(key)), record.time(), key, value));
            }
        }
        events.values()
                .removeIf(event -> event.time
                        <= cut.recordExpiry().getStream(event.streamId).expiredTime());
        long trimmedOffset = cut.recordExpiry().trimmedOutboxOffset();
        newRecords
                .entrySet()
                .removeIf(record -> OutboxRecord.isOutboxKey(record.getKey().array())
                        && OutboxRecord.getSourceOffset(record.getValue()) <= trimmedOffset);
        List<WindowSegment> newSegments = new ArrayList<>(segments);
        newSegments.add(new WindowSegment(List.copyOf(cut.windowChunks()), cut.windowExpiryTime()));
        newSegments.removeIf(segment -> cut.logTime() >= segment.expiryTime());
        return new StoredCheckpoint(newPoint, cut.encodeMetadata(), newRecords, events, newSegments);
    }

    void scanRecords(RecordScan scan) {
        for (Event event : firstVersionsByOffset.tailMap(scan.getStartOffset()).values()) {
            if (event.streamId == scan.getStreamId() && !visitEvent(event, scan)) {
                return;
            }
        }
    }

    /** Only the newest version of a key is kept, so an event whose id is reused counts as updated. */
    private boolean visitEvent(Event event, RecordScan scan) {
        RecordScan.UpdateVisitor updateVisitor = scan.findUpdateVisitor();
        if (updateVisitor == null) {
            return scan.visitRecord(event.key, event.value);
        }
        if (!Arrays.equals(records.get(ByteBuffer.wrap(event.key)), event.value)) {
            updateVisitor.visitUpdate(event.value);
        }
        return updateVisitor.passEvents(1, EventRecord.decode(event.value).offset());
    }
}
