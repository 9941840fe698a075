package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.aggregate.Coverage;
import com.nivaro.velocity.processor.aggregate.EventStatistics;
import com.nivaro.velocity.processor.aggregate.KeyWindows;
import com.nivaro.velocity.processor.aggregate.PartitionWindows;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.RetentionHorizon;
import com.nivaro.velocity.protocol.SchemaProgress;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers {@code READ_SCHEMA_PROGRESS}. Deltas report the coverage of secondary keys, so it waits for them. */
public record SchemaProgressRead(PartitionWindows windows, RetentionHorizon horizon) implements PreparedRead {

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
        ReadinessTracker tracker = new ReadinessTracker(windows, horizon);
        Schema schema = windows.getSchema();
        new SchemaProgress(
                        schema.getVersion(),
                        schema.getStreams().stream()
                                .map(stream -> describeStream(stream.id(), asOf))
                                .toList(),
                        tracker.getReadiness(asOf),
                        schema.getStreams().stream()
                                .filter(stream -> tracker.hasDeletedEvents(stream, asOf))
                                .map(StreamDefinition::id)
                                .toList(),
                        tracker.listAwaitedAggregates(asOf),
                        schema.getStreams().stream()
                                .map(stream -> new SchemaProgress.Expiry(
                                        asOf,
                                        horizon.getExpiredTime(stream, asOf),
                                        windows.getStatistics(stream.id()).getEarliestTime()))
                                .toList(),
                        Arrays.stream(windows.computeErasedTimes()).boxed().toList(),
                        schema.getStreams().stream()
                                .map(stream ->
                                        windows.getStatistics(stream.id()).getSample())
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
