package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ByteReader;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.PackedText;
import org.jspecify.annotations.Nullable;

/** Applies new events, duplicates and window inputs. It allocates nothing per event. */
final class EventApplier {
    private final ApplyProgress progress;
    private final RecentRecords records;
    private final PartitionWindows windows;
    private final Outbox outbox;
    private final FieldValues[] valuesByStream;
    private final ByteReader reader = new ByteReader();
    private final ByteWriter scratch = new ByteWriter();

    EventApplier(Schema schema, PartitionComponents components) {
        progress = components.progress();
        records = components.records();
        windows = components.windows();
        outbox = components.outbox();
        valuesByStream = schema.getStreams().stream()
                .map(stream -> new FieldValues(stream.fields()))
                .toArray(FieldValues[]::new);
    }

    /** Applies the {@link CommandType#APPEND} body from {@code start} to {@code end}; {@code key} is its primary key. */
    void applyAppend(byte[] payload, int start, int end, WindowOperation key, @Nullable AnswerSink sink) {
        int recordKeyEnd = key.keyOffset + key.keyLength;
        reader.wrap(payload, recordKeyEnd, end - recordKeyEnd);
        boolean hasTime = reader.readBoolean();
        long logTime = progress.getLogTime();
        long time = hasTime ? reader.readVarLong() : logTime;

        scratch.clear();
        EventRecord.writeHeader(hasTime, time, progress.getEpoch(), progress.getOffset(), scratch);
        scratch.writeBytes(payload, reader.getOffset(), reader.getRemaining());
        records.putRecord(payload, start, recordKeyEnd - start, scratch.getArray(), scratch.getSize());

        KeyWindows primary = windows.getWindows(key.windowsIndex);
        int streamId = primary.getDefinition().streamId();
        FieldValues values = valuesByStream[streamId];
        values.loadFields(payload, reader.getOffset(), reader.getRemaining());
        primary.loadValues(values);
        primary.addLoadedValues(key, payload, time, logTime, sink != null);
        scratch.clear();
        primary.writeInput(payload, key.keyOffset, key.keyLength, time, scratch);
        windows.recordInput(scratch.getArray(), 0, scratch.getSize(), primary.getExpiryTime(time), logTime);
        for (int keyIndex = 1; keyIndex < windows.getKeyNameCount(streamId); keyIndex++) {
            addDelta(windows.getWindows(streamId, keyIndex), values, time);
        }

        ByteWriter answer = sink == null ? null : sink.beginAnswer();
        if (sink != null && answer != null) {
            progress.writePosition(answer);
            primary.writeTotals(answer.writeVarLong(logTime).writeBoolean(false));
            sink.endAnswer();
        }
    }

    void writeDuplicateAnswer(ByteReader command, ByteWriter answer) {
        KeyWindows primary = windows.getWindows(command.readVarInt(), 0);
        int keyOffset = command.getOffset();
        PackedText.skip(command);
        primary.loadTotals(command.getArray(), keyOffset, command.getOffset() - keyOffset, progress.getLogTime());
        progress.writePosition(answer);
        answer.writeVarLong(progress.getLogTime()).writeBoolean(true);
        primary.writeTotals(answer.writeVarLong(command.readVarLong()).writeVarLong(command.readVarLong()));
    }

    /** Applies the delivered window input from {@code start} to {@code end}. */
    void applyDelta(byte[] payload, int start, int end, WindowOperation key) {
        long expiryTime = addInput(payload, end, key);
        windows.recordInput(payload, start, end - start, expiryTime, progress.getLogTime());
    }

    /** Adds the window input that ends at {@code end} to its windows, and returns its expiry time. */
    long addInput(byte[] array, int end, WindowOperation key) {
        int keyEnd = key.keyOffset + key.keyLength;
        long time = KeyWindows.requireValidTime(
                reader.wrap(array, keyEnd, end - keyEnd).readVarLong());
        KeyWindows keyWindows = windows.getWindows(key.windowsIndex);
        keyWindows.loadValues(reader);
        keyWindows.addLoadedValues(key, array, time, progress.getLogTime(), false);
        return keyWindows.getExpiryTime(time);
    }

    /** An event that has expired here still gets a delta, since the destination's log time may be earlier. */
    private void addDelta(KeyWindows secondary, FieldValues values, long time) {
        int fieldId = secondary.getDefinition().field().id();
        if (!values.isPresent(fieldId)) {
            return;
        }
        byte[] array = values.getTextArray(fieldId);
        int keyOffset = values.getTextOffset(fieldId);
        int keyLength = values.getTextLength(fieldId);
        secondary.loadValues(values);
        scratch.clear();
        secondary.writeInput(array, keyOffset, keyLength, time, scratch);
        outbox.addDelta(outbox.findDestination(array, keyOffset, keyLength), progress.getOffset(), scratch);
    }
}
