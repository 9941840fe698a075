package com.nivaro.velocity.processor.state;

import java.util.List;

/** Tells from the metadata of two checkpoints of a partition whether the records of one can be completed by the other's. */
public interface CheckpointAncestry {
    CheckpointAncestry UNKNOWN = (_, _) -> false;

    /** Returns true only if the log that has led to {@code newer} has passed through {@code older}. */
    boolean isContinuation(byte[] older, byte[] newer);

    /** Returns whether {@link #isContinuation} can hold for {@code older}. */
    default boolean canBeContinued(byte[] older) {
        return isContinuation(older, older);
    }

    /** Returns the value of the {@code StateDigest} in {@code metadata}, for which {@link #canBeContinued} holds. */
    default long getDigest(byte[] metadata) {
        return 0;
    }

    /** Returns the retention of each stream by its id, or {@link Long#MAX_VALUE}. An absent stream has none. */
    default List<Long> listRetentionMillis(byte[] metadata) {
        return List.of();
    }
}
