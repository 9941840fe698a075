package com.nivaro.velocity.processor.apply;

import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.OwnKeys;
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
import com.nivaro.velocity.protocol.frame.AppendAnswer;
import org.jspecify.annotations.Nullable;

/** Applies the new events and the duplicates of one stream, in one version of the schema. It allocates nothing per event. */
public final class EventApplier {
    private final ApplyProgress progress;
    private final RecentRecords records;
    private final KeyWindows primary;
    private final EventAggregator aggregator;
    private final FirstAnswers firstAnswers;
    private final FeatureRecorder features;
    private final FieldValues values;
    private final AppendCommand append = new AppendCommand();
    private final ByteReader reader = new ByteReader();

    EventApplier(StreamDefinition stream, PartitionComponents components) {
        progress = components.progress();
        records = components.records();
        primary = components.windows().getWindows(stream.id(), 0);
        aggregator = new EventAggregator(stream, components);
        firstAnswers = new FirstAnswers(progress, records, components.windows().getRules());
        features = new FeatureRecorder(stream, components);
        values = new FieldValues(stream.fields());
    }

    EventAggregator getAggregator() {
        return aggregator;
    }

    /** Applies the {@link AppendCommand} from {@code start} to {@code end}; {@code key} is its primary key. */
    void applyAppend(byte[] payload, int start, int end, WindowOperation key, @Nullable AnswerSink sink) {
        int recordKeyEnd = key.keyOffset + key.keyLength;
        append.readHeader(
                reader.wrap(payload, recordKeyEnd, end - recordKeyEnd), progress.getEntryTime(), progress.getLogTime());
        applyEvent(start, key, append, reader, sink);
    }

    /** Stores and aggregates a new event. The array of {@code fields} has its record key from {@code start}, which ends with {@code key}. */
    public void applyEvent(
            int start, WindowOperation key, AppendCommand header, ByteReader fields, @Nullable AnswerSink sink) {
        byte[] payload = fields.getArray();
        ByteWriter record = records.beginRecord(payload, start, key.keyOffset + key.keyLength - start);
        EventRecord.writeHeader(header, progress.getEpoch(), progress.getOffset(), progress.getLogTime(), record);
        record.writeBytes(payload, fields.getOffset(), fields.getRemaining());
        records.endRecord();

        values.loadFields(payload, fields.getOffset(), fields.getRemaining());
        beginEvent(payload, start, key, header.getTime(), values);
        ByteWriter answer = sink == null ? null : sink.beginAnswer();
        aggregateEvent(payload, start, key, header, /* isRejected= */ false, /* isApproved= */ true, answer);
        if (sink != null && answer != null) {
            sink.endAnswer();
        }
    }

    /**
     * Selects a new event for {@link #aggregateEvent}, reads its features, and returns its keys. It changes no state.
     *
     * @param payload has the event's record key from {@code start}, which ends with {@code key}
     */
    OwnKeys beginEvent(byte[] payload, int start, WindowOperation key, long time, FieldValues fields) {
        OwnKeys keys = aggregator.selectEvent(payload, start, key, time, fields);
        features.loadValues(keys);
        return keys;
    }

    /**
     * Adds the event of {@link #beginEvent} to its keys, and writes the answer of its append unless {@code answer} is null.
     *
     * @param payload has the event's record key from {@code start}, which ends with {@code key}
     * @param isRejected whether a decision has rejected the event, which then counts in no aggregate
     */
    void aggregateEvent(
            byte[] payload,
            int start,
            WindowOperation key,
            AppendCommand command,
            boolean isRejected,
            boolean isApproved,
            @Nullable ByteWriter answer) {
        features.keepValues();
        if (command.excludesCurrent()) {
            firstAnswers.storeAnswer(primary, payload, start, key, command.getTime());
        }
        boolean loadsTotals = answer != null && !command.excludesCurrent();
        if (!isRejected) {
            aggregator.addEvent(command.getTime(), isApproved, loadsTotals);
        } else if (loadsTotals) {
            primary.loadTotals(payload, key.keyOffset, key.keyLength, progress.getLogTime());
        }
        if (answer != null) {
            AppendAnswer.writeNewEvent(answer, progress.getEpoch(), progress.getOffset(), progress.getLogTime());
            progress.writeTotals(primary, answer);
        }
    }

    /** Consumes the part of a {@code CommandType#DUPLICATE} that follows the stream. */
    public void writeDuplicateAnswer(ByteReader command, ByteWriter answer) {
        int keyOffset = command.getOffset();
        PackedText.skip(command);
        primary.loadTotals(command.getArray(), keyOffset, command.getOffset() - keyOffset, progress.getLogTime());
        AppendAnswer.writeDuplicate(
                answer,
                progress.getEpoch(),
                progress.getOffset(),
                progress.getLogTime(),
                command.readVarLong(),
                command.readVarLong());
        progress.writeTotals(primary, answer);
    }
}
