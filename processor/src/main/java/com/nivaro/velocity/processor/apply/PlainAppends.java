package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.EventStatistics;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PlainKey;
import com.nivaro.velocity.processor.aggregate.ReplayRanges;
import com.nivaro.velocity.processor.aggregate.WindowInputLog;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.delta.DeltaType;
import com.nivaro.velocity.processor.delta.Outbox;
import com.nivaro.velocity.processor.format.AppendCommand;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.LittleEndian;
import com.nivaro.velocity.protocol.codec.VarWords;
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the appends of a stream whose keys are all {@linkplain PlainKey plain}, and none local. It decodes a command once,
 * into arrays, and has the same effect as {@link EventApplier} ({@code journal/design/plain-appends.md}).
 */
final class PlainAppends {
    private final ApplyProgress progress;
    private final RecentRecords records;
    private final Outbox outbox;
    private final EventStatistics statistics;
    private final WindowInputLog inputLog;

    /** Null if new events need an input for their primary key. */
    private final @Nullable ReplayRanges replayRanges;

    private final KeyWindows primaryWindows;
    private final PlainKey primaryKey;
    private final PlainKey[] secondaryKeys;
    private final long requiredFieldBits;
    private final AppendCommand append = new AppendCommand();
    private final ByteWriter paddedCommand = new ByteWriter();
    private final WindowOperation paddedKey = new WindowOperation();

    /** By field id: a number, or the offset and the end of a text in its halves. */
    private final long[] fields = PlainKey.createNumbers();

    private PlainAppends(
            int streamId, PartitionComponents components, @Nullable ReplayRanges replayRanges, List<PlainKey> keys) {
        this.replayRanges = replayRanges;
        progress = components.progress();
        records = components.records();
        outbox = components.outbox();
        inputLog = components.inputLog();
        statistics = components.windows().getStatistics(streamId);
        primaryWindows = components.windows().getWindows(streamId, 0);
        primaryKey = keys.getFirst();
        secondaryKeys = keys.subList(1, keys.size()).toArray(PlainKey[]::new);
        long bits = primaryKey.getOperandBits();
        for (PlainKey key : secondaryKeys) {
            bits |= key.getOperandBits() | 1L << key.getKeyFieldId();
        }
        requiredFieldBits = bits;
    }

    /** Returns null unless the stream is plain.  */
    static @Nullable PlainAppends create(
            StreamDefinition stream, PartitionComponents components, @Nullable ReplayRanges replayRanges) {
        List<PlainKey> keys = new ArrayList<>();
        for (KeyWindows windows : components.windows().listWindows(stream.id())) {
            if (keys.isEmpty() || !windows.getColumns().getColumns().isEmpty()) {
                PlainKey key = PlainKey.create(windows);
                if (key == null || windows.getDefinition().isLocal()) {
                    return null;
                }
                keys.add(key);
            }
        }
        return new PlainAppends(stream.id(), components, replayRanges, keys);
    }

    /**
     * Like {@link EventApplier#applyAppend}, without a feature set. It returns false and does nothing if the command has
     * {@code exclude_current}, lacks a field that a key reads, or has a number of over 55 bits.
     */
    boolean tryApplyAppend(byte[] payload, int start, int end, WindowOperation key, @Nullable AnswerSink sink) {
        if (end <= payload.length - ByteWriter.PADDING_BYTES) {
            return tryApplyPadded(payload, start, end, key, sink);
        }
        paddedCommand.clear();
        paddedCommand.writeBytes(payload, start, end - start).reserveBytes(ByteWriter.PADDING_BYTES);
        paddedKey.keyOffset = key.keyOffset - start;
        paddedKey.keyLength = key.keyLength;
        paddedKey.hash = key.hash;
        return tryApplyPadded(paddedCommand.getArray(), 0, end - start, paddedKey, sink);
    }

    private boolean tryApplyPadded(byte[] payload, int start, int end, WindowOperation key, @Nullable AnswerSink sink) {
        int keyEnd = key.keyOffset + key.keyLength;
        long header = LittleEndian.getLong(payload, keyEnd);
        int fieldsOffset = keyEnd + VarWords.getLength(header);
        long logTime = progress.getLogTime();
        append.loadHeader(VarWords.decodeSigned(header), progress.getEntryTime(), logTime);
        if (fieldsOffset > keyEnd + Long.BYTES
                || append.excludesCurrent()
                || !tryDecodeFields(payload, fieldsOffset, end)) {
            return false;
        }
        long time = append.getTime();
        long offset = progress.getOffset();
        ByteWriter record = records.beginRecord(payload, start, keyEnd - start);
        EventRecord.writeHeader(append, progress.getEpoch(), offset, logTime, record);
        record.writePaddedBytes(payload, fieldsOffset, end - fieldsOffset);
        records.endRecord();

        ByteWriter answer = sink == null ? null : sink.beginAnswer();
        statistics.addEvent(time);
        primaryKey.addEvent(payload, key, time, fields, logTime, answer != null);
        if (replayRanges == null) {
            ByteWriter inputs = inputLog.beginInputs(primaryWindows.getExpiryTime(time, logTime), logTime);
            primaryKey.writeInput(payload, key.keyOffset, key.keyLength, time, fields, inputs);
        } else {
            replayRanges.addEvent(offset, time, logTime, logTime - primaryWindows.getReplayCutoff(logTime));
        }
        for (PlainKey secondaryKey : secondaryKeys) {
            addDelta(secondaryKey, payload, time, offset);
        }
        if (sink != null && answer != null) {
            AppendAnswer.writeNewEvent(answer, progress.getEpoch(), offset, logTime);
            progress.writeTotals(primaryWindows, answer);
            sink.endAnswer();
        }
        return true;
    }

    private boolean tryDecodeFields(byte[] payload, int start, int end) {
        long fieldBits = 0;
        int offset = start;
        while (offset < end) {
            int header = payload[offset++];
            int valueEnd;
            if (header < 0) {
                return false;
            } else if ((header & 1) != 0) {
                valueEnd = PackedText.findEnd(payload, offset);
                fields[header >>> 1] = (long) offset << Integer.SIZE | valueEnd;
            } else {
                long word = LittleEndian.getLong(payload, offset);
                valueEnd = offset + VarWords.getLength(word);
                if (valueEnd > offset + Long.BYTES) {
                    return false;
                }
                fields[header >>> 1] = VarWords.decodeSigned(word);
            }
            fieldBits |= 1L << (header >>> 1);
            offset = valueEnd;
        }
        return offset == end && (fieldBits & requiredFieldBits) == requiredFieldBits;
    }

    private void addDelta(PlainKey key, byte[] payload, long time, long offset) {
        long text = fields[key.getKeyFieldId()];
        int keyOffset = (int) (text >>> Integer.SIZE);
        int keyLength = (int) text - keyOffset;
        key.writeInput(payload, keyOffset, keyLength, time, fields, outbox.getDeltaBuffer(offset));
        outbox.endDelta(DeltaType.EVENT, ClusterLayout.hashKey(payload, keyOffset, keyLength), offset);
    }
}
