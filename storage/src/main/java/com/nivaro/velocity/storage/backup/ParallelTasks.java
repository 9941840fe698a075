package com.nivaro.velocity.storage.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs tasks on a thread pool, and reports their failures. */
public final class ParallelTasks {
    /** The work for one item. */
    public interface Task<T> {
        void runTask(T item) throws IOException;
    }

    private ParallelTasks() {}

    /** Returns once no task is running. After a failure, no further task starts. */
    public static <T> void runForEach(Iterable<T> items, int threadCount, Task<T> task) throws IOException {
        List<Future<?>> results = new ArrayList<>();
        var hasFailed = new AtomicBoolean();
        try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
            for (T item : items) {
                results.add(pool.submit(() -> {
                    try {
                        if (!hasFailed.get()) {
                            task.runTask(item);
                        }
                        return item;
                    } catch (IOException | RuntimeException failure) {
                        hasFailed.set(true);
                        throw failure;
                    }
                }));
            }
        }
        requireSuccess(results);
    }

    /** Throws the exception of the first of {@code tasks} that failed, or if an interrupt has kept one from running. */
    public static void requireSuccess(List<? extends Future<?>> tasks) throws IOException {
        for (Future<?> task : tasks) {
            if (task.state() == Future.State.FAILED) {
                switch (task.exceptionNow()) {
                    case IOException failure -> throw failure;
                    case RuntimeException failure -> throw failure;
                    case Throwable failure -> throw new IllegalStateException(failure.toString(), failure);
                }
            }
        }
        if (tasks.stream().anyMatch(task -> task.state() != Future.State.SUCCESS)) {
            throw new InterruptedIOException("the command was interrupted");
        }
    }
}
