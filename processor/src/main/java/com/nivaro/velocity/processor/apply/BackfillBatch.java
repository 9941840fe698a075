package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.DeltaSizes;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.ScanPosition;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * One step of a backfill. A scan of the checkpoint selects the events of a range of offsets. The owner then latches and looks
 * them up like the records of any write, so the command carries values that no decision changes before it is applied.
 */
public final class BackfillBatch implements RecordScan, PreparedWrite {
    /** Ends the events of a command, each of which starts with another tag. */
    static final int TAG_END = 0;

    private static final int TAG_CURRENT_VERSION = 1;

    /** An expired event whose updates no lookup finds, because a later event has its id. Needs the second feature level. */
    static final int TAG_FIRST_VERSION = 2;

    /** The number of events in a full batch. */
    private static final int MAX_EVENT_COUNT = 256;

    /** Records that need no command are skipped faster than a partition can store new ones. */
    private static final int MAX_SCANNED_COUNT = 4096;

    private static final int MAX_BYTES = 64 * 1024;

    /** A batch ends with the event whose deltas may take it to this size. */
    private static final int MAX_DELTA_BYTES = 1 << 20;

    private final StreamDefinition stream;
    private final DeltaSizes deltaSizes;
    private final RetentionHorizon horizon;
    private final List<ScanPosition> positions;
    private final ScanPosition start;
    private final long lastOffset;
    private final long cutoff;

    /** A lifetime window also takes the events that have expired, but are still stored. */
    private final boolean takesExpiredEvents;

    /** {@code firstVersion} is null if the command must not carry it. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record SelectedEvent(long offset, byte @Nullable [] firstVersion) {}

    /** The selected events by record key, in ascending order of their offsets. */
    private final SequencedMap<ByteBuffer, SelectedEvent> eventsByKey = new LinkedHashMap<>();

    private ScanPosition end = ScanPosition.END;
    private int scannedCount;
    private int passedEventCount;
    private int eventBytes;
    private long deltaBytes;

    private BackfillBatch(
            StreamDefinition stream,
            DeltaSizes deltaSizes,
            List<Coverage> coverages,
            ApplyProgress progress,
            boolean hasActiveRules) {
        takesExpiredEvents = hasActiveRules && coverages.stream().anyMatch(Coverage::isBackfillingLifetime);
        this.stream = stream;
        this.deltaSizes = deltaSizes;
        horizon = progress.getHorizon();
        positions = coverages.stream().map(Coverage::getScanPosition).toList();
        start = ScanPosition.afterOffset(
                positions.stream().mapToLong(ScanPosition::getLastOffset).min().orElseThrow());
        lastOffset =
                coverages.stream().mapToLong(Coverage::getAddedOffset).max().orElseThrow();
        cutoff = coverages.stream()
                .mapToLong(coverage -> coverage.getCutoff(progress.getLogTime()))
                .min()
                .orElseThrow();
    }

    /** Returns the next batch of the first stream that has a running backfill, or null. */
    public static @Nullable BackfillBatch findNextBatch(PartitionWindows windows, ApplyProgress progress) {
        for (StreamDefinition stream : windows.getSchema().getStreams()) {
            List<Coverage> coverages = windows.listCoverages(stream.id()).stream()
                    .filter(Coverage::isBackfilling)
                    .toList();
            if (!coverages.isEmpty()) {
                return new BackfillBatch(
                        stream,
                        DeltaSizes.create(windows.getSchema(), stream),
                        coverages,
                        progress,
                        windows.getRules().isActive());
            }
        }
        return null;
    }

    @Override
    public int getStreamId() {
        return stream.id();
    }

    @Override
    public long getStartOffset() {
        return start.getLastOffset() + 1;
    }

    @Override
    public long getCutoff() {
        return cutoff;
    }

    @Override
    public boolean visitRecord(byte[] key, byte[] value) {
        return visitEvent(key, value, takesExpiredEvents);
    }

    @Override
    public boolean visitRedactedRecord(byte[] key, byte[] value) {
        return visitEvent(key, value, false);
    }

    private boolean visitEvent(byte[] key, byte[] value, boolean keepsFirstVersion) {
        EventRecord event = EventRecord.decode(value);
        if (event.offset() > lastOffset) {
            return false;
        }
        SelectedEvent earlier = eventsByKey.get(ByteBuffer.wrap(key));
        if (earlier != null && earlier.firstVersion != null) {
            // The earlier event with this key counts too, so the later one is left to the next batch.
            end = ScanPosition.afterOffset(event.offset() - 1);
            return false;
        }
        scannedCount++;
        if (!event.isRejected() && !positions.stream().allMatch(position -> position.hasPassed(key, event.offset()))) {
            passedEventCount++;
            if (event.time() > cutoff) {
                // An earlier event with this key has expired, and a key can be latched only once.
                eventsByKey.putLast(
                        ByteBuffer.wrap(key), new SelectedEvent(event.offset(), keepsFirstVersion ? value : null));
                eventBytes += key.length + value.length;
                deltaBytes += deltaSizes.estimateBytes(key.length + value.length);
            }
        }
        boolean isFull = eventsByKey.size() == MAX_EVENT_COUNT
                || scannedCount == MAX_SCANNED_COUNT
                || eventBytes >= MAX_BYTES
                || deltaBytes >= MAX_DELTA_BYTES;
        if (isFull) {
            end = ScanPosition.afterOffset(event.offset());
        }
        return !isFull;
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole key.
    public byte[][] getRecordKeys() {
        return eventsByKey.keySet().stream().map(ByteBuffer::array).toArray(byte[][]::new);
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        int prefixOffset = CommandType.BACKFILL.beginCommand(entry);
        start.write(entry.writeVarLong(stream.id()));
        ScanPosition loggedEnd = end;
        byte[][] keys = getRecordKeys();
        List<SelectedEvent> selectedEvents = List.copyOf(eventsByKey.values());
        for (int index = 0; index < stored.length; index++) {
            // Decisions may have enlarged the events since they were appended.
            if (entry.getSize() - prefixOffset > 2 * MAX_BYTES) {
                loggedEnd =
                        ScanPosition.afterOffset(selectedEvents.get(index - 1).offset());
                break;
            }
            EventRecord event = EventRecord.findRetained(
                    stored[index], takesExpiredEvents ? Long.MIN_VALUE : horizon.getExpiredTime(stream, timeMillis));
            SelectedEvent selected = selectedEvents.get(index);
            // At another offset is a later event that uses the id of an expired one. The scan reaches it in its turn.
            if (event != null && event.offset() == selected.offset && !event.isRejected()) {
                entry.writeByte(TAG_CURRENT_VERSION)
                        .writeSizedBytes(keys[index])
                        .writeSizedBytes(event.array());
            } else if (event != null && event.offset() > selected.offset && selected.firstVersion != null) {
                entry.writeByte(TAG_FIRST_VERSION).writeSizedBytes(keys[index]).writeSizedBytes(selected.firstVersion);
            }
        }
        loggedEnd.write(entry.writeByte(TAG_END));
        entry.writeVarLong(passedEventCount);
        SizePrefix.endContent(entry, prefixOffset);
    }
}
