package com.nivaro.velocity.offline.replay;

import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.List;

/**
 * The secondary keys of one partition. It reads them for each event, and then applies that row's deltas, so a value
 * reflects exactly the earlier rows. It has a state of its own, whose log time can be behind that of the primary keys. One
 * thread at a time may call it.
 */
final class SecondaryPartition implements AutoCloseable {
    private final OfflinePartition partition;
    private final int index;
    private final RowKeys keys;
    private final ByteReader deltas = new ByteReader();
    private final ByteWriter buffer = new ByteWriter();

    SecondaryPartition(ReplayOptions options, int index, int partitionCount) {
        this.index = index;
        partition = new OfflinePartition(options, index, partitionCount);
        keys = new RowKeys(options, index, /* selectsSecondary= */ true);
    }

    /** {@code rows} have been applied, are in order, and have a key or deltas for this partition. */
    void applyRows(List<ReplayRow> rows) {
        for (int start = 0; start < rows.size(); start += OfflinePartition.GROUP_SIZE) {
            int end = Math.min(rows.size(), start + OfflinePartition.GROUP_SIZE);
            partition.start(rows.get(start).logTime);
            for (int position = start; position < end; position++) {
                keys.prefetchKeys(rows.get(position), partition.getWindows());
            }
            for (int position = start; position < end; position++) {
                applyRow(rows.get(position));
            }
        }
        partition.sweepWindows();
    }

    @Override
    public void close() {
        partition.close();
    }

    private void applyRow(ReplayRow row) {
        keys.readValues(row, partition.getWindows(), buffer);
        for (deltas.wrap(row.deltas); deltas.hasRemaining(); ) {
            if (deltas.readVarInt() == index) {
                partition.getWindows().applyDelta(deltas, row.logTime);
            } else {
                deltas.skipBytes(deltas.readVarInt());
            }
        }
    }
}
