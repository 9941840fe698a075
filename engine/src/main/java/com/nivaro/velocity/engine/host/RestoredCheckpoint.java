package com.nivaro.velocity.engine.host;

import com.nivaro.velocity.processor.PartitionState;
import com.nivaro.velocity.raft.log.RecoveryPoint;
import org.jspecify.annotations.Nullable;

/**
 * The state of a partition at {@code point}. The shard that receives it closes {@code state}.
 *
 * @param loadFailure why the checkpoint at {@code point} could not be loaded, or null. {@code state} is then empty: the
 *     replica keeps its files, its log and its vote, and applies and answers nothing until a peer's copy has been loaded.
 */
public record RestoredCheckpoint(
        RecoveryPoint point, PartitionState state, @Nullable String loadFailure) {
    public RestoredCheckpoint(RecoveryPoint point, PartitionState state) {
        this(point, state, null);
    }
}
