package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.ReplayRanges;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.format.RecordScan;
import com.nivaro.velocity.processor.window.WindowStore;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Restores the windows of a primary key from the first versions of the events in some adjacent {@link ReplayRanges}. */
public final class EventReplay implements RecordScan {
    private static final int GROUP_SIZE = WindowStore.MAX_PREFETCH_COUNT;

    /** A larger gap between two ranges costs more to scan than a new scan costs to start. */
    private static final long MAX_GAP_OFFSETS = 100_000;

    private final int streamId;
    private final PartitionWindows windows;
    private final KeyWindows primary;
    private final long logTime;
    private final List<ReplayRanges.Range> ranges = new ArrayList<>();
    private final FieldValues values;
    private final AggregatedEvent event;
    private final ByteReader reader = new ByteReader();
    private final List<byte[]> recordKeys = new ArrayList<>();
    private final List<EventRecord> records = new ArrayList<>();
    private final WindowOperation[] keys = new WindowOperation[GROUP_SIZE];
    private int rangeIndex;
    private long eventCountInRange;

    private EventReplay(StreamDefinition stream, PartitionWindows windows, long logTime) {
        this.windows = windows;
        this.logTime = logTime;
        streamId = stream.id();
        primary = windows.getWindows(streamId, 0);
        values = new FieldValues(stream.fields());
        event = new AggregatedEvent(stream);
        Arrays.setAll(keys, index -> new WindowOperation());
    }

    /** Returns the scans that a restored checkpoint needs. */
    public static List<EventReplay> listReplays(PartitionWindows windows, long logTime) {
        List<EventReplay> replays = new ArrayList<>();
        for (StreamDefinition stream : windows.getSchema().getStreams()) {
            ReplayRanges.Range previous = null;
            for (ReplayRanges.Range range : windows.getReplayRanges(stream.id()).listRanges()) {
                if (previous == null || range.getFirstOffset() - previous.getLastOffset() > MAX_GAP_OFFSETS) {
                    replays.add(new EventReplay(stream, windows, logTime));
                }
                replays.getLast().ranges.add(range);
                previous = range;
            }
        }
        return replays;
    }

    @Override
    public int getStreamId() {
        return streamId;
    }

    @Override
    public long getStartOffset() {
        return ranges.getFirst().getFirstOffset();
    }

    @Override
    public long getCutoff() {
        return primary.getColumns().getReplayCutoff(logTime);
    }

    @Override
    public boolean needsTexts() {
        return primary.getColumns().replaysTexts();
    }

    @Override
    public boolean visitRecord(byte[] key, byte[] value) {
        EventRecord record = EventRecord.decode(value);
        passRangesBefore(record.offset());
        if (rangeIndex == ranges.size()) {
            return false;
        }
        if (record.offset() >= ranges.get(rangeIndex).getFirstOffset() && !record.isRejected()) {
            eventCountInRange++;
            if (KeyWindows.requireValidTime(record.time()) > getCutoff()) {
                queueEvent(key, record);
            }
        }
        return true;
    }

    /**
     * Must follow the scan.
     *
     * @throws MalformedDataException if the store lacked an event
     */
    public void completeReplay() {
        passRangesBefore(Long.MAX_VALUE);
        addQueuedEvents();
    }

    private void passRangesBefore(long offset) {
        for (; rangeIndex < ranges.size() && ranges.get(rangeIndex).getLastOffset() < offset; rangeIndex++) {
            ReplayRanges.Range range = ranges.get(rangeIndex);
            if (eventCountInRange < range.getMinEventCount()) {
                throw new MalformedDataException(
                        "the store has %s of the %s events of stream id=%s from offset=%s to %s"
                                .formatted(
                                        eventCountInRange,
                                        range.getMinEventCount(),
                                        streamId,
                                        range.getFirstOffset(),
                                        range.getLastOffset()));
            }
            eventCountInRange = 0;
        }
    }

    private void queueEvent(byte[] recordKey, EventRecord record) {
        RecordKeys.readStreamId(reader.wrap(recordKey));
        PackedText.skip(reader);
        windows.decodeKey(windows.getWindowsIndex(streamId, 0), reader, keys[records.size()]);
        recordKeys.add(recordKey);
        records.add(record);
        if (records.size() == GROUP_SIZE) {
            addQueuedEvents();
        }
    }

    private void addQueuedEvents() {
        for (int index = 0; index < records.size(); index++) {
            EventRecord record = records.get(index);
            event.wrap(recordKeys.get(index), 0, keys[index], record.time(), record.loadFields(values));
            primary.replayEvent(keys[index], recordKeys.get(index), event, logTime);
        }
        recordKeys.clear();
        records.clear();
    }
}
