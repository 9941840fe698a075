package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.request.PreparedAppend;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.FirstAnswers;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Applies new events and duplicates. It allocates nothing per event. */
final class EventApplier {
    private final ApplyProgress progress;
    private final RecentRecords records;
    private final PartitionWindows windows;
    private final EventAggregator aggregator;
    private final FirstAnswers firstAnswers;
    private final FieldValues[] valuesByStream;
    private final ByteReader reader = new ByteReader();
    private final ByteWriter scratch = new ByteWriter();

    EventApplier(Schema schema, PartitionComponents components) {
        progress = components.progress();
        records = components.records();
        windows = components.windows();
        aggregator = new EventAggregator(schema, components);
        firstAnswers = new FirstAnswers(progress, records);
        valuesByStream = schema.getStreams().stream()
                .map(stream -> new FieldValues(stream.fields()))
                .toArray(FieldValues[]::new);
    }

    /** Applies the {@code CommandType#APPEND} body from {@code start} to {@code end}; {@code key} is its primary key. */
    void applyAppend(byte[] payload, int start, int end, WindowOperation key, @Nullable AnswerSink sink) {
        int recordKeyEnd = key.keyOffset + key.keyLength;
        reader.wrap(payload, recordKeyEnd, end - recordKeyEnd);
        int flags = reader.readByte();
        boolean hasTime = (flags & PreparedAppend.FLAG_HAS_TIME) != 0;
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
        boolean excludesCurrent = (flags & PreparedAppend.FLAG_EXCLUDE_CURRENT) != 0;
        ByteWriter answer = sink == null ? null : sink.beginAnswer();
        if (excludesCurrent) {
            firstAnswers.storeAnswer(primary, payload, start, key, time);
        }
        aggregator.addEvent(payload, start, key, time, values, answer != null && !excludesCurrent);

        if (sink != null && answer != null) {
            writeAppendAnswer(primary, answer);
            sink.endAnswer();
        }
    }

    /** Writes the answer for a new event, with the loaded totals of {@code primary}. */
    void writeAppendAnswer(KeyWindows primary, ByteWriter answer) {
        progress.writePosition(answer);
        primary.writeTotals(answer.writeVarLong(progress.getLogTime()).writeBoolean(false));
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
}
