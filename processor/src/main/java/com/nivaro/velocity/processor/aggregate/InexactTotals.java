package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.Limits;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.stream.Stream;

/** The {@link InexactColumns} of all secondary keys of a partition. See {@code journal/bugs/data-loss/totals-after-data-loss.md}. */
public record InexactTotals(PartitionWindows windows) {
    /** Records that any event which a source has accepted by {@code logTime} may be missing or counted wrongly. */
    public void markAll(long logTime) {
        streamStores()
                .forEach(store ->
                        store.inexactColumns.markColumns(store.getColumns(), logTime + Limits.MAX_FUTURE_MILLIS));
    }

    public boolean isEmpty() {
        return streamStores().allMatch(store -> store.inexactColumns.isEmpty());
    }

    public void writeCheckpoint(ByteWriter metadata) {
        streamStores().forEach(store -> store.inexactColumns.writeCheckpoint(store.getColumns(), metadata));
    }

    public void restoreCheckpoint(ByteReader metadata) {
        streamStores().forEach(store -> store.inexactColumns.restoreCheckpoint(store.getColumns(), metadata));
    }

    private Stream<ColumnStore> streamStores() {
        return windows.getSchema().getStreams().stream()
                .flatMap(stream -> windows.listWindows(stream.id()).stream())
                .filter(key -> key.getDefinition().isSecondary())
                .map(KeyWindows::getColumns);
    }
}
