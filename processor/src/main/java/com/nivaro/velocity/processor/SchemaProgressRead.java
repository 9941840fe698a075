package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.ByteWriter;
import com.nivaro.velocity.protocol.SchemaProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers {@code READ_SCHEMA_PROGRESS}. Deltas report the coverage of secondary keys, so it waits for them. */
record SchemaProgressRead(PartitionWindows windows) implements PreparedRead {
    @Override
    public byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    public boolean isSecondaryKey() {
        return true;
    }

    @Override
    public void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
        Schema schema = windows.getSchema();
        new SchemaProgress(
                        schema.getVersion(),
                        schema.getStreams().stream()
                                .map(stream -> describeStream(stream.id(), asOf))
                                .toList())
                .write(answer);
    }

    private SchemaProgress.Stream describeStream(int streamId, long asOf) {
        EventStatistics statistics = windows.getStatistics(streamId);
        List<Coverage> coverages = windows.listCoverages(streamId);
        List<KeyWindows> keys = windows.listWindows(streamId);
        return new SchemaProgress.Stream(
                statistics.getCount(),
                statistics.getCount() == 0 ? 0 : statistics.getLatestTime() - statistics.getEarliestTime(),
                coverages.stream().anyMatch(Coverage::isBackfilling),
                coverages.stream()
                        .mapToLong(Coverage::getPendingEventCount)
                        .max()
                        .orElse(0),
                keys.stream()
                        .map(key -> key.getColumns().getStore().getKeyCount())
                        .toList(),
                keys.stream()
                        .flatMap(key -> key.listIncompleteAggregates(asOf).stream())
                        .toList());
    }
}
