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
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Reads the pages of partitions whose checkpoints are in local stores, such as those that a backup has been restored to. */
public final class StoreSource implements HistorySource, AutoCloseable {
    /** Is called once for each partition, from several threads. */
    public interface StoreOpener {
        PartitionStore openStore(int partition) throws IOException;
    }

    /** The state has no windows, because a page needs only its schema, its offset and its retention horizon. */
    private record Partition(PartitionStore store, PartitionState state) {}

    private final Schema schema;
    private final StoreOpener opener;
    private final AtomicReferenceArray<@Nullable Partition> partitions;

    public StoreSource(Schema schema, int partitionCount, StoreOpener opener) {
        this.schema = schema;
        this.opener = opener;
        partitions = new AtomicReferenceArray<>(partitionCount);
    }

    @Override
    public int getPartitionCount() {
        return partitions.length();
    }

    @Override
    public long readLastOffset(int partition) throws IOException {
        return getPartition(partition).state.getOffset();
    }

    @Override
    public HistoryPage readPage(int partition, HistoryRequestBody request) throws IOException {
        Partition source = getPartition(partition);
        if (request.streamId() >= source.state.getSchema().getStreams().size()) {
            // The stream was added after the partition's last entry.
            return new HistoryPage(request.lastOffset(), new byte[0], new byte[0]);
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
        for (int partition = 0; partition < partitions.length(); partition++) {
            Partition opened = partitions.getAndSet(partition, null);
            if (opened != null) {
                opened.state.close();
            }
        }
    }

    private Partition getPartition(int partition) throws IOException {
        Partition opened = partitions.get(partition);
        if (opened == null) {
            PartitionStore store = opener.openStore(partition);
            byte[] metadata = Objects.requireNonNull(store.getCheckpoint()).metadata();
            opened = new Partition(store, new PartitionState(schema, partition, partitions.length(), 0, metadata));
            partitions.set(partition, opened);
        }
        return opened;
    }
}
