package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.CommandType;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.format.ScanPosition;
import com.nivaro.velocity.processor.format.SizePrefix;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a backfill. A scan of the checkpoint selects the events of a key range. The owner then latches and looks
 * them up like the records of any write, so the command carries values that no decision changes before it is applied.
 */
public final class BackfillBatch implements RecordScan, PreparedWrite {
    /** The number of events in a full batch. */
    private static final int MAX_EVENT_COUNT = 256;

    /** Records that need no command are skipped faster than a partition can store new ones. */
    private static final int MAX_SCANNED_COUNT = 4096;

    private static final int MAX_BYTES = 64 * 1024;

    private final StreamDefinition stream;
    private final RetentionHorizon horizon;
    private final byte[] streamPrefix;
    private final ScanPosition start;
    private final long lastOffset;
    private final long cutoff;
    private final List<byte[]> eventKeys = new ArrayList<>();
    private ScanPosition end = ScanPosition.END;
    private int scannedCount;
    private int passedEventCount;
    private int eventBytes;

    private BackfillBatch(StreamDefinition stream, List<Coverage> coverages, ApplyProgress progress) {
        this.stream = stream;
        horizon = progress.getHorizon();
        streamPrefix = RecordKeys.createEventKey(stream.id(), new byte[0], 0, 0);
        start = Collections.min(
                coverages.stream().map(Coverage::getScanPosition).toList());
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
                return new BackfillBatch(stream, coverages, progress);
            }
        }
        return null;
    }

    @Override
    public byte[] getStartKey() {
        return start.getNextKey(streamPrefix);
    }

    @Override
    public boolean visitRecord(byte[] key, byte[] value) {
        if (Arrays.mismatch(key, streamPrefix) != streamPrefix.length) {
            return false;
        }
        scannedCount++;
        EventRecord event = EventRecord.decode(value);
        if (event.offset() <= lastOffset && !event.isRejected()) {
            passedEventCount++;
            if (event.time() > cutoff) {
                eventKeys.add(key);
                eventBytes += key.length + value.length;
            }
        }
        boolean isFull =
                eventKeys.size() == MAX_EVENT_COUNT || scannedCount == MAX_SCANNED_COUNT || eventBytes >= MAX_BYTES;
        if (isFull) {
            end = ScanPosition.afterEvent(key);
        }
        return !isFull;
    }

    @Override
    public byte[][] getRecordKeys() {
        return eventKeys.toArray(byte[][]::new);
    }

    @Override
    public void writeCommand(byte[] @Nullable [] stored, long timeMillis, ByteWriter entry) {
        int prefixOffset = CommandType.BACKFILL.beginCommand(entry);
        start.write(entry.writeVarLong(stream.id()));
        ScanPosition loggedEnd = end;
        for (int index = 0; index < stored.length; index++) {
            // Decisions may have enlarged the events since the checkpoint.
            if (entry.getSize() - prefixOffset > 2 * MAX_BYTES) {
                loggedEnd = ScanPosition.afterEvent(eventKeys.get(index - 1));
                break;
            }
            EventRecord event = EventRecord.findRetained(stream, stored[index], horizon.getTime(timeMillis));
            if (event != null && !event.isRejected()) {
                entry.writeBoolean(true).writeSizedBytes(eventKeys.get(index)).writeSizedBytes(event.array());
            }
        }
        loggedEnd.write(entry.writeBoolean(false));
        entry.writeVarLong(passedEventCount);
        SizePrefix.endContent(entry, prefixOffset);
    }
}
