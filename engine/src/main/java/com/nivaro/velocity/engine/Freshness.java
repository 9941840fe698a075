package com.nivaro.velocity.engine;

/** What a replica can prove about the state behind one kind of key. Proofs come in numbered rounds. */
interface Freshness {
    /** The value of {@link #getFreshInstantNanos} before any round is confirmed. */
    long NEVER = Long.MIN_VALUE;

    /** Returns the number of a round that starts after this call. */
    long requestRound();

    /** Returns the latest round such that the state includes everything acknowledged before it started. */
    long getConfirmedRound();

    /** Returns when {@link #getConfirmedRound} started. */
    long getFreshInstantNanos();

    /** Returns whether the state reflects the input of {@code partition} through {@code offset}. */
    boolean reflectsPosition(int partition, long offset);
}
