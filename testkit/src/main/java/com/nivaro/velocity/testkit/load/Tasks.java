package com.nivaro.velocity.testkit.load;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Runs blocking tasks on threads of their own. */
final class Tasks {
    interface Task {
        void runTask() throws InterruptedException;
    }

    private Tasks() {}

    /**
     * Returns when every thread has ended, also after a failure or an interrupt, so the caller may then free the history.
     *
     * @param threadFactories by the index of the task
     */
    static void runConcurrently(List<Task> tasks, IntFunction<ThreadFactory> threadFactories)
            throws InterruptedException {
        AtomicInteger threadCount = new AtomicInteger();
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(
                runnable -> threadFactories.apply(threadCount.getAndIncrement()).newThread(runnable))) {
            List<Callable<Boolean>> calls = tasks.stream()
                    .<Callable<Boolean>>map(task -> () -> {
                        task.runTask();
                        return true;
                    })
                    .toList();
            for (Future<Boolean> future : executor.invokeAll(calls)) {
                future.get();
            }
        } catch (ExecutionException exception) {
            throw new IllegalStateException("the load generator failed: " + exception.getCause(), exception);
        }
    }
}
