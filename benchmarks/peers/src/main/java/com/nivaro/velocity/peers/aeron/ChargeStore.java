package com.nivaro.velocity.peers.aeron;

/**
 * The charges of the window, in a timer wheel with one bucket per millisecond of event time. A bucket is a linked list
 * of chunks, of which only the first can be partly filled. Index 0 is never used. Confined to one thread.
 */
final class ChargeStore {
    static final int STORED_CHARGE_BYTES = BatchFormat.TIME_DELTA_OFFSET;
    static final int CHUNK_CHARGE_COUNT = 32;

    interface ChunkVisitor {
        void visitCharges(int firstIndex, int endIndex);
    }

    private final long startAddress;
    private final int[] nextChunks;

    /** The index of the latest charge of each bucket, or 0. */
    private final int[] lastIndexes;

    private int freeChunk = 1;

    ChargeStore(long maxChargeCount, int bucketCount) {
        lastIndexes = new int[bucketCount];
        int chunkCount = Math.toIntExact(maxChargeCount + (long) bucketCount * CHUNK_CHARGE_COUNT) / CHUNK_CHARGE_COUNT;
        nextChunks = new int[chunkCount];
        for (int chunk = 1; chunk < chunkCount - 1; chunk++) {
            nextChunks[chunk] = chunk + 1;
        }
        startAddress = NativeMemory.allocateBytes(getCapacity() * STORED_CHARGE_BYTES);
    }

    long getCapacity() {
        return (long) nextChunks.length * CHUNK_CHARGE_COUNT;
    }

    long getAddress(int index) {
        return startAddress + (long) index * STORED_CHARGE_BYTES;
    }

    /** Returns the index at which the caller must write a charge of {@code timeMillis}. */
    int allocateCharge(long timeMillis) {
        int bucket = getBucket(timeMillis);
        int lastIndex = lastIndexes[bucket];
        if (lastIndex != 0 && (lastIndex + 1) % CHUNK_CHARGE_COUNT != 0) {
            return ++lastIndexes[bucket];
        }
        int chunk = freeChunk;
        if (chunk == 0) {
            throw new IllegalStateException("the window exceeds capacity=" + getCapacity());
        }
        freeChunk = nextChunks[chunk];
        nextChunks[chunk] = lastIndex / CHUNK_CHARGE_COUNT;
        lastIndexes[bucket] = chunk * CHUNK_CHARGE_COUNT;
        return lastIndexes[bucket];
    }

    void visitBucket(long timeMillis, ChunkVisitor visitor) {
        int endIndex = lastIndexes[getBucket(timeMillis)] + 1;
        for (int chunk = (endIndex - 1) / CHUNK_CHARGE_COUNT; chunk != 0; ) {
            visitor.visitCharges(chunk * CHUNK_CHARGE_COUNT, endIndex);
            chunk = nextChunks[chunk];
            endIndex = (chunk + 1) * CHUNK_CHARGE_COUNT;
        }
    }

    void freeBucket(long timeMillis) {
        int bucket = getBucket(timeMillis);
        for (int chunk = lastIndexes[bucket] / CHUNK_CHARGE_COUNT; chunk != 0; ) {
            int nextChunk = nextChunks[chunk];
            nextChunks[chunk] = freeChunk;
            freeChunk = chunk;
            chunk = nextChunk;
        }
        lastIndexes[bucket] = 0;
    }

    private int getBucket(long timeMillis) {
        return Math.floorMod(timeMillis, lastIndexes.length);
    }
}
