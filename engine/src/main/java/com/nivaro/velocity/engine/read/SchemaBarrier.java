package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.engine.context.SchemaHolder;
import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.processor.schema.Schema;
import com.nivaro.velocity.protocol.Timelines;

/**
 * Accepted data loss can take a partition back to a replaced version of the schema. Its reads then wait until it has
 * applied the start of the new timeline, which follows a confirmation of the schema, and the version that the shard
 * knew when that timeline began. An ordinary schema change blocks no read.
 */
final class SchemaBarrier {
    private final SchemaHolder schemas;
    private final PartitionState state;
    private long timeline;
    private long requiredRevision;

    SchemaBarrier(SchemaHolder schemas, PartitionState state) {
        this.schemas = schemas;
        this.state = state;
    }

    boolean blocksReads(long epoch) {
        long currentTimeline = epoch / Timelines.EPOCHS_PER_TIMELINE;
        if (currentTimeline != timeline) {
            timeline = currentTimeline;
            Schema newer = schemas.findNewerSchema(state);
            requiredRevision = newer == null ? 0 : newer.getRevision();
        }
        return Timelines.getOffsetGap(state.getEpoch(), epoch) > 0
                || state.getSchema().getRevision() < requiredRevision;
    }
}
