package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.request.PreparedRead;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The secondary keys of one partition. It reads them for each event, and then delivers that row's deltas, so a value
 * reflects exactly the earlier rows. It has a state of its own, whose log time can be behind that of the primary keys. One
 * thread at a time may call it.
 */
final class SecondaryPartition implements AutoCloseable {
    private static final long MAX_INPUT_BYTES = 4 << 20;

    private final OfflinePartition partition;
    private final int index;
    private final ByteReader batch = new ByteReader();

    SecondaryPartition(Schema schema, int index, int partitionCount) {
        this.index = index;
        partition = new OfflinePartition(schema, index, partitionCount);
    }

    /** {@code rows} are in order, and have a read or deltas for this partition. */
    void applyRows(List<ReplayRow> rows) {
        var reads = new ArrayDeque<PreparedRead>();
        for (int start = 0; start < rows.size(); start += OfflinePartition.GROUP_SIZE) {
            List<ReplayRow> group = rows.subList(start, Math.min(rows.size(), start + OfflinePartition.GROUP_SIZE));
            partition.start(group.getFirst().logTime);
            for (ReplayRow row : group) {
                for (ReplayRow.KeyRead read : row.reads) {
                    if (isOwnRead(read)) {
                        reads.add(partition.prepareRead(read));
                    }
                }
            }
            group.forEach(row -> applyRow(row, reads));
            partition.sweepWindows();
        }
        PartitionState state = partition.getState();
        if (state.getUncheckpointedBytes() > MAX_INPUT_BYTES) {
            // A replay never restarts.
            state.beginCheckpoint();
            state.completeCheckpoint();
        }
    }

    @Override
    public void close() {
        partition.close();
    }

    private void applyRow(ReplayRow row, ArrayDeque<PreparedRead> reads) {
        for (ReplayRow.KeyRead read : row.reads) {
            if (isOwnRead(read)) {
                read.answer = partition.readAnswer(reads.remove(), row.logTime);
            }
        }
        for (ReplayRow.DeltaBatch deltas : row.deltas) {
            if (deltas.destination() == index) {
                partition
                        .getState()
                        .writeDeliverCommand(batch.wrap(deltas.content()), partition.beginEntry(row.logTime));
                partition.applyEntry(null);
            }
        }
    }

    private boolean isOwnRead(ReplayRow.KeyRead read) {
        return read.isSecondary && read.partition == index;
    }
}
