package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.ReplayRanges;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.EventColumns;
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
import org.jspecify.annotations.Nullable;

/** Restores the windows of a primary key from the first versions of the events in some adjacent {@link ReplayRanges}. */
public final class EventReplay implements RecordScan {
    private static final int GROUP_SIZE = WindowStore.MAX_PREFETCH_COUNT;

    /** A larger gap between two ranges costs more to scan than a new scan costs to start. */
    private static final long MAX_GAP_OFFSETS = 100_000;

    private final int streamId;
    private final PartitionWindows windows;
    private final KeyWindows primary;
    private final int primaryIndex;
    private final long logTime;
    private final long cutoff;
    private final List<ReplayRanges.Range> ranges = new ArrayList<>();
    private final FieldValues values;
    private final AggregatedEvent event;
    private final ByteReader reader = new ByteReader();
    private final List<byte[]> recordKeys = new ArrayList<>();
    private final List<EventRecord> records = new ArrayList<>();
    private final WindowOperation[] keys = new WindowOperation[GROUP_SIZE];
    private final int[] rows = new int[GROUP_SIZE];

    /** The range at {@link #rangeIndex}, or the last one after it has been passed. */
    private ReplayRanges.Range range;

    private int rangeIndex;
    private long eventCountInRange;

    private EventReplay(
            StreamDefinition stream, PartitionWindows windows, long logTime, ReplayRanges.Range firstRange) {
        range = firstRange;
        this.windows = windows;
        this.logTime = logTime;
        streamId = stream.id();
        primaryIndex = windows.getWindowsIndex(streamId, 0);
        primary = windows.getWindows(primaryIndex);
        cutoff = primary.getReplayCutoff(logTime);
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
                    replays.add(new EventReplay(stream, windows, logTime, range));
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
        return cutoff;
    }

    @Override
    public EventColumns.@Nullable Visitor findColumnVisitor() {
        return primary.getColumns().replaysTexts() ? null : this::addColumns;
    }

    @Override
    public boolean visitRecord(byte[] key, byte[] value) {
        EventRecord record = EventRecord.decode(value);
        if (selectEvent(record.offset(), record.time(), record.isRejected())) {
            queueEvent(key, record);
        }
        return rangeIndex < ranges.size();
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

    /** Counts an event of the scan, and returns whether a window covers it. */
    private boolean selectEvent(long offset, long time, boolean isRejected) {
        if (offset > range.getLastOffset()) {
            passRangesBefore(offset);
        }
        if (offset < range.getFirstOffset() || offset > range.getLastOffset() || isRejected) {
            return false;
        }
        eventCountInRange++;
        return KeyWindows.requireValidTime(time) > cutoff;
    }

    private boolean addColumns(EventColumns columns) {
        addQueuedEvents();
        reader.wrap(columns.primaryKeys.getArray(), 0, columns.primaryKeys.getSize());
        int rowCount = columns.getRowCount();
        int stepRowCount = Math.ceilDiv(rowCount, Math.ceilDiv(rowCount, GROUP_SIZE));
        for (int row = 0; row < rowCount; row += stepRowCount) {
            addRows(columns, selectRows(columns, row, Math.min(rowCount, row + stepRowCount)));
        }
        return rangeIndex < ranges.size();
    }

    /** Fills {@link #rows} and {@link #keys} from {@link #reader}, and returns their count. */
    private int selectRows(EventColumns columns, int firstRow, int endRow) {
        int count = 0;
        for (int row = firstRow; row < endRow; row++) {
            if (selectEvent(columns.offsets[row], columns.times[row], columns.isRejected(row))) {
                rows[count] = row;
                windows.decodeKey(primaryIndex, reader, keys[count++]);
            } else {
                PackedText.skip(reader);
            }
        }
        return count;
    }

    private void addRows(EventColumns columns, int count) {
        byte[] array = columns.primaryKeys.getArray();
        for (int index = 0; index < count; index++) {
            addEvent(
                    array,
                    keys[index],
                    columns.offsets[rows[index]],
                    columns.times[rows[index]],
                    columns.loadFields(rows[index], values));
        }
    }

    private void addEvent(byte[] array, WindowOperation key, long offset, long time, FieldValues fields) {
        primary.replayEvent(
                key,
                array,
                event.wrap(array, 0, key, time, fields, windows.getRules().wasActiveAt(offset)),
                logTime);
    }

    private void passRangesBefore(long offset) {
        for (; rangeIndex < ranges.size(); rangeIndex++) {
            range = ranges.get(rangeIndex);
            if (range.getLastOffset() >= offset) {
                return;
            }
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
        windows.decodeKey(primaryIndex, reader, keys[records.size()]);
        recordKeys.add(recordKey);
        records.add(record);
        if (records.size() == GROUP_SIZE) {
            addQueuedEvents();
        }
    }

    private void addQueuedEvents() {
        for (int index = 0; index < records.size(); index++) {
            EventRecord record = records.get(index);
            addEvent(recordKeys.get(index), keys[index], record.offset(), record.time(), record.loadFields(values));
        }
        recordKeys.clear();
        records.clear();
    }
}
