package com.nivaro.velocity.processor.history;

import com.nivaro.velocity.processor.format.StoredHistory;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A read of the history at the position at which it was created. It is created and closed on the shard's thread, and runs
 * on another one in between.
 */
public interface HistoryQuery extends StoredHistory.Query, AutoCloseable {
    /** An answer ends with the record that takes it to this size. */
    int MAX_ANSWER_BYTES = 1 << 20;

    /** Returns the answer of the completed query, or null if it may have seen a later state and must be replaced. */
    @Nullable
    ByteWriter findAnswer();

    /** Returns whether the answer has an event that is retained at its log time, but has expired at {@code asOf}. */
    default boolean hasExpiredEvent(long asOf) {
        return false;
    }

    @Override
    void close();
}
