package com.nivaro.velocity.protocol.frame;

import com.nivaro.velocity.protocol.codec.ByteWriter;

/**
 * The feature values that precede the answer to an {@code APPEND} with a {@link FeatureRequest}. They are a {@code var} count
 * and, for each key of the set, its {@code var} index and {@code var} length. The length of a missing key is 0. Any other
 * key continues with its {@code var} partition, the header of a read, and its {@code aggregates}. If an aggregate
 * returns strings, the list of the {@code var} ids that returned hashes at that time follows, except from release 0.4.0.
 */
public final class FeatureAnswer {
    private FeatureAnswer() {}

    /** Writes the part of a key between its length and its {@code aggregates}. {@code stalenessMillis} is 0 unless it is stale. */
    public static ByteWriter writeKeyHeader(
            ByteWriter answer, int partition, long epoch, long offset, long asOf, long stalenessMillis) {
        return answer.writeVarLong(partition)
                .writeVarLong(epoch)
                .writeVarLong(offset)
                .writeVarLong(asOf)
                .writeBoolean(stalenessMillis > 0)
                .writeVarLong(stalenessMillis);
    }
}
