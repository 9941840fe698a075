package com.nivaro.velocity.server.storage;

import com.nivaro.velocity.storage.file.DeferredReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;

/**
 * Runs the lookups of all partitions that may wait a few milliseconds, such as those of refunds, on one thread. A batch
 * shares its context switches and notifications of the disk, which are most of a lookup's cost ({@code
 * journal/design/history-index.md}).
 */
final class LookupBatcher implements Runnable {
    /** A query reads its keys one after another, so one with more keys is faster by itself. */
    static final int MAX_KEY_COUNT = 4;

    private static final int MAX_BATCH_SIZE = 64;
    private static final Duration COLLECTION_DELAY = Duration.ofMillis(3);

    private final BlockingQueue<DeferredReads.Query> queue = new ArrayBlockingQueue<>(MAX_BATCH_SIZE);
    private final BooleanSupplier isClosing;

    LookupBatcher(BooleanSupplier isClosing) {
        this.isClosing = isClosing;
    }

    /** What one thread cannot keep up with goes to the fallback. */
    void addQuery(DeferredReads.Query query) {
        if (!queue.offer(query)) {
            query.runFallback();
        }
    }

    /** Returns when it is interrupted. */
    @Override
    public void run() {
        List<DeferredReads.Query> batch = new ArrayList<>();
        try {
            while (true) {
                batch.add(queue.take());
                queue.drainTo(batch);
                DeferredReads.runQueries(batch);
                // A client that sends one request at a time does not wait, and neither does a backlog.
                if (batch.size() > 1 && batch.size() < MAX_BATCH_SIZE / 2) {
                    Thread.sleep(COLLECTION_DELAY);
                }
                batch.clear();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        } catch (RejectedExecutionException refusal) {
            if (!isClosing.getAsBoolean()) {
                throw refusal;
            }
        }
    }
}
