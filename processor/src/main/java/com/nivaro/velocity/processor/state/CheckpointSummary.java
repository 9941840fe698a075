package com.nivaro.velocity.processor.state;

import com.nivaro.velocity.processor.definition.DecisionTarget;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.Tombstones;
import com.nivaro.velocity.processor.schema.Schema;
import java.util.List;

/**
 * What the metadata of a checkpoint says about its records.
 *
 * @param streams by stream id
 */
public record CheckpointSummary(
        long offset,
        long logTime,
        Schema schema,
        List<Stream> streams,
        Tombstones tombstones,
        PartitionLineage lineage) {
    /**
     * The records of one stream.
     *
     * @param expiredTime events up to this time have expired
     * @param keepsAllOutcomes false if its feed can have outcomes of guarded appends, which expiry and purges remove without a trace
     */
    public record Stream(StreamDefinition definition, long expiredTime, long outcomeCount, boolean keepsAllOutcomes) {}

    /** Decodes the metadata of the checkpoints of one partition. */
    public interface Reader {
        CheckpointSummary readSummary(byte[] metadata);
    }

    /** {@code schema} is any version of the cluster's schema. */
    public static Reader createReader(Schema schema, int partition, int partitionCount) {
        return metadata -> {
            PartitionComponents components =
                    PartitionComponents.createEmpty(schema.getFirstVersion(), partition, partitionCount, 0);
            try {
                new CheckpointMetadata(partition, partitionCount).restoreState(metadata, components);
                return new CheckpointSummary(
                        components.progress().getOffset(),
                        components.progress().getLogTime(),
                        components.getSchema(),
                        components.getSchema().getStreams().stream()
                                .map(stream -> summarizeStream(stream, components))
                                .toList(),
                        components.erasures().getTombstones(),
                        components.lineage());
            } finally {
                components.close();
            }
        };
    }

    /** Returns false before feature level 3, when every catch-up copied files. */
    public boolean mayFollowCatchUpByRecords() {
        return lineage.getEpochs().isRecording();
    }

    /** Returns true only if this checkpoint has applied every command of {@code older}. */
    public boolean continuesFrom(CheckpointSummary older) {
        return older.offset <= offset && lineage.continuesFrom(older.lineage, older.offset);
    }

    /** Returns whether an outcome can be of a decision that then updated other fields than it does now. */
    public boolean hasChangedSchema() {
        return schema.getVersion() > 1;
    }

    public boolean hasSameDecisions(CheckpointSummary other) {
        return schema.getVersion() == other.schema.getVersion() && schema.isPending() == other.schema.isPending();
    }

    private static Stream summarizeStream(StreamDefinition stream, PartitionComponents components) {
        ApplyProgress progress = components.progress();
        // Release 0.1.0 kept no record of whether it has logged a guarded append.
        boolean mayHaveGuards = components.feed().hasExpiringOutcomes(stream.id())
                || (stream.isFromFirstRelease()
                        && stream.decisions().stream()
                                .anyMatch(decision -> decision.target() == DecisionTarget.APPEND));
        return new Stream(
                stream,
                progress.getHorizon().getExpiredTime(stream, progress.getLogTime()),
                components.feed().getCount(stream.id()),
                !mayHaveGuards);
    }
}
