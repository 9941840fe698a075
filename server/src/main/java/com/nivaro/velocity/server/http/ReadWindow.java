package com.nivaro.velocity.server.http;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Starts the reads of a batch so that the answers in transit have about {@link #MAX_WINDOW_BYTES}, judged by the largest
 * answer so far. Nodes hold those answers too, and close a connection that has too many. Each group of a batch's reads
 * has a window with its share of the limits. Thread-safe.
 */
final class ReadWindow {
    private static final int FIRST_READ_COUNT = 64;
    private static final int MAX_READ_COUNT = 2_048;
    private static final long MAX_WINDOW_BYTES = 1 << 20;

    private final List<Integer> indexes;
    private final int batchSize;
    private final IntFunction<CompletableFuture<?>> read;
    private final BatchResults results;
    private int startedCount;
    private int finishedCount;
    private long largestAnswerBytes = 1;
    private boolean isStarting;

    ReadWindow(List<Integer> indexes, int batchSize, IntFunction<CompletableFuture<?>> read, BatchResults results) {
        this.indexes = indexes;
        this.batchSize = batchSize;
        this.read = read;
        this.results = results;
    }

    /** One thread at a time starts reads, so a read that fails at once causes no recursion. */
    void startReads() {
        for (int index = takeIndex(false); index >= 0; index = takeIndex(true)) {
            int readIndex = index;
            read.apply(index).whenComplete((answer, failure) -> {
                recordAnswer(results.addResult(readIndex, answer, failure));
                startReads();
            });
        }
    }

    /** Returns the index of the next read, or -1 if the caller must not start one. */
    private synchronized int takeIndex(boolean isStartingThread) {
        if (isStarting && !isStartingThread) {
            return -1;
        }
        long maxCount = Math.min(
                computeShare(Math.min(MAX_READ_COUNT, MAX_WINDOW_BYTES / largestAnswerBytes)),
                computeShare(FIRST_READ_COUNT) + 8L * finishedCount);
        isStarting = startedCount < indexes.size()
                && startedCount - finishedCount < maxCount
                && !results.getResponse().isDone();
        return isStarting ? indexes.get(startedCount++) : -1;
    }

    private long computeShare(long readCount) {
        return Math.max(1, readCount * indexes.size() / batchSize);
    }

    private synchronized void recordAnswer(long byteCount) {
        finishedCount++;
        largestAnswerBytes = Math.max(largestAnswerBytes, byteCount);
    }
}
