package com.nivaro.velocity.processor.aggregate;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Takes the results of the commands of a partition that has no replicas and is never restored. Such a partition keeps no
 * window inputs, deltas, values for retries or feed of guarded appends.
 */
public interface OfflineOutput {
    /** Returns the writer for the {@code aggregates} of a primary or local key before a new event, or null to skip the key. */
    @Nullable
    ByteWriter beginValues(int keyIndex);

    /** Returns the writer for one window input of the secondary key that has this {@code ClusterLayout#hashKey}. */
    ByteWriter beginDelta(long keyHash);

    /** Gets the result of a guarded append, which is empty for an approval. */
    void acceptReason(String reason);
}
