package com.nivaro.velocity.engine.read;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.frame.ReadBounds;
import org.jspecify.annotations.Nullable;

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

    /** Returns whether accepted data loss or a rollback of two disks has taken {@code offset}. It is final once {@link #reflectsPosition} holds. */
    boolean hasLostPosition(int partition, long offset);

    /** Returns the refusal of a read whose token names a lost write, or null. */
    default @Nullable VelocityException findLostPosition(ReadBounds bounds) {
        for (int index = 0; index < bounds.partitions().length; index++) {
            if (hasLostPosition(bounds.partitions()[index], bounds.offsets()[index])) {
                return new VelocityException(
                        ErrorCode.INVALID_TOKEN,
                        "the token names offset=%s of partition=%s, which was lost to `velocity node accept-data-loss` or to a rollback of two disks; read without it"
                                .formatted(bounds.offsets()[index], bounds.partitions()[index]));
            }
        }
        return null;
    }

    default boolean reflectsMinPositions(ReadBounds bounds) {
        for (int index = 0; index < bounds.partitions().length; index++) {
            if (!reflectsPosition(bounds.partitions()[index], bounds.offsets()[index])) {
                return false;
            }
        }
        return true;
    }
}
