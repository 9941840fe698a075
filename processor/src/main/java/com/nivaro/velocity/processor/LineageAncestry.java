package com.nivaro.velocity.processor;

import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.processor.state.CheckpointAncestry;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares checkpoints by their lineage. It also refuses a continuation that has shortened a retention, because the older
 * records would need a rewrite that only the checkpoint after that change starts.
 *
 * @param schema any version of the cluster's schema
 */
public record LineageAncestry(Schema schema, int partition, int partitionCount) implements CheckpointAncestry {
    @Override
    public boolean isContinuation(byte[] older, byte[] newer) {
        try (PartitionState olderState = restoreState(older);
                PartitionState newerState = restoreState(newer)) {
            List<Long> olderRetentions = listRetentionMillis(olderState);
            List<Long> newerRetentions = listRetentionMillis(newerState);
            return olderState.getOffset() <= newerState.getOffset()
                    && newerState.getLineage().continuesFrom(olderState.getLineage(), olderState.getOffset())
                    && olderRetentions.size() <= newerRetentions.size()
                    && IntStream.range(0, olderRetentions.size())
                            .allMatch(streamId -> olderRetentions.get(streamId) <= newerRetentions.get(streamId));
        } catch (MalformedDataException | IllegalStateException _) {
            // Loading the checkpoint reports this.
            return false;
        }
    }

    @Override
    public List<Long> listRetentionMillis(byte[] metadata) {
        try (PartitionState state = restoreState(metadata)) {
            return listRetentionMillis(state);
        }
    }

    @Override
    public long getDigest(byte[] metadata) {
        try (PartitionState state = restoreState(metadata)) {
            return state.getDigest().getValue();
        }
    }

    private PartitionState restoreState(byte[] metadata) {
        return new PartitionState(schema, partition, partitionCount, 0, metadata);
    }

    private static List<Long> listRetentionMillis(PartitionState state) {
        return state.getSchema().getStreams().stream()
                .map(stream -> stream.hasRetention() ? stream.retentionMillis() : Long.MAX_VALUE)
                .toList();
    }
}
