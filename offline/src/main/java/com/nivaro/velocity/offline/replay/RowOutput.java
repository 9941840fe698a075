package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.aggregate.OfflineOutput;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Collects what the command of one row produces. Reusable. */
final class RowOutput implements OfflineOutput {
    /** By key index; -1 for a key that is not in the feature set. */
    private final int[] setIndexes;

    private final int partitionCount;
    private final ByteWriter values = new ByteWriter();
    private final ByteWriter deltas = new ByteWriter();

    private long deltaPartitions;
    private String reason = "";

    RowOutput(ReplayOptions options, int partitionCount) {
        setIndexes = options.stream().keys().stream()
                .mapToInt(options.keys()::indexOf)
                .toArray();
        this.partitionCount = partitionCount;
    }

    @Override
    public @Nullable ByteWriter beginValues(int keyIndex) {
        return setIndexes[keyIndex] < 0 ? null : values.writeVarLong(setIndexes[keyIndex]);
    }

    @Override
    public ByteWriter beginDelta(long keyHash) {
        int destination = ClusterLayout.findPartition(keyHash, partitionCount);
        deltaPartitions |= 1L << destination;
        return deltas.writeVarLong(destination);
    }

    @Override
    public void acceptReason(String guardReason) {
        reason = guardReason;
    }

    /** Gives {@code row} the output since the last call. */
    void moveToRow(ReplayRow row) {
        row.ownValues = values.toByteArray();
        row.deltas = deltas.toByteArray();
        row.deltaPartitions = deltaPartitions;
        row.reason = reason;
        values.clear();
        deltas.clear();
        deltaPartitions = 0;
        reason = "";
    }
}
