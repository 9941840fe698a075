package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.EventStatistics;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.function.Predicate;

/**
 * Turns new and updated events into window inputs: it applies those of the primary key, and queues those of secondary
 * keys as deltas. Its own fields are only scratch space.
 */
public final class EventAggregator {
    private final ApplyProgress progress;
    private final PartitionWindows windows;
    private final Outbox outbox;
    private final EventStatistics[] statisticsByStream;
    private final AggregatedEvent[] eventByStream;
    private final AggregatedEvent[] previousEventByStream;
    private final WindowOperation storedKey = new WindowOperation();
    private final WindowOperation inputKey = new WindowOperation();
    private final ByteReader reader = new ByteReader();
    private final ByteWriter keyValue = new ByteWriter();
    private final ByteWriter input = new ByteWriter();

    public EventAggregator(Schema schema, PartitionComponents components) {
        progress = components.progress();
        windows = components.windows();
        outbox = components.outbox();
        statisticsByStream = schema.getStreams().stream()
                .map(stream -> windows.getStatistics(stream.id()))
                .toArray(EventStatistics[]::new);
        eventByStream = schema.getStreams().stream().map(AggregatedEvent::new).toArray(AggregatedEvent[]::new);
        previousEventByStream =
                schema.getStreams().stream().map(AggregatedEvent::new).toArray(AggregatedEvent[]::new);
    }

    /**
     * Adds a new event to all its keys. If {@code loadsTotals}, the primary key's totals are then loaded, including it.
     *
     * @param array has the event's record key from {@code recordKeyOffset}, which ends with {@code primaryKey}
     */
    public void addEvent(
            byte[] array,
            int recordKeyOffset,
            WindowOperation primaryKey,
            long time,
            FieldValues values,
            boolean loadsTotals) {
        KeyWindows primary = windows.getWindows(primaryKey.windowsIndex);
        int streamId = primary.getDefinition().streamId();
        long logTime = progress.getLogTime();
        statisticsByStream[streamId].addEvent(time);
        AggregatedEvent event = eventByStream[streamId].wrap(array, recordKeyOffset, primaryKey, time, values);
        if (primary.loadEvent(event)) {
            primary.addLoadedEvent(primaryKey, array, time, logTime, loadsTotals);
            input.clear();
            primary.writeInput(KeyWindows.KIND_EVENT, array, primaryKey.keyOffset, primaryKey.keyLength, time, input);
            long expiryTime = primary.getColumns().getExpiryTime(time, logTime);
            windows.recordInput(input.getArray(), 0, input.getSize(), expiryTime, logTime);
        } else if (loadsTotals) {
            primary.loadTotals(array, primaryKey.keyOffset, primaryKey.keyLength, logTime);
        }
        for (int keyIndex = 1; keyIndex < windows.getKeyNameCount(streamId); keyIndex++) {
            KeyWindows secondary = windows.getWindows(streamId, keyIndex);
            if (loadKey(secondary, event) && secondary.loadEvent(event)) {
                addDelta(secondary, KeyWindows.KIND_EVENT, time);
            }
        }
    }

    /** Corrects all keys of a stored event, at its own time, after an update of its mutable fields. */
    public void correctEvent(byte[] recordKey, EventRecord record, FieldValues before, FieldValues after) {
        int streamId = loadStoredKey(recordKey);
        long time = record.time();
        AggregatedEvent previous = previousEventByStream[streamId].wrap(recordKey, 0, storedKey, time, before);
        AggregatedEvent event = eventByStream[streamId].wrap(recordKey, 0, storedKey, time, after);
        for (int keyIndex = 0; keyIndex < windows.getKeyNameCount(streamId); keyIndex++) {
            KeyWindows key = windows.getWindows(streamId, keyIndex);
            if (key.loadCorrection(previous, event) && loadKey(key, event)) {
                addInput(key, key.selectCorrectionKind(recordKey, record.offset()), time);
            }
        }
    }

    /** Adds a stored event to the columns that {@code lacksEvent} selects. */
    public void backfillEvent(byte[] recordKey, long time, FieldValues values, Predicate<Coverage> lacksEvent) {
        int streamId = loadStoredKey(recordKey);
        AggregatedEvent event = eventByStream[streamId].wrap(recordKey, 0, storedKey, time, values);
        for (KeyWindows key : windows.listWindows(streamId)) {
            if (key.loadBackfill(event, lacksEvent) && loadKey(key, event)) {
                addInput(key, KeyWindows.KIND_BACKFILL, time);
            }
        }
    }

    /** Finds the primary key in an event's record key, and returns the stream. */
    private int loadStoredKey(byte[] recordKey) {
        int streamId = RecordKeys.readStreamId(reader.wrap(recordKey));
        PackedText.skip(reader);
        storedKey.keyOffset = reader.getOffset();
        storedKey.keyLength = reader.getRemaining();
        return streamId;
    }

    /** Applies or queues an input with the loaded key and operands. */
    private void addInput(KeyWindows key, int kind, long time) {
        if (key.getDefinition().index() > 0) {
            addDelta(key, kind, time);
            return;
        }
        input.clear();
        key.writeInput(kind, keyValue.getArray(), 0, keyValue.getSize(), time, input);
        reader.wrap(input.getArray(), 0, input.getSize()).readVarInt();
        windows.decodeInputKey(reader, inputKey);
        windows.applyInput(input.getArray(), 0, input.getSize(), inputKey, progress.getLogTime());
    }

    private boolean loadKey(KeyWindows key, AggregatedEvent event) {
        keyValue.clear();
        return key.tryWriteKey(event, keyValue);
    }

    /** An event that has expired here still gets a delta, since the destination's log time may be earlier. */
    private void addDelta(KeyWindows secondary, int kind, long time) {
        input.clear();
        secondary.writeInput(kind, keyValue.getArray(), 0, keyValue.getSize(), time, input);
        outbox.addDelta(keyValue, progress.getOffset(), input);
    }
}
