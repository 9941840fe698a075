package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.protocol.frame.ReadBounds;

/** What a replica can prove about the state behind one kind of key. Proofs come in numbered rounds. */
public interface Freshness {
    /** Returns the number of a round that starts after this call. */
    long requestRound();

    /** Returns the highest round for which {@link #isConfirmed} can be true of a read that began to wait. It is cheap. */
    long getProvenRound();

    /** Returns whether the state of one key includes everything acknowledged before {@code round} started. */
    boolean isConfirmed(long round, char keyFingerprint);

    /**
     * Returns the latest instant such that the state of all keys includes everything acknowledged before it, or {@code
     * Instants.NEVER} before any round is confirmed.
     */
    long getFreshInstantNanos();

    /** Returns whether the state reflects the input of {@code partition} through {@code offset}. */
    boolean reflectsPosition(int partition, long offset);

    default boolean reflectsMinPositions(ReadBounds bounds) {
        for (int index = 0; index < bounds.partitions().length; index++) {
            if (!reflectsPosition(bounds.partitions()[index], bounds.offsets()[index])) {
                return false;
            }
        }
        return true;
    }
}
