package com.nivaro.velocity.storage.history.segment.dictionary;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.IOException;

/** Resolves the ordinals of one dictionary. Not thread-safe. */
public interface TextSource extends AutoCloseable {
    /** Appends the {@code text} with {@code ordinal}. */
    void copyText(long ordinal, ByteWriter output) throws IOException;

    /** Overlaps the cache misses of later calls to {@link #copyText}, and may overwrite {@code ordinals}. */
    default void prefetchTexts(int[] ordinals, int count) {}

    @Override
    default void close() {}
}
