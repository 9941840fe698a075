package com.nivaro.velocity.engine.context;

import java.util.BitSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Lets the partitions of a shard share the id of their new timelines, because a feed cursor stores each id once. An id
 * only has to be unique within a partition.
 */
public final class TimelineIds {
    private final BitSet usedPartitions = new BitSet();
    private @Nullable UUID sharedId;

    /** Returns an id that {@code partition} has never had: the shared one, or else {@code randomId}. */
    public UUID selectId(int partition, UUID randomId) {
        if (sharedId == null || usedPartitions.get(partition)) {
            sharedId = randomId;
            usedPartitions.clear();
        }
        usedPartitions.set(partition);
        return sharedId;
    }
}
