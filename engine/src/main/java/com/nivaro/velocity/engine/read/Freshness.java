package com.nivaro.velocity.engine.read;

/** What a replica can prove about the state behind one kind of key. Proofs come in numbered rounds. */
public interface Freshness {
    /** The value of {@link #getFreshInstantNanos} before any round is confirmed. */
    long NEVER = Long.MIN_VALUE;

    /** Returns the number of a round that starts after this call. */
    long requestRound();

    /** Returns whether the state of one key includes everything acknowledged before {@code round} started. */
    boolean isConfirmed(long round, char keyFingerprint);

    /** Returns the latest instant such that the state of all keys includes everything acknowledged before it. */
    long getFreshInstantNanos();

    /** Returns whether the state reflects the input of {@code partition} through {@code offset}. */
    boolean reflectsPosition(int partition, long offset);
}
