package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.aggregate.EvaluationRules;
import com.nivaro.velocity.processor.apply.AnswerSink;
import com.nivaro.velocity.processor.apply.OfflineWindows;
import com.nivaro.velocity.processor.state.PartitionLineage;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The state machine of a partition without a log: its entries are applied as they are written. One thread at a time may call it. */
final class OfflinePartition implements AutoCloseable {
    /** The number of rows whose cache misses overlap. */
    static final int GROUP_SIZE = 16;

    private static final long EPOCH = 1;

    private final PartitionState state;
    private final ByteWriter entry = new ByteWriter();
    private final RowOutput output;
    private final OfflineWindows windows;
    private boolean hasStarted;

    OfflinePartition(ReplayOptions options, int partition, int partitionCount) {
        state = new PartitionState(
                options.schema(),
                partition,
                partitionCount,
                ThreadLocalRandom.current().nextLong(),
                null);
        output = new RowOutput(options, partitionCount);
        windows = state.makeOffline(output);
    }

    PartitionState getState() {
        return state;
    }

    OfflineWindows getWindows() {
        return windows;
    }

    RowOutput getOutput() {
        return output;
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

    /** Frees the window state that has expired. */
    void sweepWindows() {
        while (state.sweep()) {}
    }

    @Override
    public void close() {
        state.close();
    }
}
