package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The state machine of a partition without a log: its entries are applied as they are written. One thread at a time may call it. */
final class OfflinePartition implements AutoCloseable {
    /** The number of rows whose cache misses overlap. */
    static final int GROUP_SIZE = 16;

    private static final long EPOCH = 1;

    private final PartitionState state;
    private final ByteWriter entry = new ByteWriter();
    private final ByteWriter answer = new ByteWriter();
    private final ByteReader request = new ByteReader();
    private boolean hasStarted;

    OfflinePartition(Schema schema, int partition, int partitionCount) {
        state = new PartitionState(
                schema, partition, partitionCount, ThreadLocalRandom.current().nextLong(), null);
        state.makeTransient();
    }

    PartitionState getState() {
        return state;
    }

    /** Applies the commands with which the owner of a new partition begins, unless it has. */
    void start(long logTime) {
        if (!hasStarted) {
            hasStarted = true;
            EvaluationRules.writeActivation(beginEntry(logTime));
            PartitionLineage.writeRecordingCommand(entry);
            applyEntry(null);
        }
    }

    /** Returns the writer of the commands for {@link #applyEntry}. */
    ByteWriter beginEntry(long logTime) {
        entry.clear();
        return entry.writeLong(logTime);
    }

    void applyEntry(@Nullable AnswerSink sink) {
        state.applyEntry(EPOCH, entry.toByteArray(), 0, sink);
    }

    /** Validates {@code read}, and announces that it follows soon. */
    PreparedRead prepareRead(ReplayRow.KeyRead read) {
        PreparedRead prepared = state.prepareRead(FrameType.READ_AGGREGATES, request.wrap(read.request));
        prepared.prefetchAnswer();
        return prepared;
    }

    byte[] readAnswer(PreparedRead prepared, long logTime) {
        answer.clear();
        prepared.writeAnswer(prepared.getRecordKeys(), logTime, answer);
        return answer.toByteArray();
    }

    /** Frees the window state that has expired. */
    void sweepWindows() {
        while (state.sweep()) {}
    }

    @Override
    public void close() {
        state.close();
    }
}
