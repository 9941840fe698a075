package com.nivaro.velocity.engine.feature;

import com.nivaro.velocity.engine.read.SecondaryKeyReader;
import com.nivaro.velocity.processor.PartitionState;
import org.jspecify.annotations.Nullable;

/** Finds the parts of a shard's replicas. Each method returns null if the replica is absent or its state is unusable. */
public interface ReplicaLookup {
    @Nullable
    SecondaryKeyReader findReader(int partition);

    default @Nullable PartitionState findState(int partition) {
        SecondaryKeyReader reader = findReader(partition);
        return reader == null ? null : reader.getState();
    }
}
