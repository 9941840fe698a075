package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.history.HistoryQuery;
import com.nivaro.velocity.processor.request.HistoryRead;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import com.nivaro.velocity.protocol.frame.HistoryRequestBody;
import com.nivaro.velocity.storage.checkpoint.PartitionStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads the pages of partitions whose checkpoints are in local stores, such as those that a backup has been restored to. */
public final class StoreSource implements HistorySource, AutoCloseable {
    /** The state has no windows, because a page needs only its schema, its offset and its retention horizon. */
    private record Partition(PartitionStore store, PartitionState state) {}

    private final List<Partition> partitions = new ArrayList<>();

    /** {@code stores} are by partition, and have a checkpoint. */
    public StoreSource(Schema schema, List<PartitionStore> stores) {
        for (PartitionStore store : stores) {
            byte[] metadata = Objects.requireNonNull(store.getCheckpoint()).metadata();
            partitions.add(
                    new Partition(store, new PartitionState(schema, partitions.size(), stores.size(), 0, metadata)));
        }
    }

    @Override
    public int getPartitionCount() {
        return partitions.size();
    }

    @Override
    public long getLastOffset(int partition) {
        return partitions.get(partition).state.getOffset();
    }

    @Override
    public long countErasures(int streamId) throws IOException {
        long count = 0;
        for (int partition = 0; partition < partitions.size(); partition++) {
            count += readPage(partition, HistoryRequestBody.createEmpty(streamId))
                    .erasureCount();
        }
        return count;
    }

    @Override
    public HistoryPage readPage(int partition, HistoryRequestBody request) throws IOException {
        Partition source = partitions.get(partition);
        if (request.streamId() >= source.state.getSchema().getStreams().size()) {
            // The stream was added after the partition's last entry.
            return new HistoryPage(request.lastOffset(), new byte[0], new byte[0], 0);
        }
        var read = (HistoryRead) source.state.prepareRead(
                FrameType.READ_HISTORY,
                new ByteReader(request.write(new ByteWriter()).toByteArray()));
        try (HistoryQuery query = read.beginQuery()) {
            source.store.queryHistory(query);
            ByteWriter answer = Objects.requireNonNull(query.findAnswer());
            return HistoryPage.read(new ByteReader(answer.getArray(), 0, answer.getSize()));
        }
    }

    /** It leaves the stores open. */
    @Override
    public void close() {
        partitions.forEach(partition -> partition.state.close());
    }
}
