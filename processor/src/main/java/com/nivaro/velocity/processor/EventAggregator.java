package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.PackedText;

/**
 * Turns new and updated events into window inputs: it applies those of the primary key, and queues those of secondary
 * keys as deltas. Its own fields are only scratch space.
 */
final class EventAggregator {
    private final ApplyProgress progress;
    private final PartitionWindows windows;
    private final Outbox outbox;
    private final AggregatedEvent[] eventByStream;
    private final AggregatedEvent[] previousEventByStream;
    private final WindowOperation correctedKey = new WindowOperation();
    private final ByteReader reader = new ByteReader();
    private final ByteWriter secondaryKey = new ByteWriter();
    private final ByteWriter input = new ByteWriter();

    EventAggregator(Schema schema, PartitionComponents components) {
        progress = components.progress();
        windows = components.windows();
        outbox = components.outbox();
        eventByStream = schema.getStreams().stream().map(AggregatedEvent::new).toArray(AggregatedEvent[]::new);
        previousEventByStream =
                schema.getStreams().stream().map(AggregatedEvent::new).toArray(AggregatedEvent[]::new);
    }

    /**
     * Adds a new event to all its keys. If {@code loadsTotals}, the primary key's totals are then loaded, including it.
     *
     * @param array has the event's record key from {@code recordKeyOffset}, which ends with {@code primaryKey}
     */
    void addEvent(
            byte[] array,
            int recordKeyOffset,
            WindowOperation primaryKey,
            long time,
            FieldValues values,
            boolean loadsTotals) {
        KeyWindows primary = windows.getWindows(primaryKey.windowsIndex);
        int streamId = primary.getDefinition().streamId();
        long logTime = progress.getLogTime();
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
            if (loadSecondaryKey(secondary, event) && secondary.loadEvent(event)) {
                addDelta(secondary, KeyWindows.KIND_EVENT, time);
            }
        }
    }

    /** Corrects all keys of a stored event, at its own {@code time}, after an update of its mutable fields. */
    void correctEvent(byte[] recordKey, long time, FieldValues before, FieldValues after) {
        int streamId = RecordKeys.readStreamId(reader.wrap(recordKey));
        PackedText.skip(reader);
        correctedKey.keyOffset = reader.getOffset();
        correctedKey.keyLength = reader.getRemaining();
        AggregatedEvent previous = previousEventByStream[streamId].wrap(recordKey, 0, correctedKey, time, before);
        AggregatedEvent event = eventByStream[streamId].wrap(recordKey, 0, correctedKey, time, after);
        KeyWindows primary = windows.getWindows(streamId, 0);
        if (primary.loadCorrection(previous, event)) {
            input.clear();
            primary.writeInput(
                    KeyWindows.KIND_CORRECTION, recordKey, correctedKey.keyOffset, correctedKey.keyLength, time, input);
            reader.wrap(input.getArray(), 0, input.getSize()).readVarInt();
            windows.decodeInputKey(reader, correctedKey);
            windows.applyInput(input.getArray(), 0, input.getSize(), correctedKey, progress.getLogTime());
        }
        for (int keyIndex = 1; keyIndex < windows.getKeyNameCount(streamId); keyIndex++) {
            KeyWindows secondary = windows.getWindows(streamId, keyIndex);
            if (loadSecondaryKey(secondary, event) && secondary.loadCorrection(previous, event)) {
                addDelta(secondary, KeyWindows.KIND_CORRECTION, time);
            }
        }
    }

    private boolean loadSecondaryKey(KeyWindows secondary, AggregatedEvent event) {
        secondaryKey.clear();
        return secondary.tryWriteKey(event, secondaryKey);
    }

    /** An event that has expired here still gets a delta, since the destination's log time may be earlier. */
    private void addDelta(KeyWindows secondary, int kind, long time) {
        input.clear();
        secondary.writeInput(kind, secondaryKey.getArray(), 0, secondaryKey.getSize(), time, input);
        int destination = outbox.findDestination(secondaryKey.getArray(), 0, secondaryKey.getSize());
        outbox.addDelta(destination, progress.getOffset(), input);
    }
}
