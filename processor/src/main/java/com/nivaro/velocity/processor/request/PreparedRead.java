package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.delta.KeyFingerprints;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A validated read request. */
public interface PreparedRead {
    /** Returns the keys of the records to look up; none for a read of aggregates. */
    byte[][] getRecordKeys();

    /** Returns whether the answer starts with the {@code aggregates} encoding. */
    default boolean hasAggregates() {
        return false;
    }

    /** Returns whether the answer depends on deltas from other partitions. */
    boolean isSecondaryKey();

    /** Returns whether the answer ends with a list of missing sources, which the caller writes. */
    default boolean allowsPartialAnswer() {
        return false;
    }

    /** Returns the {@linkplain KeyFingerprints fingerprint} of the deltas that can change the answer. */
    default char getKeyFingerprint() {
        return KeyFingerprints.ANY_KEY;
    }

    /** Announces that {@link #writeAnswer} follows soon, so that the cache misses of several reads overlap. */
    default void prefetchAnswer() {}

    /** Returns whether the answer at {@code asOf} must wait for a later log time, because an entry could still revoke it. */
    default boolean awaitsLogTime(byte[] @Nullable [] stored, long asOf) {
        return false;
    }

    /** Returns the error with which to answer instead of {@link #writeAnswer}, which has the same arguments; or null. */
    default @Nullable VelocityException findRefusal(byte[] @Nullable [] stored, long asOf) {
        return null;
    }

    /**
     * Writes the answer after its position and freshness, from the partition's current state.
     *
     * @param stored the current value of each record key, or null
     * @param asOf at least the partition's log time
     */
    void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer);
}
