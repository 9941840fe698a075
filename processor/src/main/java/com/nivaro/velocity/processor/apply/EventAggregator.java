package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.AggregatedEvent;
import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.EventStatistics;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.MergedInputs;
import com.nivaro.velocity.processor.aggregate.OfflineOutput;
import com.nivaro.velocity.processor.aggregate.OwnKeys;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.ReplayRanges;
import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.delta.DeltaType;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.format.RecordKeys;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.window.WindowKey;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns new and updated events of one stream into window inputs: it applies those of the primary and local keys, and queues those
 * of secondary keys as deltas. It belongs to one version of the schema, and its own fields are only scratch space.
 */
final class EventAggregator {
    private static final int MAX_QUEUED_INPUT_COUNT = 32;

    /** The header and the time of an input. */
    private static final int OMITTED_BYTES_PER_KEY = 9;

    private final ApplyProgress progress;
    private final PartitionWindows windows;
    private final WindowInputLog inputLog;
    private final Outbox outbox;
    private final @Nullable OfflineOutput offlineOutput;
    private final EventStatistics statistics;
    private final KeyWindows primary;

    /** Null if new events need an input for their primary key. */
    private final @Nullable ReplayRanges replayRanges;

    /** By key index. */
    private final KeyWindows[] keys;

    private final AggregatedEvent event;
    private final AggregatedEvent previousEvent;
    private final OwnKeys ownKeys;
    private final MergedInputs mergedInputs = new MergedInputs();

    /** Has the merged input of the event that is being added, once a key has taken that. */
    private @Nullable ByteWriter mergedWriter;

    private final WindowOperation storedKey = new WindowOperation();
    private final List<WindowOperation> queuedKeys = new ArrayList<>();
    private final ByteReader reader = new ByteReader();
    private final ByteWriter queuedInputs = new ByteWriter();
    private final int[] queuedEnds = new int[MAX_QUEUED_INPUT_COUNT];
    private int queuedCount;

    EventAggregator(StreamDefinition stream, PartitionComponents components) {
        progress = components.progress();
        windows = components.windows();
        inputLog = components.inputLog();
        outbox = components.outbox();
        offlineOutput = windows.findOfflineOutput();
        statistics = windows.getStatistics(stream.id());
        keys = windows.listWindows(stream.id()).toArray(KeyWindows[]::new);
        primary = keys[0];
        ownKeys = new OwnKeys(List.of(keys));
        // A window must not keep whole events beyond their retention.
        boolean outlivesWindows = !stream.hasRetention()
                || stream.retentionMillis() >= primary.getColumns().getLongestReplayedMillis();
        replayRanges = outlivesWindows && primary.getColumns().isRestoredByEvents()
                ? windows.getReplayRanges(stream.id())
                : null;
        event = new AggregatedEvent(stream);
        previousEvent = new AggregatedEvent(stream);
    }

    /**
     * Selects a new event for {@link #addEvent}, and returns its keys. Its guard may still set mutable {@code values}.
     *
     * @param array has the event's record key from {@code recordKeyOffset}, which ends with {@code primaryKey}
     */
    OwnKeys selectEvent(byte[] array, int recordKeyOffset, WindowOperation primaryKey, long time, FieldValues values) {
        event.wrap(
                array,
                recordKeyOffset,
                primaryKey,
                time,
                values,
                windows.getRules().wasActiveAt(progress.getOffset()));
        ownKeys.loadKeys(event, array, primaryKey);
        return ownKeys;
    }

    /** Adds the selected event to all its keys. If {@code loadsTotals}, the primary key's totals are then loaded, including it. */
    void addEvent(long time, boolean isApproved, boolean loadsTotals) {
        long logTime = progress.getLogTime();
        statistics.addEvent(time);
        event.setApproved(isApproved);
        WindowKey primaryKey = ownKeys.getPrimaryKey();
        if (primary.loadEvent(event)) {
            primary.addLoadedEvent(primaryKey, time, logTime, loadsTotals);
            if (replayRanges == null) {
                recordInput(primary, primaryKey, time, logTime);
            } else {
                replayRanges.addEvent(progress.getOffset(), time, logTime, logTime - primary.getReplayCutoff(logTime));
            }
        } else if (loadsTotals) {
            primary.loadTotals(primaryKey, logTime);
        }
        for (int keyIndex = 1; keyIndex < keys.length; keyIndex++) {
            KeyWindows key = keys[keyIndex];
            WindowKey localKey = ownKeys.findKey(keyIndex);
            if (localKey != null) {
                if (key.loadEvent(event)) {
                    key.addLoadedEvent(localKey, time, logTime, false);
                    recordInput(key, localKey, time, logTime);
                }
            } else if (key.getDefinition().isSecondary() && key.hasKey(event) && key.loadEvent(event)) {
                addDelta(key, KeyWindows.KIND_EVENT);
            }
        }
        if (mergedWriter != null) {
            mergedInputs.endInput(mergedWriter);
            mergedWriter = null;
        }
    }

    /** Returns null if new events need an input for their primary key. */
    @Nullable
    ReplayRanges findReplayRanges() {
        return replayRanges;
    }

