package com.nivaro.velocity.storage.history.segment.dictionary;

import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest blocks that keys had before an append that is not published yet. A listing follows them instead, because it cannot read
 * the new blocks. The writing thread adds entries, and any thread may search them.
 */
final class HeadLog {
    private static final int CHUNK_LENGTH = 4096;

    /** An entry is a handle followed by a block number. A handle is not 0. */
    private static final class Chunk {
        final AtomicLongArray entries = new AtomicLongArray(CHUNK_LENGTH);
        final @Nullable Chunk previous;

        Chunk(@Nullable Chunk previous) {
            this.previous = previous;
        }
    }

    /** The first block of the append. */
    final int firstBlockNumber;

    private volatile Chunk last = new Chunk(null);
    private int lastLength;

    HeadLog(int firstBlockNumber) {
        this.firstBlockNumber = firstBlockNumber;
    }

    void addEntry(int handle, int blockNumber) {
        if (lastLength == CHUNK_LENGTH) {
            last = new Chunk(last);
            lastLength = 0;
        }
        last.entries.setOpaque(lastLength++, (long) handle << Integer.SIZE | Integer.toUnsignedLong(blockNumber));
    }

    /** Returns the key's newest block before {@link #firstBlockNumber}, or {@code defaultNumber} if it has no entry. */
    int findBlockNumber(int handle, int defaultNumber) {
        for (Chunk chunk = last; chunk != null; chunk = chunk.previous) {
            for (int index = 0; index < CHUNK_LENGTH; index++) {
                long entry = chunk.entries.getOpaque(index);
                if (entry >>> Integer.SIZE == handle) {
                    return (int) entry;
                }
            }
        }
        return defaultNumber;
    }
}
