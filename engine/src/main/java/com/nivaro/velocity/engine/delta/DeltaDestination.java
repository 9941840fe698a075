package com.nivaro.velocity.engine.delta;

import org.jspecify.annotations.Nullable;

/** A replica, as the receiver of the deltas and proofs of every source. */
public interface DeltaDestination {
    int getPartition();

    /** Returns the last delta of {@code source} that the replica has applied. */
    long getDeliveredSequence(int source);

    /** Returns null unless the replica is the owner and can log deltas now. */
    @Nullable
    DeltaReceiver findDeltaReceiver();

    /** {@code trimmedSequence} is the last delta for this destination that {@code source} can no longer send. */
    void receiveProof(int source, SourceProof proof, long trimmedSequence, long nowNanos);
}
