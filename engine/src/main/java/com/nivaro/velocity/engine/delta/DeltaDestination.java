package com.nivaro.velocity.engine.delta;

import com.nivaro.velocity.processor.PartitionState;
import org.jspecify.annotations.Nullable;

/** One state of a replica, as the receiver of the notices of every source and, on an owner, of their deltas. */
final class DeltaDestination {
    final int partition;
    final PartitionState state;
    final PendingNotices notices;

    /** Null unless the replica is the owner. */
    @Nullable
    DeltaReceiver receiver;

    DeltaDestination(int partition, PartitionState state, SourceProofs proofs) {
        this.partition = partition;
        this.state = state;
        notices = new PendingNotices(proofs, state);
    }
}
