package com.nivaro.velocity.server.backup;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;

/** Reports the failures of tasks that ran on a thread pool. */
public final class BackgroundTasks {
    private BackgroundTasks() {}

    /** Throws the exception of the first of the finished {@code tasks} that failed. */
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
    }
}
