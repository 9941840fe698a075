package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.definition.DecisionDefinition;
import com.nivaro.velocity.processor.request.PreparedWrite;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.DecisionAnswer;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.storage.checkpoint.CheckpointStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does for the rows of one partition what its owner would: it looks up their records, and logs and applies each.
 * One thread at a time may call it.
 */
final class PrimaryPartition implements AutoCloseable {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Step(ReplayRow row, PreparedWrite write, byte[][] recordKeys) {}

    private final OfflinePartition partition;
    private final PartitionState state;
    private final ReplayRecords records;
    private final RecordedStates recordedStates;
    private final RowKeys keys;
    private final ByteWriter buffer = new ByteWriter();
    private final ByteReader reader = new ByteReader();
    private final Sink sink = new Sink();

    PrimaryPartition(ReplayOptions options, int index, int partitionCount, CheckpointStorage storage) {
        partition = new OfflinePartition(options, index, partitionCount);
        state = partition.getState();
        records = new ReplayRecords(state, storage, index, partitionCount);
        recordedStates = new RecordedStates(options, records, partition.getWindows());
        keys = new RowKeys(options, index, /* selectsSecondary= */ false);
    }

    /** {@code rows} are this partition's, in order. */
    void applyRows(List<ReplayRow> rows) throws IOException {
        List<Step> steps = prepareSteps(rows);
        records.loadRecords(listRecordKeys(steps));
        for (int start = 0; start < steps.size(); start += OfflinePartition.GROUP_SIZE) {
            List<Step> group = steps.subList(start, Math.min(steps.size(), start + OfflinePartition.GROUP_SIZE));
            records.prefetchRecords(listRecordKeys(group));
            group.forEach(step -> keys.prefetchKeys(step.row, partition.getWindows()));
            group.forEach(this::applyStep);
        }
        partition.sweepWindows();
        records.storeRecordsIfDue();
    }

    @Override
    public void close() {
        records.close();
        partition.close();
    }

    private static List<byte[]> listRecordKeys(List<Step> steps) {
        List<byte[]> recordKeys = new ArrayList<>(3 * steps.size());
        steps.forEach(step -> Collections.addAll(recordKeys, step.recordKeys));
        return recordKeys;
    }

    /** A row that it rejects has no step. */
    private List<Step> prepareSteps(List<ReplayRow> rows) {
        List<Step> steps = new ArrayList<>(rows.size());
        for (ReplayRow row : rows) {
            partition.start(row.logTime);
            try {
                PreparedWrite write = prepareWrite(row);
                steps.add(new Step(row, write, write.getRecordKeys()));
            } catch (VelocityException rejection) {
                row.rejection = rejection;
            }
        }
        return steps;
    }

    private PreparedWrite prepareWrite(ReplayRow row) {
        reader.wrap(row.body);
        return row.type == FrameType.APPEND ? state.prepareOfflineAppend(reader) : state.prepareWrite(row.type, reader);
    }

    private void applyStep(Step step) {
        ReplayRow row = step.row;
        PreparedWrite write = step.write;
        byte[] @Nullable [] stored = records.findRecords(step.recordKeys);
        for (PreparedWrite next = write.findSuccessor(stored); next != null; next = write.findSuccessor(stored)) {
            write = next;
            stored = records.findRecords(write.getRecordKeys());
        }
        RecordedStates.Updates stateUpdates = RecordedStates.Updates.NONE;
        if (row.state.length > 0) {
            stateUpdates = recordedStates.adoptEarlierValues(row, write.getRecordKeys());
            stored = row.mayLackState ? records.findRecords(write.getRecordKeys()) : stored;
            if (stateUpdates.unknownField() != null && row.reasonIfLate != null) {
                row.keepOutcome(row.reasonIfLate);
                write = prepareWrite(row);
            }
        }
        applyWrite(row, write, stored);
        // Such an event was stored with a recorded outcome.
        if (row.reasonIfLate != null && row.isTooLateForGuard()) {
            row.rejection = null;
            row.keepOutcome(row.reasonIfLate);
            applyWrite(row, prepareWrite(row), stored);
        }
        if (row.isApplied() && row.state.length > 0) {
            recordedStates.adoptResults(row, stateUpdates, write.getRecordKeys());
        }
    }

    private void applyWrite(ReplayRow row, PreparedWrite write, byte[] @Nullable [] stored) {
        write.writeCommand(stored, row.logTime, partition.beginEntry(row.logTime));
        sink.row = row;
        buffer.clear();
        partition.applyEntry(sink);
        partition.getOutput().moveToRow(row);
        if (row.isApplied() && !row.isEvent()) {
            row.reason = readAnsweredReason();
            if (row.reason.equals(DecisionDefinition.EVENT_NOT_FOUND) && row.recordedReason != null) {
                row.lacksEvent = true;
                row.reason = row.recordedReason;
            }
        }
    }

    private String readAnsweredReason() {
        return DecisionAnswer.read(reader.wrap(buffer.getArray(), 0, buffer.getSize()), 0)
                .outcome()
                .reason();
    }

    private final class Sink implements AnswerSink {
        ReplayRow row = new ReplayRow(0);

        @Override
        public @Nullable ByteWriter beginAnswer() {
            return row.isEvent() ? null : buffer;
        }

        @Override
        public void endAnswer() {}

        @Override
        public boolean acceptsRepetition() {
            row.isDuplicate = true;
            return false;
        }

        @Override
        public void refuse(ErrorCode code, String message) {
            row.rejection = new VelocityException(code, message);
        }
    }
}
