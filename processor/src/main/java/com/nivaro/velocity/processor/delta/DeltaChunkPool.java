package com.nivaro.velocity.processor.delta;

import java.util.ArrayDeque;

/** The free chunks of all queues of an outbox, so that its memory follows the traffic and not the partition count. */
final class DeltaChunkPool {
    /** Enough for what a partition trims at once at 150,000 deltas per second. */
    private static final int MAX_FREE_CHUNKS = 128;

    private final ArrayDeque<DeltaChunk> freeChunks = new ArrayDeque<>();

    /** Returns an empty chunk. */
    DeltaChunk acquireChunk() {
        return freeChunks.isEmpty() ? new DeltaChunk() : freeChunks.pop();
    }

    void releaseChunk(DeltaChunk chunk) {
        if (freeChunks.size() < MAX_FREE_CHUNKS) {
            chunk.clear();
            freeChunks.push(chunk);
        }
    }
}
