package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.WindowOperation;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.AppendCommand;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.processor.state.ApplyProgress;
import com.nivaro.velocity.processor.state.FirstAnswers;
import com.nivaro.velocity.processor.state.PartitionComponents;
import com.nivaro.velocity.processor.state.RecentRecords;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Applies the new events and the duplicates of one stream, in one version of the schema. It allocates nothing per event. */
final class EventApplier {
    private final ApplyProgress progress;
    private final RecentRecords records;
    private final KeyWindows primary;
    private final EventAggregator aggregator;
    private final FirstAnswers firstAnswers;
    private final FieldValues values;
    private final AppendCommand append = new AppendCommand();
    private final ByteReader reader = new ByteReader();

    EventApplier(StreamDefinition stream, PartitionComponents components) {
        progress = components.progress();
        records = components.records();
        primary = components.windows().getWindows(stream.id(), 0);
        aggregator = new EventAggregator(stream, components);
        firstAnswers = new FirstAnswers(progress, records);
        values = new FieldValues(stream.fields());
    }

    EventAggregator getAggregator() {
        return aggregator;
    }

    /** Applies the {@link AppendCommand} from {@code start} to {@code end}; {@code key} is its primary key. */
    void applyAppend(
            byte[] payload, int start, int end, WindowOperation key, boolean isLegacy, @Nullable AnswerSink sink) {
        int recordKeyEnd = key.keyOffset + key.keyLength;
        append.readHeader(
                reader.wrap(payload, recordKeyEnd, end - recordKeyEnd),
                isLegacy,
                progress.getEntryTime(),
                progress.getLogTime());
        ByteWriter record = records.beginRecord(payload, start, recordKeyEnd - start);
        writeRecordHeader(append, record);
        record.writeBytes(payload, reader.getOffset(), reader.getRemaining());
        records.endRecord();

        values.loadFields(payload, reader.getOffset(), reader.getRemaining());
        ByteWriter answer = sink == null ? null : sink.beginAnswer();
        if (append.excludesCurrent()) {
            firstAnswers.storeAnswer(primary, payload, start, key, append.getTime());
        }
        aggregator.addEvent(payload, start, key, append.getTime(), values, answer != null && !append.excludesCurrent());
        if (sink != null && answer != null) {
            writeAppendAnswer(answer);
            sink.endAnswer();
        }
    }

    /** Replicas whose checkpoints of 0.1.0 differ get the same record for a legacy command, so it has no log time. */
    void writeRecordHeader(AppendCommand command, ByteWriter record) {
        long logTime = command.isLegacy() ? EventRecord.NO_LOG_TIME : progress.getLogTime();
        EventRecord.writeHeader(
                command.hasExplicitTime(),
                command.getTime(),
                progress.getEpoch(),
                progress.getOffset(),
                logTime,
                record);
    }

    /** Writes the answer for a new event, with the loaded totals of its primary key. */
    void writeAppendAnswer(ByteWriter answer) {
        progress.writePosition(answer);
        primary.writeTotals(answer.writeVarLong(progress.getLogTime()).writeBoolean(false));
    }

    /** Consumes the part of a {@code CommandType#DUPLICATE} that follows the stream. */
    void writeDuplicateAnswer(ByteReader command, ByteWriter answer) {
        int keyOffset = command.getOffset();
        PackedText.skip(command);
        primary.loadTotals(command.getArray(), keyOffset, command.getOffset() - keyOffset, progress.getLogTime());
        progress.writePosition(answer);
        answer.writeVarLong(progress.getLogTime()).writeBoolean(true);
        primary.writeTotals(answer.writeVarLong(command.readVarLong()).writeVarLong(command.readVarLong()));
    }
}
