package com.nivaro.velocity.server.storage;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Spreads the keys of one lookup over the threads of a pool, so that their disk reads overlap. */
final class RecordReads {
    /** Bounds the threads that one lookup takes from the others. */
    static final int MAX_TASK_COUNT = 4;

    /** A task reads the index pages of its keys together, and costs as much CPU time as about ten such reads. */
    private static final int MIN_KEYS_PER_TASK = 8;

    interface Reader {
        /** Returns the value of each key, or null after a failure. */
        @Nullable
        List<byte @Nullable []> readRecords(List<byte[]> keys);
    }

    private RecordReads() {}

    /** Passes the values to {@code callback} on a thread of {@code pool}, or null if any part has failed. */
    static void startReads(
            List<byte[]> keys, Executor pool, Reader reader, Consumer<@Nullable List<byte @Nullable []>> callback) {
        int taskCount = Math.clamp(keys.size() / MIN_KEYS_PER_TASK, 1, MAX_TASK_COUNT);
        byte[] @Nullable [] values = new byte[keys.size()][];
        var runningCount = new AtomicInteger(taskCount);
        var hasFailed = new AtomicBoolean();
        for (int task = 0; task < taskCount; task++) {
            int start = keys.size() * task / taskCount;
            int end = keys.size() * (task + 1) / taskCount;
            pool.execute(() -> {
                List<byte @Nullable []> part = reader.readRecords(keys.subList(start, end));
                if (part == null) {
                    hasFailed.set(true);
                } else {
                    System.arraycopy(part.toArray(), 0, values, start, end - start);
                }
                if (runningCount.decrementAndGet() == 0) {
                    callback.accept(hasFailed.get() ? null : Arrays.asList(values));
                }
            });
        }
    }
}
