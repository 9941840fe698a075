package com.nivaro.velocity.processor.request;

import com.nivaro.velocity.processor.history.HistoryQuery;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A read that a {@link HistoryQuery} answers, once its replica is current. It has no record keys. */
public interface HistoryRead extends PreparedRead {
    /** Returns a query of the partition's present state, which the caller must close. */
    HistoryQuery beginQuery();

    /** Returns the offset that the replica must have reached, because the answer would otherwise have a gap. */
    default long getMinOffset() {
        return 0;
    }

    @Override
    default byte[][] getRecordKeys() {
        return new byte[0][];
    }

    @Override
    default boolean isSecondaryKey() {
        return false;
    }

    @Override
    default void writeAnswer(byte[] @Nullable [] stored, long asOf, ByteWriter answer) {
        throw new IllegalStateException("a read of the history is answered by its query");
    }
}
