package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.EventRecord;
import com.nivaro.velocity.processor.format.OutcomeRecord;
import com.nivaro.velocity.processor.request.PreparedRead;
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
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Does for the rows of one partition what its owner would: it looks up their records, and logs and applies each. It reads
 * the primary and local keys before each event. One thread at a time may call it.
 */
final class PrimaryPartition implements AutoCloseable {
    /** The row's own command, and the reads of its keys in this partition. */
    private record Step(
            ReplayRow row, PreparedWrite write, @Nullable PreparedRead[] reads) {}

    private final OfflinePartition partition;
    private final PartitionState state;
    private final ReplayRecords records;
    private final String streamName;

    /** By destination, the last delta that a row has taken. */
    private final long[] takenSequences;

    private final ByteWriter buffer = new ByteWriter();
    private final ByteReader reader = new ByteReader();
    private final Sink sink = new Sink();

    PrimaryPartition(ReplayOptions options, int index, int partitionCount, CheckpointStorage storage) {
        partition = new OfflinePartition(options.schema(), index, partitionCount);
        state = partition.getState();
        records = new ReplayRecords(state, storage, index, partitionCount);
        streamName = options.stream().name();
        takenSequences = new long[partitionCount];
    }

    /** {@code rows} are this partition's, in order. */
    void applyRows(List<ReplayRow> rows) throws IOException {
        List<Step> steps = new ArrayList<>(OfflinePartition.GROUP_SIZE);
        List<@Nullable PreparedWrite> writes = prepareWrites(rows);
        records.loadRecords(writes);
        for (int index = 0; index < rows.size(); ) {
            steps.clear();
            for (; index < rows.size() && steps.size() < OfflinePartition.GROUP_SIZE; index++) {
                ReplayRow row = rows.get(index);
                if (row.rejection == null) {
                    steps.add(new Step(row, Objects.requireNonNull(writes.get(index)), prepareReads(row)));
                }
            }
            steps.forEach(this::applyStep);
            if (!steps.isEmpty()) {
                state.writeTrimCommand(takenSequences, partition.beginEntry(state.getLogTime()));
                partition.applyEntry(null);
                partition.sweepWindows();
            }
        }
        records.storeRecordsIfDue();
    }

    @Override
    public void close() {
        records.close();
        partition.close();
    }

    /** Returns null for a row that it has rejected. */
    private List<@Nullable PreparedWrite> prepareWrites(List<ReplayRow> rows) {
        List<@Nullable PreparedWrite> writes = new ArrayList<>(rows.size());
        for (ReplayRow row : rows) {
            partition.start(row.logTime);
            PreparedWrite write = null;
            try {
                reader.wrap(row.body);
                write = row.type == FrameType.APPEND
                        ? state.prepareOfflineAppend(reader)
                        : state.prepareWrite(row.type, reader);
            } catch (VelocityException rejection) {
                row.rejection = rejection;
            }
            writes.add(write);
        }
        return writes;
    }

    private @Nullable PreparedRead[] prepareReads(ReplayRow row) {
        @Nullable PreparedRead[] reads = new PreparedRead[row.reads.size()];
        for (int index = 0; index < reads.length; index++) {
            ReplayRow.KeyRead read = row.reads.get(index);
            reads[index] = read.isSecondary ? null : partition.prepareRead(read);
        }
        return reads;
    }

    private void applyStep(Step step) {
        ReplayRow row = step.row;
        for (int index = 0; index < step.reads.length; index++) {
            PreparedRead read = step.reads[index];
            if (read != null) {
                row.reads.get(index).answer = partition.readAnswer(read, row.logTime);
            }
        }
        PreparedWrite write = step.write;
        byte[] @Nullable [] stored = records.findRecords(write.getRecordKeys());
        for (PreparedWrite next = write.findSuccessor(stored); next != null; next = write.findSuccessor(stored)) {
            write = next;
            stored = records.findRecords(write.getRecordKeys());
        }
        write.writeCommand(stored, row.logTime, partition.beginEntry(row.logTime));
        sink.row = row;
        buffer.clear();
        partition.applyEntry(sink);
        if (row.isApplied() && row.decisionIndex != StreamDefinition.NO_DECISION) {
            row.reason = row.isEvent() ? readGuardReason(write.getRecordKeys()[0]) : readAnsweredReason();
        }
        takeDeltas(row);
    }

    /** The answer of an append would also evaluate its primary key again, and hash its decision id. */
    private String readGuardReason(byte[] eventKey) {
        EventRecord event = EventRecord.decode(Objects.requireNonNull(state.findRecentRecord(eventKey)));
        return event.isApproved()
                ? ""
                : OutcomeRecord.getReason(Objects.requireNonNull(event.findOutcome(streamName, eventKey)));
    }

    private String readAnsweredReason() {
        return DecisionAnswer.read(reader.wrap(buffer.getArray(), 0, buffer.getSize()), 0)
                .outcome()
                .reason();
    }

    private void takeDeltas(ReplayRow row) {
        for (int destination = 0; destination < takenSequences.length; destination++) {
            while (takenSequences[destination] < state.getLastDeltaSequence(destination)) {
                buffer.clear();
                takenSequences[destination] =
                        state.writeDeltaBatch(destination, takenSequences[destination], Integer.MAX_VALUE, buffer);
                if (row.deltas.isEmpty()) {
                    row.deltas = new ArrayList<>(2);
                }
                row.deltas.add(new ReplayRow.DeltaBatch(destination, buffer.toByteArray()));
            }
        }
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
