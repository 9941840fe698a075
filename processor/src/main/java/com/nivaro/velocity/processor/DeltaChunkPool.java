package com.nivaro.velocity.processor;

import java.util.ArrayDeque;

/** The spare chunks of all queues of an outbox, so that its memory follows the traffic and not the partition count. */
final class DeltaChunkPool {
    /** Enough for what a partition trims at once at 150,000 deltas per second. */
    private static final int MAX_SPARE_CHUNKS = 128;

    private final ArrayDeque<DeltaChunk> spareChunks = new ArrayDeque<>();

    /** Returns an empty chunk. */
    DeltaChunk acquireChunk() {
        return spareChunks.isEmpty() ? new DeltaChunk() : spareChunks.pop();
    }

    void releaseChunk(DeltaChunk chunk) {
        if (spareChunks.size() < MAX_SPARE_CHUNKS) {
            chunk.clear();
            spareChunks.push(chunk);
        }
    }
}