    /** Corrects all keys of a stored event, at its own time, after an update of its mutable fields. */
    void correctEvent(byte[] recordKey, EventRecord record, FieldValues before, FieldValues after) {
        loadStoredKey(recordKey);
        boolean hadActiveRules = windows.getRules().wasActiveAt(record.offset());
        previousEvent.wrap(recordKey, 0, storedKey, record.time(), before, hadActiveRules);
        event.wrap(recordKey, 0, storedKey, record.time(), after, hadActiveRules);
        boolean isApproved = record.isApproved();
        previousEvent.setApproved(isApproved);
        event.setApproved(isApproved);
        for (KeyWindows key : keys) {
            if (key.loadCorrection(previousEvent, event) && key.hasKey(event)) {
                addInput(key, key.selectCorrectionKind(recordKey, record.offset()));
            }
        }
    }

    /** Adds a stored event to the columns that {@code lacksEvent} selects, at the latest in {@link #applyQueuedInputs}. */
    void backfillEvent(byte[] recordKey, EventRecord record, FieldValues values, Predicate<Coverage> lacksEvent) {
        loadStoredKey(recordKey);
        event.wrap(
                recordKey,
                0,
                storedKey,
                record.time(),
                values,
                windows.getRules().wasActiveAt(record.offset()));
        event.setApproved(record.isApproved());
        for (KeyWindows key : keys) {
            if (!key.loadBackfill(event, lacksEvent) || !key.hasKey(event)) {
                continue;
            }
            if (key.getDefinition().isSecondary()) {
                addDelta(key, KeyWindows.KIND_BACKFILL);
            } else {
                queueInput(key, KeyWindows.KIND_BACKFILL);
            }
        }
    }

    /** Announces the keys of all queued inputs before it applies the first, so that their cache misses overlap. */
    void applyQueuedInputs() {
        byte[] array = queuedInputs.getArray();
        for (int index = 0, start = 0; index < queuedCount; start = queuedEnds[index++]) {
            reader.wrap(array, start, queuedEnds[index] - start).readVarInt();
            if (index == queuedKeys.size()) {
                queuedKeys.add(new WindowOperation());
            }
            windows.decodeInputKey(reader, queuedKeys.get(index));
        }
        long logTime = progress.getLogTime();
        for (int index = 0, start = 0; index < queuedCount; start = queuedEnds[index++]) {
            long expiryTime = windows.applyInput(array, queuedEnds[index], queuedKeys.get(index), logTime);
            inputLog.beginInputs(expiryTime, logTime).writeBytes(array, start, queuedEnds[index] - start);
        }
        queuedInputs.clear();
        queuedCount = 0;
    }

    private void queueInput(KeyWindows key, int kind) {
        key.writeInput(kind, event, queuedInputs);
        queuedEnds[queuedCount++] = queuedInputs.getSize();
        if (queuedCount == queuedEnds.length) {
            applyQueuedInputs();
        }
    }

    /** Finds the primary key in an event's record key. */
    private void loadStoredKey(byte[] recordKey) {
        RecordKeys.readStreamId(reader.wrap(recordKey));
        PackedText.skip(reader);
        storedKey.keyOffset = reader.getOffset();
        storedKey.keyLength = reader.getRemaining();
    }

    private void recordInput(KeyWindows key, WindowKey value, long time, long logTime) {
        if (offlineOutput != null) {
            return;
        }
        long expiryTime = key.getExpiryTime(time, logTime);
        if (!ownKeys.hasLocalKeyNames()) {
            key.writeEventInput(value, time, inputLog.beginInputs(expiryTime, logTime));
            return;
        }
        if (mergedWriter == null) {
            mergedWriter = inputLog.beginInputs(expiryTime, logTime);
            mergedInputs.beginInput(key.getDefinition().streamId(), time, mergedWriter);
        } else {
            inputLog.extendExpiry(expiryTime);
            // A start replays each key at the cost of a separate input, so the snapshot keeps that pace.
            inputLog.addReplayedBytes(value.getLength() + OMITTED_BYTES_PER_KEY);
        }
        mergedInputs.addKey(key, event, mergedWriter);
    }

    /** Applies or queues an input with the loaded event and operands. */
    private void addInput(KeyWindows key, int kind) {
        if (key.getDefinition().isSecondary()) {
            addDelta(key, kind);
            return;
        }
        queueInput(key, kind);
        applyQueuedInputs();
    }

    /** An event that has expired here still gets a delta, since the destination's log time may be earlier. */
    private void addDelta(KeyWindows secondary, int kind) {
        DeltaType type = kind == KeyWindows.KIND_BACKFILL ? DeltaType.BACKFILL : DeltaType.EVENT;
        long keyHash = secondary.hashKey(event);
        if (offlineOutput != null) {
            secondary.writeInput(kind, event, offlineOutput.beginDelta(keyHash));
            return;
        }
        secondary.writeInput(kind, event, outbox.getDeltaBuffer(progress.getOffset()));
        outbox.endDelta(type, keyHash, progress.getOffset());
    }
}
